package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import dev.troupe.state.ProcessGroup;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** S19. The thread of shared state brings a group's changes, while a crowd publishes to it. */
@Timeout(60)
class CrowdAtAGroupTest {
  private static final int CROWD = 1_000;
  private static final int SAMPLES = 200;

  private volatile boolean over;

  @Test
  void theThreadOfSharedStateNeverQueuesBehindThoseWhoPublish() throws InterruptedException {
    try (Node node = Node.builder().name("crowded").unsafeSingleCopy().start()) {
      node.awaitReady(Duration.ofSeconds(30));
      ProcessGroup<String> group = node.state().group("news", String.class);
      group.publish("first").join();
      Pid<String> visitor = node.spawn((_, _) -> {});
      Thread protocol = threadNamed("troupe-state-crowded");
      List<Thread> crowd =
          Stream.generate(() -> Thread.ofVirtual().start(() -> keepPublishing(group)))
              .limit(CROWD)
              .toList();

      int queued = 0;
      for (int sample = 0; sample < SAMPLES; sample++) {
        var _ = sample % 4 < 2 ? group.join(visitor) : group.leave(visitor);
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
        queued += isQueuedAtTheGroup(protocol) ? 1 : 0;
      }
      over = true;
      for (Thread thread : crowd) {
        thread.join();
      }

      assertThat(queued).as("samples of %d in which it was blocked", SAMPLES).isZero();
    }
  }

  private void keepPublishing(ProcessGroup<String> group) {
    while (!over) {
      for (int i = 0; i < 20; i++) {
        var _ = group.publish("news");
      }
      Thread.yield();
    }
  }

  private static boolean isQueuedAtTheGroup(Thread thread) {
    var seen = ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId(), 1);
    return seen.getThreadState() == Thread.State.BLOCKED
        && seen.getLockName().startsWith("dev.troupe.state.handle.");
  }

  private static Thread threadNamed(String name) {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals(name))
        .findAny()
        .orElseThrow();
  }
}
