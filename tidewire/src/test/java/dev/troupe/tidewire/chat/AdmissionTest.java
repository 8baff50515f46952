package dev.troupe.tidewire.chat;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long MILLISECOND = 1_000_000;

  private final Admission admission = new Admission(0);
  private long now;

  @Test
  void theBacklogOfAPauseIsLetIn() {
    assertThat(admitted(1000, 1)).isEqualTo(1000);
    now += 700 * MILLISECOND;
    assertThat(admitted(400, 700)).isEqualTo(400);
  }

  @Test
  void aStandingQueueIsShedUntilItHasGone() {
    assertThat(admitted(2000, 50)).isBetween(490, 510);
    assertThat(admitted(10, 1)).isEqualTo(10);
    assertThat(admitted(10, 50)).isZero();
    assertThat(admitted(600, 1)).isEqualTo(600);
    assertThat(admitted(10, 50)).isEqualTo(10);
  }

  @Test
  void aFewLatePostsOnAQuietNodeAreLetInUnlessStale() {
    for (int i = 0; i < 20; i++) {
      now += 1000 * MILLISECOND;
      assertThat(admitted(1, 50)).isOne();
    }
    assertThat(admitted(1, 1500)).isZero();
  }

  @Test
  void anAnswerMakesRoomForTheNextPost() {
    Runnable answered = fill();
    assertThat(admission.admit(post(0), 0)).isNull();
    answered.run();
    assertThat(admission.admit(post(0), 0)).isNotNull();
  }

  @Test
  void postsThatAreNeverAnsweredGiveUpTheirPlacesWithinASecond() {
    fill();
    assertThat(admission.admit(post(500 * MILLISECOND), 500 * MILLISECOND)).isNull();
    assertThat(admission.admit(post(1000 * MILLISECOND), 1000 * MILLISECOND)).isNotNull();
  }

  @Test
  void aLongPostTakesThePlacesOfSeveralShortOnes() {
    String text = "x".repeat(Admission.CHARACTERS_A_PLACE * (Admission.MOST_OPEN - 1));
    Runnable answered = requireNonNull(admission.admit(new Request.Post(1, "room", text, 0), 0));
    assertThat(admission.admit(post(0), 0)).isNull();
    answered.run();
    fill();
  }

  private static Request.Post post(long madeAt) {
    return new Request.Post(1, "room", "hello", madeAt);
  }

  private Runnable fill() {
    for (int i = 1; i < Admission.MOST_OPEN; i++) {
      assertThat(admission.admit(post(0), 0)).isNotNull();
    }
    return requireNonNull(admission.admit(post(0), 0));
  }

  /** Offers one post a millisecond. */
  private int admitted(int posts, long waitedMillis) {
    int admitted = 0;
    for (int i = 0; i < posts; i++) {
      now += MILLISECOND;
      admitted += admission.admit(post(now - waitedMillis * MILLISECOND), now) != null ? 1 : 0;
    }
    return admitted;
  }
}
