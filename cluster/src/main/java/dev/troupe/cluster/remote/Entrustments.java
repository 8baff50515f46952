package dev.troupe.cluster.remote;

import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.spi.Porter;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The messages that one session's nodes have entrusted to each other's {@link Porter}.
 *
 * <p>Invariant: they are answered in the order in which they were sent. So they need no numbers,
 * and one frame answers all that came in a packet.
 */
final class Entrustments {
  private final Consumer<SessionControl> out;
  private final Executor workers;
  private final Queue<Porter.Outcome> unanswered = new ConcurrentLinkedQueue<>();
  private final BriefLock lock = new BriefLock();
  private boolean isClosed;

  // What this node has yet to answer, in this order. The network's thread only.
  private int taken;
  private int returned;

  Entrustments(Consumer<SessionControl> out, Executor workers) {
    this.out = out;
    this.workers = workers;
  }

  /** Runs {@code transmit} unless the session has ended, and returns whether it has. Any thread. */
  boolean send(Porter.Outcome outcome, Runnable transmit) {
    lock.lock();
    try {
      if (!isClosed) {
        unanswered.add(outcome);
        transmit.run();
      }
      return !isClosed;
    } finally {
      lock.unlock();
    }
  }

  /** A message of the other node has come. */
  void onArrival(boolean isTaken) {
    if (isTaken && returned > 0) {
      answer();
    }
    taken += isTaken ? 1 : 0;
    returned += isTaken ? 0 : 1;
  }

  /** Answers those that have come. */
  void answer() {
    if (taken + returned > 0) {
      out.accept(new SessionControl.Entrusted(taken, returned));
      taken = 0;
      returned = 0;
    }
  }

  void onAnswer(SessionControl.Entrusted answer) {
    tell(answer.taken(), Porter.Outcome::onTaken);
    tell(answer.returned(), Porter.Outcome::onReturned);
  }

  void close() {
    lock.run(() -> isClosed = true);
    tell(Integer.MAX_VALUE, Porter.Outcome::onUnknown);
  }

  private void tell(int most, Consumer<Porter.Outcome> how) {
    List<Porter.Outcome> oldest = new ArrayList<>();
    while (oldest.size() < most && unanswered.poll() instanceof Porter.Outcome next) {
      oldest.add(next);
    }
    if (!oldest.isEmpty()) {
      workers.execute(() -> oldest.forEach(how));
    }
  }
}
