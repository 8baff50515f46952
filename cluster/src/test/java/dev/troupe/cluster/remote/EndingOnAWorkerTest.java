package dev.troupe.cluster.remote;

import static dev.troupe.process.Reason.NO_CONNECTION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/**
 * C9: a stream ends while a worker decodes a message, so that worker ends the session. The next
 * stream must not overtake it. The test is the network's thread.
 */
class EndingOnAWorkerTest extends TwoNodes {
  private static final int ROUNDS = 200;
  private static final Semaphore DECODING = new Semaphore(0);

  record Slow(int number) {
    Slow {
      if (Thread.currentThread().isVirtual()) {
        DECODING.acquireUninterruptibly();
      }
    }
  }

  @Test
  @KnownBug("C9")
  void theNextStreamComesAfterTheEndOfTheLast() throws InterruptedException {
    List.of(a, b).forEach(node -> node.cluster.register(Slow.class));
    Peer peer = ((RemotePid<?>) bob.see(ann)).peer;
    for (int round = 0; round < ROUNDS; round++) {
      var slow = new Slow(round);
      bob.run(self -> self.monitor(bob.see(ann)));
      ann.run(_ -> ann.see(bob).send(slow));
      network.moveAll();
      wire.cut();

      // The lock stops the worker for a moment, as the operating system may at any time.
      synchronized (peer.signals) {
        DECODING.release();
        Thread.sleep(20);
      }
      wire = network.connect(b, a);

      assertThat(arrivals(bob)).endsWith(ann.down(NO_CONNECTION));
      assertThat(b.cluster.reachable()).as("in round %d", round).containsExactly(a.self());
    }
  }
}
