package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.stream.ToyWorld.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Faults of every kind at random, many of them in the middle of a handshake. */
class RandomFaultsTest {
  private static final int SEEDS = Integer.getInteger("seeds", 200);

  @Test
  void whatArrivesIsAPrefixOfWhatWasSentAndAfterHealingAllOfIt() {
    long resumptions = 0;
    long endings = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var trial = new Trial(seed);
      trial.suffer();
      trial.healAndCheck("seed " + seed);
      for (Node node : trial.world.nodes) {
        resumptions += node.board.statistics().resumptions();
        endings += node.recorder.all().stream().filter(End::hasEnded).count();
      }
    }
    assertThat(resumptions).isGreaterThan(5L * SEEDS);
    assertThat(endings).isGreaterThan(5L * SEEDS);
  }

  private static final class Trial {
    final ToyWorld world;
    final SplittableRandom random;
    final List<Node> live = new ArrayList<>();

    Trial(int seed) {
      world = new ToyWorld(seed);
      random = world.random;
      world.latency = ToyWorld.MILLISECOND * (1 + random.nextInt(40));
      List.of("a", "b", "c").forEach(name -> live.add(world.start(name)));
      live.forEach(this::publishView);
    }

    void suffer() {
      for (int step = 0; step < 150; step++) {
        strike(random.nextInt(live.size()), any());
        sendSome();
        world.run(random.nextInt(random.nextInt(8) == 0 ? 2_500 : 120));
      }
    }

    private void strike(int index, Node other) {
      Node node = live.get(index);
      switch (random.nextInt(24)) {
        case 0 -> world.cut(node, other);
        case 1 -> world.cutOneWay(node, other);
        case 2, 3, 4 -> world.heal();
        case 5, 6, 7 -> world.reset(node);
        case 8 -> node.pause();
        case 9, 10, 11 -> live.forEach(Node::resume);
        case 12 -> restart(index);
        case 13, 14 -> publishView(node);
        case 15 -> node.board.dial(other.address());
        case 16 -> openEnds(node).forEach(end -> end.stream().end("at random"));
        default -> {}
      }
    }

    private void restart(int index) {
      Node old = live.get(index);
      if (random.nextBoolean()) {
        old.kill();
      } else {
        old.losePower();
      }
      live.set(index, world.start(old.member.name()));
      publishView(live.get(index));
    }

    private void sendSome() {
      for (End end : openEnds(any())) {
        for (int count = random.nextInt(6); count > 0; count--) {
          int extra = random.nextInt(random.nextInt(30) == 0 ? 100_000 : 200);
          end.send(
              Lane.values()[random.nextInt(Lane.values().length)], Recorder.HEADER_BYTES + extra);
        }
      }
    }

    void healAndCheck(String seed) {
      world.heal();
      live.forEach(Node::resume);
      live.forEach(this::publishView);
      world.run(5_000);
      for (int round = 0; round < 10; round++) {
        sendSome();
      }
      world.run(2_000);
      world.nodes.forEach(node -> assertThat(node.recorder.violations()).as(seed).isEmpty());
      for (Node from : live) {
        assertThat(from.board.statistics().endings())
            .doesNotContainKey(StreamEnding.Cause.UNDECODABLE);
        for (Node to : live) {
          if (from != to) {
            assertThat(from.reaches(to)).as(seed).isTrue();
            for (Lane lane : Lane.values()) {
              assertThat(to.to(from).received(lane)).as(seed).isEqualTo(from.to(to).sent(lane));
            }
          }
        }
      }
    }

    private void publishView(Node node) {
      node.keep(live.toArray(Node[]::new));
    }

    private Node any() {
      return live.get(random.nextInt(live.size()));
    }

    private static List<End> openEnds(Node node) {
      return node.recorder.all().stream().filter(end -> !end.hasEnded()).toList();
    }
  }
}
