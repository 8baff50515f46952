package dev.troupe.topics.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node has long stored a request of 1,000 bytes each millisecond. */
class OwnerAdmissionTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int BYTES = 1000;

  private int admittedSoFar;
  private final OwnerAdmission admission = new OwnerAdmission(0);
  private long now;

  @BeforeEach
  void runInCalm() {
    store(10_000, 5);
  }

  @Test
  void aPauseOfHalfASecondRefusesNothing() {
    for (int waited = 0; waited < 500; waited++) {
      assertThat(offer(waited)).isTrue();
    }
  }

  @Test
  void slowReplicasHoldBackOnlyTheirOwnTopics() {
    int admitted = 0;
    for (int waited = 0; waited < 3000; waited++) {
      admitted += offer(waited) ? 1 : 0;
    }

    assertThat(admitted).isBetween(500, 700);
    assertThat(offer(0)).isTrue();
  }

  @Test
  void lateCommitsHoldBackAllUntilNothingHasBeenRefusedForASecond() {
    admission.onBegun(2000 * BYTES);
    store(300, 700);
    for (int i = 0; i < 3000; i++) {
      assertThat(offer(0)).isFalse();
    }
    assertThat(requireNonNull(admission.refusal(0, now)).retryAfterMillis())
        .isBetween(2900L, 3100L);

    store(1100, 5);

    assertThat(offer(0)).isTrue();
  }

  /** T1791. A fifth of the commits are slow all along, which refuses nothing before the spell. */
  @Test
  void aSlowSpellDoesNotCloseItForAsLongAsSomeCommitsAreSlow() {
    var open = new PriorityQueue<Commit>(Comparator.comparingLong(Commit::endsAt));
    assertThat(refusedIn(5000, 0, open)).isZero();

    assertThat(refusedIn(10_000, 1000, open)).isPositive();
    var _ = refusedIn(5000, 0, open);

    assertThat(refusedIn(5000, 0, open)).isZero();
  }

  /** T2094. A tenth of the requests need a replica that takes only a quarter of them. */
  @Test
  void oneSlowReplicaStaysBusyAndItsCommitsEndLongBeforeTheyAreGivenUp() {
    var queue = new ArrayDeque<Long>();
    long longestWait = 0;
    int stored = 0;
    for (int step = 0; step < 6000; step++) {
      store(9, 5);
      if (offer(queue.isEmpty() ? 0 : (int) ((now - queue.element()) / MILLISECOND))) {
        queue.add(now);
      }
      if (step % 4 == 0 && queue.poll() instanceof Long began) {
        admission.onStored(BYTES, now - began, now);
        longestWait = Math.max(longestWait, now - began);
        stored++;
      }
    }

    assertThat(stored).isGreaterThan(1400);
    assertThat(longestWait / MILLISECOND).isLessThan(3500);
  }

  private record Commit(long beganAt, long endsAt) {}

  /** Offers a request in each of so many milliseconds, whose commit takes at least so long. */
  private int refusedIn(int millis, int leastMillis, PriorityQueue<Commit> open) {
    int refused = 0;
    for (int i = 0; i < millis; i++) {
      if (offer(0)) {
        long takes = Math.max(leastMillis, ++admittedSoFar % 5 == 0 ? 3000 : 20);
        open.add(new Commit(now, now + takes * MILLISECOND));
      } else {
        refused++;
      }
      while (!open.isEmpty() && open.peek().endsAt() <= now) {
        admission.onStored(BYTES, now - open.remove().beganAt(), now);
      }
    }
    return refused;
  }

  @Test
  void aLittleIsAdmittedHoweverLateAllIs() {
    now += 60_000 * MILLISECOND;
    store(1, 5000);

    assertThat(offer(5000)).isTrue();
  }

  private boolean offer(int replicasWaitMillis) {
    now += MILLISECOND;
    boolean isAdmitted = admission.refusal(replicasWaitMillis * MILLISECOND, now) == null;
    admission.onBegun(isAdmitted ? BYTES : 0);
    return isAdmitted;
  }

  private void store(int requests, int tookMillis) {
    for (int i = 0; i < requests; i++) {
      now += MILLISECOND;
      admission.onBegun(BYTES);
      admission.onStored(BYTES, tookMillis * MILLISECOND, now);
    }
  }
}
