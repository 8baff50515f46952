package dev.troupe.examples;

import dev.troupe.names.KeepAlive;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.time.Duration;

/** The README's program: a process for each queue, and a set that is kept on disk. */
public final class Hello {
  record Take(Pid<Integer> reply) {}

  static final class Tickets implements Behavior<Take> {
    private int last; // One message at a time, so no locks.

    @Override
    public void onMessage(Context<Take> self, Take take) {
      take.reply().send(++last);
    }
  }

  static void main() {
    var patience = Duration.ofSeconds(30);
    try (Node node = Node.builder().messages(Take.class).unsafeSingleCopy().start()) {
      node.awaitReady(patience);

      // One process for each id in the whole cluster, started again if it or its node dies.
      KeepAlive<Take> queues = node.keepAlive("queue", id -> new Tickets());
      int ticket = queues.get("bakery").call(Take::new, patience);

      // In a cluster, this returns once the write is on three disks.
      var customers = node.state().set("customers", String.class);
      customers.add("ada").join();

      IO.println("Ticket " + ticket + ", customers " + customers.read().join());
    }
  }
}
