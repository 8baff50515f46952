package dev.troupe.cluster.remote;

import dev.troupe.process.runtime.Urgency;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The open requests for an overdraft of a mailbox on the other node. Each ends with its answer, and
 * those that are open when the stream ends count as refused. Thread-safe.
 */
final class OverdraftRequests {
  private final Consumer<Control> out;
  private final Map<Long, Runnable> open = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();

  OverdraftRequests(Consumer<Control> out) {
    this.out = out;
  }

  void ask(long receiver, int messages, long bytes, Urgency urgency, @Nullable Runnable ifGranted) {
    long id = 0;
    if (ifGranted != null) {
      id = lastId.incrementAndGet();
      open.put(id, ifGranted);
    }
    out.accept(new Control.AskOverdraft(receiver, messages, bytes, urgency, id));
  }

  void onAnswer(Control.Overdraft answer) {
    if (open.remove(answer.id()) instanceof Runnable ifGranted && answer.granted()) {
      ifGranted.run();
    }
  }
}
