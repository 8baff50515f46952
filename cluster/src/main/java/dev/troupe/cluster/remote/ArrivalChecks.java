package dev.troupe.cluster.remote;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The open questions whether a process's messages have arrived on the other node. That a message
 * has left says nothing of that, and nor does an answer on another channel, which can overtake it
 * while it is decoded. Each question ends with its answer, or with the stream. Thread-safe.
 */
final class ArrivalChecks {
  private final Consumer<SessionControl> out;
  private final Map<Long, Runnable> open = new ConcurrentHashMap<>();
  private final AtomicLong lastId = new AtomicLong();
  private volatile boolean closed;

  ArrivalChecks(Consumer<SessionControl> out) {
    this.out = out;
  }

  void ask(long sender, Runnable then) {
    long id = lastId.incrementAndGet();
    open.put(id, then);
    out.accept(new SessionControl.AskArrived(sender, id));
    if (closed) {
      end(id);
    }
  }

  void end(long id) {
    if (open.remove(id) instanceof Runnable then) {
      then.run();
    }
  }

  void close() {
    closed = true;
    open.keySet().forEach(this::end);
  }
}
