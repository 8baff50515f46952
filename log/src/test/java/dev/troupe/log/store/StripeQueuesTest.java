package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.StripeQueues.Share;
import dev.troupe.process.NodeId;
import dev.troupe.state.disk.MemoryStorage;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StripeQueuesTest {
  private static final long MILLI = 1_000_000;

  private final Entries entries = new OpenStore(new MemoryStorage(), 1, 0, 0).stripe(0);
  private final Map<JobPriority, Long> used = new EnumMap<>(JobPriority.class);
  private long now;
  private Share share = Share.USUAL;
  private final StripeQueues queues = new StripeQueues(() -> now, () -> share);
  private int failed;

  @Test
  void aCrowdOfOtherJobsDelaysAReadByASliceEach() {
    List.of(JobPriority.MERGE, JobPriority.REPAIR).forEach(it -> add(it, 5_000, 100_000));
    add(JobPriority.READ, 1, 0);

    runBatch(true, 0);

    assertThat(used).containsKey(JobPriority.READ);
    assertThat(now).isEqualTo(2 * MILLI);
  }

  @Test
  void mergesAndRepairsTakeAQuarterOfTheTimeWhileCommitsComeAndAllOfItOtherwise() {
    List.of(JobPriority.MERGE, JobPriority.REPAIR).forEach(it -> add(it, 60_000, 100_000));
    while (now < 2_000 * MILLI) {
      runBatch(true, 0);
    }
    assertThat(percentOf(JobPriority.MERGE)).isBetween(12L, 13L);
    assertThat(percentOf(JobPriority.REPAIR)).isBetween(12L, 13L);

    while (now < 4_000 * MILLI) {
      runBatch(false, 0);
    }
    assertThat(percentOf(JobPriority.MERGE)).isBetween(30L, 32L);
  }

  @Test
  void onFullCoresRepairsTakeASixteenthAndWithMergesAnEighth() {
    share = Share.ON_FULL_CORES;
    add(JobPriority.REPAIR, 60_000, 100_000);
    while (now < 2_000 * MILLI) {
      runBatch(true, 0);
    }
    assertThat(percentOf(JobPriority.REPAIR)).isBetween(5L, 7L);

    used.clear();
    add(JobPriority.MERGE, 60_000, 100_000);
    while (now < 4_000 * MILLI) {
      runBatch(true, 0);
    }
    assertThat(2 * (percentOf(JobPriority.MERGE) + percentOf(JobPriority.REPAIR)))
        .isBetween(10L, 14L);
    assertThat(used.get(JobPriority.MERGE)).isGreaterThanOrEqualTo(used.get(JobPriority.REPAIR));
  }

  @Test
  void withADeadlineTheyTakeHalf() {
    share = Share.HURRIED;
    add(JobPriority.REPAIR, 60_000, 100_000);
    while (now < 2_000 * MILLI) {
      runBatch(true, 0);
    }

    assertThat(percentOf(JobPriority.REPAIR)).isBetween(49L, 51L);
  }

  @Test
  void readsGetOverHalfOfTheTimeHoweverLongTheWayBetweenBatchesIs() {
    add(JobPriority.READ, 60_000, 50_000);
    add(JobPriority.REPAIR, 60_000, 50_000);

    while (now < 2_000 * MILLI) {
      runBatch(true, 15 * MILLI);
    }

    assertThat(percentOf(JobPriority.READ)).isGreaterThan(50);
    assertThat(percentOf(JobPriority.REPAIR)).isGreaterThan(10);
  }

  @Test
  void theJobsOfAnAskerThatIsGoneAreNotRun() {
    var asker = new NodeId("n1", 1);
    assertThat(addFor(asker, JobPriority.READ, MILLI)).isTrue();

    queues.abandon(asker);
    runBatch(true, 0);

    assertThat(List.of(now, (long) failed)).containsExactly(0L, 1L);
  }

  @Test
  void aFullQueueRefusesAndLeavesTheOthersAlone() {
    add(JobPriority.REPAIR, Job.MOST_WAITING, 0);

    assertThat(addFor(null, JobPriority.REPAIR, 0)).isFalse();
    assertThat(addFor(null, JobPriority.READ, 0)).isTrue();
  }

  private long percentOf(JobPriority priority) {
    return 100 * used.getOrDefault(priority, 0L) / now;
  }

  private void runBatch(boolean doCommitsCome, long wayNanos) {
    var offer = queues.nextOffer(doCommitsCome);
    if (offer.isEmpty()) {
      now += queues.pause().toNanos();
      return;
    }
    now += wayNanos;
    StripeQueues.Ran ran = queues.run(offer, entries, queues.sliceNanos(now - wayNanos));
    queues.onRun(ran);
    ran.jobs().forEach(it -> it.result().done().run());
  }

  private void add(JobPriority priority, int count, long nanosEach) {
    for (int i = 0; i < count; i++) {
      assertThat(addFor(null, priority, nanosEach)).isTrue();
    }
  }

  private boolean addFor(@Nullable NodeId asker, JobPriority priority, long nanos) {
    var job =
        new Job<Entries, Long>(
            now,
            asker,
            _ -> {
              now += nanos;
              return used.merge(priority, nanos, Long::sum);
            },
            _ -> {},
            () -> failed++);
    return queues.add(new StripeQueues.Queued(0, priority, job));
  }
}
