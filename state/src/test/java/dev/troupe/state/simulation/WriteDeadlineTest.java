package dev.troupe.state.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WriteOutcome.Refused;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.state.protocol.StateProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Every write has its outcome within 5 s of being made, and that outcome is true. */
class WriteDeadlineTest {
  private static final String KEY = "key";

  private record Timed(WriteOutcome outcome, Duration took) {}

  private final Story story = new Story(1, 3);

  @Test
  void writesThatQueueBehindAStuckOneEndInTimeAndDoNotBlameTheLoad() {
    SharedRegister<Integer> register = story.on(0).register(KEY, Integer.class);
    story.simulation.machines().forEach(machine -> machine.hangDisk(ofSeconds(18)));

    var writes = new ArrayList<CompletableFuture<Timed>>();
    for (int i = 0; i < 20; i++) {
      writes.add(timed(register.set(i)));
      story.pass(200);
    }

    for (var write : writes) {
      Timed ended = story.await(write);
      assertThat(ended.took).isLessThanOrEqualTo(ofSeconds(5));
      assertThat(ended.outcome instanceof Refused refused ? refused.why() : Why.UNAVAILABLE)
          .isEqualTo(Why.UNAVAILABLE);
    }
  }

  @Test
  void aWriteThatWasRefusedAtItsDeadlineIsNotMadeAfterwards() {
    SharedSet<String> set = story.on(0).set(KEY, String.class);
    story.await(set.addAll(List.of("a", "b")));
    story.simulation.machine(1).hangDisk(ofSeconds(15));
    var _ = set.add("a");
    story.pass(500);
    var _ = set.remove("a");
    story.pass(100);

    Timed clear = story.await(timed(set.clear()));
    story.pass(15_000);
    story.awaitRest();

    assertThat(clear.took).isLessThanOrEqualTo(ofSeconds(5));
    assertThat(clear.outcome).isInstanceOf(Refused.class);
    assertThat(story.await(set.read())).contains("b");
  }

  @Test
  void aRetryOfAWriteThatWasUnderWayAtItsDeadlineCountsOnce() {
    SharedCounter counter = story.on(0).counter(KEY);
    story.simulation.machine(0).hangDisk(ofSeconds(6));
    Write increment = counter.increment();

    Timed first = story.await(timed(increment));
    story.await(increment.retrying(ofSeconds(30)));
    story.awaitRest();

    assertThat(first.took).isLessThanOrEqualTo(ofSeconds(5));
    assertThat(first.outcome).isInstanceOf(WriteOutcome.Unknown.class);
    assertThat(story.await(counter.read())).isOne();
  }

  @Test
  void aBurstThatCannotStartInTimeIsRefusedAsOverloaded() {
    SharedSet<Integer> set = story.on(0).set(KEY, Integer.class);
    Machine hung = story.simulation.machine(1);
    hung.hangDisk(ofSeconds(15));

    var writes = IntStream.range(0, 5_000).mapToObj(i -> timed(set.add(i))).toList();

    writes.forEach(write -> assertThat(story.await(write).took).isLessThanOrEqualTo(ofSeconds(5)));
    assertThat(writes.getLast().join().outcome)
        .isInstanceOfSatisfying(
            Refused.class, refused -> assertThat(refused.why()).isEqualTo(Why.OVERLOADED));
  }

  /** O7. A thread that is held up stands in for one that waits for a core. */
  @Test
  void aStallJustBeforeTheDeadlineDoesNotMakeTheOutcomeLate() {
    SharedCounter counter = story.on(0).counter(KEY);
    for (int stallAt = 4_000; stallAt < 5_000; stallAt += 50) {
      story.simulation.machine(1).hangDisk(ofSeconds(6));
      var increment = timed(counter.increment());

      story.pass(stallAt);
      story.simulation.machine(0).node().holdUp(StateProtocol.NAME, Duration.ofMillis(650));

      Timed ended = story.await(increment);
      assertThat(ended.took).as("with a stall at %d ms", stallAt).isLessThanOrEqualTo(ofSeconds(5));
      assertThat(ended.outcome).isInstanceOf(WriteOutcome.Unknown.class);
      story.pass(2_000);
      story.awaitRest();
    }
  }

  private CompletableFuture<Timed> timed(Write write) {
    long start = story.simulation.now();
    return write
        .outcome()
        .thenApply(outcome -> new Timed(outcome, Duration.ofNanos(story.simulation.now() - start)));
  }
}
