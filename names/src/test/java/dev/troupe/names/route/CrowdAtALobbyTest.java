package dev.troupe.names.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.runtime.Engine;
import dev.troupe.process.testing.Testbed;
import dev.troupe.suite.Cores;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * C11. The thread of the names takes a send buffer's monitor at the end of each search. It would
 * renew no lease while it stood behind a crowd of virtual threads there.
 */
@Cores(2)
class CrowdAtALobbyTest {
  private static final int CROWD = 500;

  private final Testbed testbed = Testbed.withVirtualTime();
  private final Routes routes =
      new Router((Engine) testbed.processes(), thatNeverFindsAHolder()).routes("");
  private final Route<String> name = new Route<>(routes, "popular") {};

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void onlyOneOfThoseWhoSendQueuesAtTheMonitor() throws InterruptedException {
    assertOnlyOneQueues(() -> name.deliver("work", 100));
  }

  @Test
  void soItIsWithThoseWhoOffer() throws InterruptedException {
    assertOnlyOneQueues(() -> name.admit(100));
  }

  @Test
  void andWithThoseWhoMayHaveToWait() throws InterruptedException {
    assertOnlyOneQueues(name::pace);
  }

  private void assertOnlyOneQueues(Runnable use) throws InterruptedException {
    name.resolve();
    List<Thread> crowd;
    synchronized (Objects.requireNonNull(routes.slot("popular"))) {
      crowd = Stream.generate(() -> Thread.ofVirtual().start(use)).limit(CROWD).toList();
      await().until(() -> crowd.stream().allMatch(it -> it.getState() == Thread.State.BLOCKED));

      assertThat(crowd.stream().filter(CrowdAtALobbyTest::isAtTheMonitor).count())
          .isLessThanOrEqualTo(1);
    }
    for (Thread thread : crowd) {
      thread.join();
    }
  }

  private static boolean isAtTheMonitor(Thread thread) {
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0 && stack[0].getClassName().equals(SendBuffer.class.getName());
  }

  private static NameResolver thatNeverFindsAHolder() {
    return (NameResolver)
        Proxy.newProxyInstance(
            NameResolver.class.getClassLoader(),
            new Class<?>[] {NameResolver.class},
            (_, method, _) -> method.getName().equals("patience") ? Duration.ofSeconds(5) : null);
  }
}
