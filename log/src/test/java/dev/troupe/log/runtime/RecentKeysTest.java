package dev.troupe.log.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;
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
  @KnownBug("T661")
  void andBehindSeven() {
    assertThat(keysFoundBehind(7)).hasSize(POSTS);
  }

  private static List<LogRecord> keysFoundBehind(int steps) {
    var log = new ArrayList<LogRecord>();
    for (long post = 1; post <= POSTS; post++) {
      long clockError = 60_000 * Math.min(post / 5, steps);
      log.add(new LogRecord(post, 1000 * post + clockError, post, Bytes.EMPTY));
    }
    return new RecentKeys(
            (after, through) -> completedFuture(log.subList((int) after, (int) through)),
            NEEDED_MILLIS,
            Integer.MAX_VALUE)
        .readBackFrom(POSTS)
        .join();
  }
}
