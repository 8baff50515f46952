package dev.troupe.process.runtime;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** N48. Processes have died, and the signal of each waits for a message to its watcher. */
class LastWordsTest {
  private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final AtomicInteger fetches = new AtomicInteger();
  private final Set<Pid<?>> fetchers = ConcurrentHashMap.newKeySet();

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void aFewWatchersFetchEarlyAndAgain() {
    holdSignals(10);
    testbed.advance(ofMillis(1_100));

    assertThat(fetches).hasValue(40);
  }

  @Test
  void aCrowdLeavesTheFirstTwoSecondsToTheLookUps() {
    holdSignals(5_000);
    testbed.advance(ofMillis(1_900));
    assertThat(fetches).hasValueLessThan(500);

    testbed.advance(ofMillis(200));
    assertThat(fetchers.size()).isEqualTo(5_000);
  }

  @Test
  void onceItHasBeenSignalledOthersFetchEarlyAgain() {
    holdSignals(100);
    testbed.advance(ofMillis(4_100));
    fetches.set(0);
    holdSignals(10);
    testbed.advance(ofMillis(300));

    assertThat(fetches).hasValue(10);
  }

  private void holdSignals(int count) {
    for (int each = 0; each < count; each++) {
      long watcher = AnyPid.of(testbed.start((_, _) -> {})).number();
      var words = new LastWords(engine, engine.nobody(), this::onFetch);
      words.expect(new Addressees(List.of(), List.of(watcher)));
      assertThat(words.holdsBack(watchOf(watcher), Reason.NORMAL, engine.nanoTime())).isTrue();
    }
  }

  private void onFetch(LastWords.Fetch fetch) {
    fetches.incrementAndGet();
    fetchers.add(fetch.watcher());
  }

  private static Watch watchOf(long watcher) {
    return new Watch() {
      @Override
      public void fire(Pid<?> pid, Reason reason) {}

      @Override
      public long owner() {
        return watcher;
      }
    };
  }
}
