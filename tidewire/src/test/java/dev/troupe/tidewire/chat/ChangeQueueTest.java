package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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

  @Test
  void thoseAtTheEndOfALongLineAreRefusedAsSoonAsItsPaceShows() {
    var first = new CompletableFuture<Boolean>();
    var _ = queue.enter(first);
    var crowd = Stream.generate(() -> queue.enter(new CompletableFuture<>())).limit(500).toList();

    now += Duration.ofMillis(200).toNanos();
    first.complete(true);

    assertThat(crowd.getFirst()).isCompletedWithValue(true);
    assertThat(crowd.get(5)).isNotDone();
    assertThat(crowd.getLast()).isCompletedWithValue(false);
  }

  @Test
  void aChangeThatNeverEndsLosesItsPlace() {
    var _ = queue.enter(new CompletableFuture<>());

    assertThat(queue.enter(new CompletableFuture<>()))
        .succeedsWithin(Person.PATIENCE)
        .isEqualTo(true);
  }
}
