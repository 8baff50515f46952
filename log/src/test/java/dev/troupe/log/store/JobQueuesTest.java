package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.JobQueues.Offer;
import dev.troupe.log.time.BeatBatches;
import dev.troupe.process.NodeId;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class JobQueuesTest {
  private static final long MILLI = 1_000_000;

  private final Heads heads = new OpenStore(new MemoryStorage(), 1, 0, 0).heads();
  private final List<JobPriority> done = new ArrayList<>();
  private final Map<JobPriority, Long> used = new EnumMap<>(JobPriority.class);
  private long now;
  private long beat;
  private final List<Long> heldFor = new ArrayList<>();
  private final JobQueues queues =
      new JobQueues(() -> now, new BeatBatches(() -> beat, (at, _) -> () -> heldFor.add(now - at)));
  private int failed;

  @Test
  void noJobOvertakesAnEarlierCommit() {
    add(JobPriority.COMMIT, 10_000, 0);
    add(JobPriority.MERGE, 1, 0);
    add(JobPriority.COMMIT, 10_000, 0);

    while (!queues.isEmpty()) {
      runBatch();
    }

    assertThat(done.indexOf(JobPriority.MERGE)).isBetween(10_000, 15_000);
  }

  @Test
  void whileTheStreamsKeepToABeatEachWaitsForOneBatchAndNoLonger() {
    beat = 5 * MILLI;
    runBatchesOnTheBeat(1_001, 1_500_000);

    assertThat(heldFor).hasSize(1_000).containsOnly(1_500_000L);
    assertThat(now).isEqualTo(1_000 * beat + 1_500_000);
  }

  @Test
  void theStreamsWaitForNoBatchThatHasNothingToDo() {
    beat = 5 * MILLI;
    runBatchesOnTheBeat(1, MILLI);
    now += queues.gathering().toNanos();

    assertThat(queues.nextOffer()).isNull();
    assertThat(heldFor).containsExactly(0L);
  }

  @Test
  void theStreamsDoNotWaitForADiskWhileItIsSlow() {
    beat = 5 * MILLI;
    runBatchesOnTheBeat(100, 4_500_000);
    assertThat(heldFor).hasSizeLessThan(5);

    heldFor.clear();
    runBatchesOnTheBeat(100, MILLI);
    assertThat(heldFor).hasSizeGreaterThan(95);
  }

  private void runBatchesOnTheBeat(int batches, long nanos) {
    for (int i = 0; i < batches; i++) {
      add(JobPriority.COMMIT, 1, nanos);
      now += queues.gathering().toNanos();
      runBatch();
    }
  }

  @Test
  void aCrowdOfOtherJobsDelaysACommitByASliceEach() {
    List.of(JobPriority.READ, JobPriority.MERGE, JobPriority.REPAIR)
        .forEach(it -> add(it, 5_000, 100_000));
    add(JobPriority.COMMIT, 1, 0);

    runBatch();

    assertThat(done).contains(JobPriority.values());
    assertThat(now).isEqualTo(3 * MILLI);
  }

  @Test
  void onAFullStoreEachPriorityHasItsShare() {
    List.of(JobPriority.READ, JobPriority.MERGE, JobPriority.REPAIR)
        .forEach(it -> add(it, 60_000, 50_000));

    while (now < 5_000 * MILLI) {
      add(JobPriority.COMMIT, 1, 50 * MILLI);
      runBatch();
    }

    assertThat(percentOf(JobPriority.COMMIT)).isBetween(48L, 55L);
    assertThat(percentOf(JobPriority.READ)).isBetween(34L, 38L);
    assertThat(percentOf(JobPriority.MERGE)).isBetween(11L, 13L);
    assertThat(done)
        .as("repairs still go on")
        .filteredOn(JobPriority.REPAIR::equals)
        .hasSizeGreaterThan(900);
  }

  @Test
  void aBusyStoreGathersCommitsAndOneThatSavesInSequenceDoesNot() {
    for (int save = 0; save < 100; save++) {
      add(JobPriority.COMMIT, 1, MILLI / 2);
      runBatch();
    }
    assertThat(now).isEqualTo(50 * MILLI);

    add(JobPriority.COMMIT, 10, 0);
    runBatch();
    add(JobPriority.COMMIT, 1, 0);
    assertThat(queues.nextOffer()).isNull();
    assertThat(queues.pause()).hasMillis(2);
  }

  @Test
  void mergesTakeHalfOfTheTimeWhileCommitsComeAndAllOfItOtherwise() {
    add(JobPriority.MERGE, 60_000, 100_000);
    while (now < 2_000 * MILLI) {
      add(JobPriority.COMMIT, 1, 0);
      runBatch();
      now += MILLI / 10;
    }
    assertThat(percentOf(JobPriority.MERGE)).isBetween(48L, 52L);

    while (now < 4_000 * MILLI) {
      runBatch();
    }
    assertThat(percentOf(JobPriority.MERGE)).isBetween(72L, 76L);
  }

  @Test
  void theJobsOfAnAskerThatIsGoneAreNotRun() {
    var asker = new NodeId("n1", 1);
    assertThat(addFor(asker, JobPriority.READ, MILLI)).isTrue();
    add(JobPriority.READ, 1, 0);

    queues.abandon(asker);
    runBatch();

    assertThat(List.of(now, (long) failed)).containsExactly(0L, 1L);
    assertThat(done).containsExactly(JobPriority.READ);
  }

  @Test
  void aFullQueueRefusesAndLeavesTheOthersAlone() {
    add(JobPriority.REPAIR, Job.MOST_WAITING, 0);

    assertThat(addFor(null, JobPriority.REPAIR, 0)).isFalse();
    assertThat(addFor(null, JobPriority.COMMIT, 0)).isTrue();
  }

  private long percentOf(JobPriority priority) {
    return 100 * used.getOrDefault(priority, 0L) / now;
  }

  private void runBatch() {
    if (queues.nextOffer() instanceof Offer offer) {
      var results = offer.run(heads);
      queues.onRun(offer);
      queues.onAnswered(offer);
      results.forEach(result -> result.done().run());
    } else {
      now += queues.pause().toNanos();
    }
  }

  private void add(JobPriority priority, int count, long nanosEach) {
    Collections.nCopies(count, priority)
        .forEach(it -> assertThat(addFor(null, it, nanosEach)).isTrue());
  }

  private boolean addFor(@Nullable NodeId asker, JobPriority priority, long nanos) {
    return queues.add(
        priority,
        asker,
        _ -> {
          now += nanos;
          used.merge(priority, nanos, Long::sum);
          return priority;
        },
        done::add,
        () -> failed++);
  }
}
