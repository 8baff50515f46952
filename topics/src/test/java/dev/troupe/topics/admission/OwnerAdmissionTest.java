package dev.troupe.topics.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The node has long stored a request of 1,000 bytes each millisecond. */
class OwnerAdmissionTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int BYTES = 1000;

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
