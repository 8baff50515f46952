package dev.troupe.examples;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;

/** A fast producer and a slow consumer: offer holds the producer back, and send does not. */
public final class Pipeline {
  private static final int ITEMS = 1000;
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final SpawnOptions SMALL_MAILBOX =
      SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(100, 1 << 20));

  static final class SlowConsumer implements Behavior<Integer> {
    @Override
    public void onMessage(Context<Integer> self, Integer item) throws InterruptedException {
      Thread.sleep(1);
      if (item == ITEMS) {
        self.stop();
      }
    }
  }

  static void main() {
    try (Node node = Node.start()) {
      Pid<Integer> paced = node.spawn(new SlowConsumer(), SMALL_MAILBOX);
      var pacedEnd = node.whenDown(paced);
      for (int item = 1; item <= ITEMS; item++) {
        if (!paced.offer(item, PATIENCE)) {
          throw new IllegalStateException("The consumer is stuck");
        }
      }
      IO.println("With offer, the consumer ends with " + pacedEnd.join());

      // Nothing is dropped in silence: the receiver dies, and whoever watches it is told.
      Pid<Integer> flooded = node.spawn(new SlowConsumer(), SMALL_MAILBOX);
      var floodedEnd = node.whenDown(flooded);
      for (int item = 1; item <= ITEMS; item++) {
        flooded.send(item);
      }
      IO.println("With send, the consumer ends with " + floodedEnd.join());
    }
  }
}
