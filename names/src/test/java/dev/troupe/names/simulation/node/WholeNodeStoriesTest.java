package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Violation;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Behavior;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short stories on whole nodes. Each kept process answers with the name of its node. */
class WholeNodeStoriesTest {
  private static final String KIND = "room";

  record Where(Pid<String> reply) {}

  private final List<String> answered = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Where.class);
            node.names().keepAlive(KIND, _ -> room());
          });

  @Test
  void aKeptProcessIsMissedWithinFiveSecondsAndAnswersFromASurvivor() {
    cluster.await(lobby(1).start(Placement.NEAR_CALLER));

    cluster.run(
        0,
        self -> {
          assertThat(lobby(0).call(Where::new, ofSeconds(1))).isEqualTo("n1");
          self.monitor(lobby(0));
          cluster.machine(1).crash();
          var down = (Down) self.receiveSignal(_ -> true, ofSeconds(5)).orElseThrow();
          assertThat(down.reason()).isEqualTo(Reason.NO_CONNECTION);
          assertThat(lobby(0).call(Where::new, ofSeconds(5))).isNotEqualTo("n1");
        });
  }

  @Test
  void aHolderThatWakesFromALongPauseHandlesNothingThatWaitedForIt() {
    for (int round = 0; round < 5; round++) {
      cluster.await(lobby(1).stop());
      Pid<Where> old = cluster.await(lobby(1).start(Placement.NEAR_CALLER));
      cluster.simulation().runFor(ofSeconds(1));
      answered.clear();

      var _ = old.ask(Where::new, ofSeconds(20));
      cluster.machine(1).node().pause(ofSeconds(6));
      cluster.simulation().runFor(ofSeconds(12));

      assertThat(answered).isEmpty();
    }
  }

  @Test
  void aProcessReadsWhatOneOnAnotherNodeHasWritten() {
    cluster.await(cluster.node(0).state().set("members", String.class).add("ada"));
    cluster.simulation().runFor(ofSeconds(3));

    cluster.run(
        3,
        self -> {
          var members = cluster.node(3).state().set("members", String.class);
          assertThat(cluster.join(self, members.contains("ada"))).isTrue();
        });
  }

  @Test
  void aCheckThatFailsInsideAProcessFailsTheStory() {
    assertThatThrownBy(() -> cluster.run(0, _ -> assertThat("this").isEqualTo("that")))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("that");
  }

  private Kept<Where> lobby(int seenFrom) {
    return cluster.node(seenFrom).kept(KIND, "lobby");
  }

  private Behavior<Where> room() {
    return (self, where) -> {
      answered.add(self.pid().node().name());
      where.reply().send(answered.getLast());
    };
  }
}
