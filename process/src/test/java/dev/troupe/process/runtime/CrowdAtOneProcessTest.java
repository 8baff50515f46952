package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Watch;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The network's thread takes a process's lock for each link and watch from another node. It would
 * wait for seconds behind a crowd of virtual threads, each of which must be scheduled in its turn.
 */
class CrowdAtOneProcessTest {
  private static final int CROWD = 1_000;

  private final Testbed testbed = Testbed.withVirtualTime();
  private final LocalPid<?> popular = (LocalPid<?>) testbed.processes().spawn((_, _) -> {});

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void fewOfACrowdQueueAtItsLockAndAllGetThrough() throws InterruptedException {
    List<Thread> crowd;
    synchronized (popular) {
      crowd = Stream.generate(() -> Thread.ofVirtual().start(this::watch)).limit(CROWD).toList();
      await().until(() -> crowd.stream().allMatch(it -> it.getState() == Thread.State.BLOCKED));

      assertThat(crowd.stream().filter(thread -> !isAtTheGate(thread)).count())
          .isLessThan(CROWD / 4);
    }
    for (Thread thread : crowd) {
      thread.join();
    }
    assertThat(popular.watchers()).hasSize(CROWD);
  }

  private static boolean isAtTheGate(Thread thread) {
    return thread.getStackTrace()[0].getMethodName().equals("inTurn");
  }

  private void watch() {
    popular.watch(
        new Watch() {
          @Override
          public void fire(Pid<?> pid, Reason reason) {}
        });
  }
}
