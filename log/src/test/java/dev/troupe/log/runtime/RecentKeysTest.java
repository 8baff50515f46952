package dev.troupe.log.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** T661. A topic has had a keyed post each second for 55 s, so every key is still promised. */
class RecentKeysTest {
  private static final int POSTS = 55;
  private static final long NEEDED_MILLIS = 75_000;

  @Test
  void keysAreFoundBehindThreeStepsOfTheClock() {
    assertThat(keysFoundBehind(3)).hasSize(POSTS);
  }

  @Test
  void andBehindSeven() {
    assertThat(keysFoundBehind(7)).hasSize(POSTS);
  }

  @Test
  void aLogWithASteadyRateTakesTwoReadsAndLittleMoreThanItsKeys() {
    var log =
        LongStream.rangeClosed(1, 1_000)
            .mapToObj(post -> new LogRecord(post, 500 * post, post, Bytes.EMPTY))
            .toList();
    List<Long> pages = new ArrayList<>();
    RecentKeys.Pages counted =
        (after, through) -> {
          pages.add(through - after);
          return completedFuture(log.subList((int) after, (int) through));
        };

    var keys =
        new RecentKeys(counted, NEEDED_MILLIS, Integer.MAX_VALUE, _ -> true).readBackFrom(1_000);

    assertThat(keys.join()).hasSize(151);
    assertThat(pages).hasSize(2).allMatch(count -> count < 200);
  }

  @Test
  void aLogThatOnePageHoldsGivesItsOlderKeysToo() {
    var log =
        LongStream.rangeClosed(1, 10)
            .mapToObj(post -> new LogRecord(post, NEEDED_MILLIS * post, post, Bytes.EMPTY))
            .toList();

    var keys = new RecentKeys((_, _) -> completedFuture(log), NEEDED_MILLIS, 100, _ -> true);

    assertThat(keys.readBackFrom(10).join()).isEqualTo(log);
  }

  private static List<LogRecord> keysFoundBehind(int steps) {
    var log = new ArrayList<LogRecord>();
    long stamp = 0;
    for (long post = 1; post <= POSTS; post++) {
      long clockError = 60_000 * Math.min(post / 5, steps);
      long steadyMillis = 1000 * (post - 5 * Math.min(post / 5, steps));
      stamp = Stamps.after(stamp, 1000 * post + clockError, steadyMillis, NEEDED_MILLIS);
      log.add(new LogRecord(post, stamp, post, Bytes.EMPTY));
    }
    return new RecentKeys(
            (after, through) -> completedFuture(log.subList((int) after, (int) through)),
            NEEDED_MILLIS,
            Integer.MAX_VALUE,
            _ -> true)
        .readBackFrom(POSTS)
        .join();
  }
}
