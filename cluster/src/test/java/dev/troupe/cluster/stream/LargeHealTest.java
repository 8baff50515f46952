package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.stream.ToyWorld.Node;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each connection costs a TLS handshake, and after a cut those are what replicas wait for. */
class LargeHealTest {
  private static final int NODES = 80;

  @Test
  void aNodeThatWasCutOffIsBackAtOnceWithAboutOneConnectionForEachPeer() {
    var world = new ToyWorld(1);
    List<Node> nodes = IntStream.range(0, NODES).mapToObj(i -> world.start("n" + i)).toList();
    nodes.forEach(node -> node.keep(nodes.toArray(Node[]::new)));
    Node alone = nodes.get(NODES / 2);
    List<Node> others = nodes.stream().filter(node -> node != alone).toList();
    world.run(1_000);
    others.forEach(other -> world.cut(alone, other));
    world.run(12_000);
    long before = world.connectionsAccepted();

    world.heal();
    world.run(600);

    assertThat(others).allMatch(alone::reaches);
    world.run(3_000);
    assertThat(world.connectionsAccepted() - before).isLessThan(NODES * 3 / 2);
  }
}
