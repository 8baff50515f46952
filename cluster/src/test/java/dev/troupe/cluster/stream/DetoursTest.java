package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.stream.ToyWorld.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DetoursTest {
  private static final int SEEDS = Integer.getInteger("seeds", 40);

  private final List<Node> nodes = new ArrayList<>();
  private ToyWorld world = new ToyWorld(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aCutIsSignalledThenRoutedAroundAndTheStreamOutlivesTheHeal(int kind) {
    start("a", "b", "c");
    Node a = nodes.get(0);
    Node b = nodes.get(1);
    End first = a.to(b);
    switch (kind) {
      case 0 -> world.cut(a, b);
      case 1 -> world.cutOneWay(a, b);
      default -> world.cutOneWay(b, a);
    }

    assertThat(world.runUntil(first::hasEnded, 3_500)).isTrue();
    assertThat(world.runUntil(() -> a.reaches(b), 4_900)).isFalse();
    assertThat(world.runUntil(() -> a.reaches(b) && b.reaches(a), 500)).isTrue();
    End there = a.to(b);
    End back = b.to(a);
    there.send(Lane.LIVE, 20 << 20);
    exchange(there, back);
    assertThat(b.board.statistics().detoured()).containsExactly("a");
    world.heal();
    exchange(there, back);

    assertThat(there.hasEnded() || back.hasEnded()).isFalse();
    assertThat(back.received(Lane.LIVE)).isEqualTo(there.sent(Lane.LIVE));
    assertThat(there.received(Lane.LIVE)).isEqualTo(back.sent(Lane.LIVE));
    assertAllIsWell();
  }

  @Test
  void theOnlyWayIsFoundAndAnotherOnceItsNodeHasDied() {
    start("a", "b", "c", "d", "e", "f");
    Node a = nodes.get(0);
    Node b = nodes.get(1);
    List.of(a, nodes.get(2), nodes.get(3)).forEach(other -> world.cut(b, other));
    nodes.get(5).pause();
    world.run(10_000);
    assertThat(b.board.statistics().detoured()).containsExactly("a", "c", "d");
    End throughE = a.to(b);

    nodes.get(4).losePower();
    nodes.get(5).resume();

    assertThat(world.runUntil(throughE::hasEnded, 3_500)).isTrue();
    assertThat(world.runUntil(() -> a.reaches(b), 7_000)).isTrue();
  }

  @Test
  void aNodeThatNobodyReachesStaysOutOfReach() {
    start("a", "b", "c");
    nodes.forEach(other -> world.cut(nodes.getLast(), other));
    world.run(60_000);

    assertThat(nodes.getFirst().recorder.to("c")).singleElement().matches(End::hasEnded);
    assertThat(nodes.getFirst().recorder.to("b")).noneMatch(End::hasEnded);
  }

  @Test
  void whatArrivesIsAPrefixOfWhatWasSentWhateverHappensToTheWay() {
    long detoured = IntStream.range(0, SEEDS).mapToLong(this::suffer).sum();
    assertThat(detoured).isGreaterThan(20L * SEEDS);
  }

  /** Returns in how many steps there was a detour. */
  private long suffer(int seed) {
    world = new ToyWorld(seed);
    world.latency = ToyWorld.MILLISECOND * (1 + world.random.nextInt(40));
    nodes.clear();
    start("a", "b", "c", "d");
    long detoured = 0;
    for (int step = 0; step < 300; step++) {
      world.cut(nodes.get(0), nodes.get(2));
      Node victim = nodes.get(world.random.nextInt(nodes.size()));
      switch (world.random.nextInt(40)) {
        case 0, 1 -> world.reset(victim);
        case 2, 3 -> open(victim).stream().limit(1).forEach(end -> end.stream().end("at random"));
        case 4 -> {
          victim.losePower();
          nodes.set(nodes.indexOf(victim), launch(victim.member.name()));
          nodes.forEach(node -> node.keep(nodes.toArray(Node[]::new)));
        }
        default -> {}
      }
      for (Node node : nodes) {
        open(node)
            .forEach(end -> end.send(Lane.LIVE, Recorder.HEADER_BYTES + world.random.nextInt(300)));
      }
      world.run(world.random.nextInt(400));
      detoured += nodes.getFirst().board.statistics().detoured().size();
    }
    world.heal();
    world.run(6_000);
    assertAllIsWell();
    return detoured;
  }

  private void start(String... names) {
    List.of(names).forEach(name -> nodes.add(launch(name)));
    nodes.forEach(node -> node.keep(nodes.toArray(Node[]::new)));
    world.run(2_000);
  }

  private Node launch(String name) {
    return world.start(name, streams -> ((StreamManager) streams).takeDetours());
  }

  private void exchange(End there, End back) {
    for (int step = 0; step < 500; step++) {
      there.send(Lane.LIVE, 1_000);
      back.send(Lane.LIVE, 100);
      world.run(20);
    }
  }

  private void assertAllIsWell() {
    world.nodes.forEach(node -> assertThat(node.recorder.violations()).isEmpty());
    for (Node node : nodes) {
      StreamStatistics statistics = node.board.statistics();
      assertThat(statistics.open()).hasSize(nodes.size() - 1);
      assertThat(statistics.detoured()).isEmpty();
      assertThat(statistics.endings()).doesNotContainKey(StreamEnding.Cause.UNDECODABLE);
    }
  }

  private static List<End> open(Node node) {
    return node.recorder.all().stream().filter(end -> !end.hasEnded()).toList();
  }
}
