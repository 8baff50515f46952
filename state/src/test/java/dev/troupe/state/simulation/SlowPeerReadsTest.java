package dev.troupe.state.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.WorkClass;
import dev.troupe.state.State;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S1282. A slow home costs only the reads that need it, and gives the others no more work. */
class SlowPeerReadsTest {
  private static final String KEY = "key";
  private static final String LARGE = "x".repeat(50_000);

  private final Story story = new Story(1, 5);
  private final State state = story.on(story.others(KEY).getFirst());
  private final List<Machine> homes = story.homes(KEY);

  @BeforeEach
  void settle() {
    story.pass(5_000);
  }

  @Test
  void aCrowdOfReadsFromOneHomeLeavesRoomForThoseFromAnother() {
    story.await(state.set(KEY, String.class).add("ada"));
    homes.getFirst().node().pause(ofMillis(1_400));

    var stalled = recoveryReads(homes.getFirst(), 3_000);
    var others = recoveryReads(homes.getLast(), 1_000);
    story.pass(700);

    assertThat(others).allMatch(CompletableFuture::isDone);
    assertThat(stalled).noneMatch(CompletableFuture::isDone);
    stalled.forEach(read -> assertThat(story.await(read)).containsExactly("ada"));
  }

  @Test
  void readsThatWaitForAHomeEndInTimeAlthoughItNeverAnswers() {
    homes.getFirst().node().holdUp("state", ofMillis(20_000));

    var stalled = recoveryReads(homes.getFirst(), 3_000);
    story.pass(5_500);

    assertThat(stalled).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void anAgreedReadDoesNotAskAHomeAgainWhileItWaitsForOthers() {
    story.await(state.register(KEY, String.class).set(LARGE));
    story.pass(20_000);
    long before = homes.getLast().node().bytesSent();
    homes.subList(0, 2).forEach(home -> home.node().pause(ofMillis(1_400)));

    assertThat(story.await(state.register(KEY, String.class).readAgreed()).value()).contains(LARGE);

    assertThat(homes.getLast().node().bytesSent() - before).isLessThan(2L * LARGE.length());
  }

  private List<CompletableFuture<Set<String>>> recoveryReads(Machine home, int count) {
    var set = state.replica(home.name()).set(KEY, String.class);
    return WorkClass.RECOVERY.call(
        () -> IntStream.range(0, count).mapToObj(_ -> set.read()).toList());
  }
}
