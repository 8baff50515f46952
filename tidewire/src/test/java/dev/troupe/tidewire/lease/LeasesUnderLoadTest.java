package dev.troupe.tidewire.lease;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** O1280. The one worker takes two seconds to get through its queue, and a term is three. */
class LeasesUnderLoadTest {
  private static final int CROWD = 4000;
  private static final long TURN_NANOS = 500_000;
  private static final int ROUNDS = 3;

  private final AtomicInteger turns = new AtomicInteger();

  @Test
  @Timeout(120)
  void aLeaseIsHeldHoweverLongOtherTurnsWait() throws Exception {
    try (Node node = Node.builder().set("workers", "1").start().awaitReady(Duration.ofMinutes(1))) {
      var leases = new Leases(node, "user/", _ -> false);
      leases.start();
      while (!leases.of("ada").isHeldAt(node.nanoTime())) {
        Thread.sleep(10);
      }
      Behavior<Integer> member =
          (self, left) -> {
            for (long start = System.nanoTime(); System.nanoTime() - start < TURN_NANOS; ) {
              Thread.onSpinWait();
            }
            turns.incrementAndGet();
            if (left > 1) {
              self.pid().send(left - 1);
            }
          };
      List<Pid<Integer>> crowd = Stream.generate(() -> node.spawn(member)).limit(CROWD).toList();

      crowd.forEach(pid -> pid.send(ROUNDS));

      while (turns.get() < CROWD * ROUNDS) {
        long now = node.nanoTime();
        assertThat(leases.of("ada").isHeldAt(now)).isTrue();
        Thread.sleep(10);
      }
    }
  }
}
