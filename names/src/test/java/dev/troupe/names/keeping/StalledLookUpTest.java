package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * N2. A job on n0, whose names are stalled, sends its result to a kept process on n1 and ends. That
 * process watches the job.
 */
class StalledLookUpTest {
  record Job(Pid<?> pid) {}

  private static final Duration STALL = ofMillis(2_500);

  @Test
  void aKeptProcessGetsTheResultAndThenTheTrueReason() {
    var story = new Story();
    story.cluster.simulation().runFor(ofSeconds(4));

    assertThat(story.heard).containsExactly("result", Reason.NORMAL);
  }

  /** The signal is due, so the result is dropped, and does not follow. */
  @Test
  void ifTheStallOutlastsTheJobItsWatcherIsToldOfALossInTime() {
    var story = new Story(Duration.ZERO, ofMillis(4_400));

    story.cluster.simulation().runFor(ofMillis(3_700));
    assertThat(story.heard).containsExactly(Reason.NO_CONNECTION);

    story.cluster.simulation().runFor(ofSeconds(15));
    assertThat(story.heard).containsExactly(Reason.NO_CONNECTION);
  }

  @Test
  void aMoveAtAnyMomentOfTheLookUpLosesNothing() {
    for (int millis = 1_900; millis < 2_900; millis += 50) {
      var story = new Story();
      story.moveAfter(ofMillis(millis));

      assertThat(story.heard).as("moved after %d ms", millis).containsOnlyOnce("result");
    }
  }

  @Test
  void norDoesAnEarlierOne() {
    for (int millis = 0; millis < 1_000; millis += 50) {
      var story = new Story();
      story.moveAfter(ofMillis(millis));

      assertThat(story.heard).as("moved after %d ms", millis).containsOnlyOnce("result");
    }
  }

  /** It gets no turn until the signal is overdue, and may have been asked to move by then. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneThatIsBusyGetsTheResultAndThenTheTrueReason(boolean isMoved) {
    var story = new Story(ofSeconds(7), STALL.minus(NamesTiming.TRY));
    if (isMoved) {
      story.moveAfter(Duration.ZERO);
    }
    story.cluster.simulation().runFor(ofSeconds(10));

    assertThat(story.heard).containsExactly("result", Reason.NORMAL);
  }

  /** N46. Another job, which nobody watches, has results too. */
  @Test
  void aMoveLosesNoneOfThoseEither() {
    for (int millis = 0; millis < 400; millis += 50) {
      var story = new Story();
      var _ = story.cluster.spawn(0, _ -> IntStream.range(0, 500).forEach(story.boss(0)::send));
      story.moveAfter(ofMillis(millis));

      assertThat(story.heard.stream().filter(Integer.class::isInstance).count())
          .as("moved after %d ms", millis)
          .isEqualTo(500);
    }
  }

  private static final class Story {
    final Duration busyFor;
    final List<Object> heard = new ArrayList<>();
    final SimulatedCluster cluster =
        SimulatedCluster.start(
            1,
            5,
            node -> {
              node.cluster().register(Job.class);
              node.names().keepAlive("boss", _ -> new Boss());
            });

    Story() {
      this(Duration.ZERO, STALL);
    }

    Story(Duration busyFor, Duration stall) {
      this.busyFor = busyFor;
      cluster.await(boss(1).start(Placement.NEAR_CALLER));
      Pid<Object> pid = cluster.await(boss(0).whereIs()).orElseThrow();
      cluster.run(
          0,
          self -> {
            pid.send(new Job(self.pid()));
            self.processes().sleep(ofSeconds(1));
            cluster.node(0).simulated().holdUp(NamesProtocol.NAME, stall);
            boss(0).send("result");
          });
    }

    void moveAfter(Duration time) {
      var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(100));
      cluster.simulation().runFor(time);
      var _ = boss(1).moveTo("n2");
      cluster.simulation().runFor(ofSeconds(10));
    }

    private Kept<Object> boss(int seenFrom) {
      return cluster.node(seenFrom).kept("boss", "main");
    }

    private final class Boss implements Behavior<Object> {
      @Override
      public void onMessage(Context<Object> self, Object message) {
        if (message instanceof Job(Pid<?> job)) {
          self.monitor(job);
          self.processes().sleep(busyFor);
        } else {
          heard.add(message);
        }
      }

      @Override
      public void onDown(Context<Object> self, Down down) {
        heard.add(down.reason());
      }
    }
  }
}
