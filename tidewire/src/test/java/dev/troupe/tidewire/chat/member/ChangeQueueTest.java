package dev.troupe.tidewire.chat.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Person;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** W351. */
class ChangeQueueTest {
  private long now;
  private final ChangeQueue queue = new ChangeQueue(1, () -> now);

  @Test
  void aPlaceGoesToTheFirstChangeThatStillHasTime() {
    var first = new CompletableFuture<Boolean>();
    assertThat(queue.enter(first)).isCompletedWithValue(true);
    var stale = queue.enter(new CompletableFuture<>());
    now += Duration.ofSeconds(2).toNanos();
    var fresh = queue.enter(new CompletableFuture<>());
    assertThat(fresh).isNotDone();

    first.complete(true);

    assertThat(stale).isCompletedWithValue(false);
    assertThat(fresh).isCompletedWithValue(true);
  }

  /** W1200. A change that took that for its own end was never answered. */
  @Test
  void aChangeThatNeverEndsLosesItsPlaceAndNothingElse() {
    var over = new CompletableFuture<Boolean>();
    var _ = queue.enter(over);

    assertThat(queue.enter(new CompletableFuture<>()))
        .succeedsWithin(Person.PATIENCE)
        .isEqualTo(true);
    assertThat(over).isNotDone();
  }
}
