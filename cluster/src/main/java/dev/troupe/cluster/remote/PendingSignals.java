package dev.troupe.cluster.remote;

import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.TaskEngine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signals that one peer has caused and that have yet to be made, in order. Those of a mass
 * death are made a slice at a time, as {@link WorkClass#SIGNAL} work, so the scheduler sets the
 * pace.
 */
final class PendingSignals {
  private static final Logger LOG = LoggerFactory.getLogger(PendingSignals.class);
  private static final int SLICE = 256;

  private final TaskEngine engine;
  private final Deque<Iterator<Runnable>> waiting = new ArrayDeque<>();

  PendingSignals(TaskEngine engine) {
    this.engine = engine;
  }

  /** Makes the first slice before it returns, which for most deaths is all. */
  synchronized void add(List<Iterator<Runnable>> signals) {
    boolean idle = waiting.isEmpty();
    waiting.addAll(signals);
    if (idle) {
      makeSlice();
    }
  }

  /** Returns once every signal has been made. */
  synchronized void finish() {
    WorkClass.SIGNAL.run(() -> make(Long.MAX_VALUE));
  }

  private synchronized void makeSlice() {
    // A closed engine would run each slice inside the one before.
    make(engine.isClosed() ? Long.MAX_VALUE : SLICE);
    if (!waiting.isEmpty()) {
      engine.execute(WorkClass.SIGNAL, this::makeSlice);
    }
  }

  private void make(long most) {
    for (long made = 0; made < most && !waiting.isEmpty(); ) {
      if (waiting.getFirst().hasNext()) {
        made++;
        make(waiting.getFirst().next());
      } else {
        waiting.removeFirst();
      }
    }
  }

  private static void make(Runnable signal) {
    try {
      signal.run();
    } catch (RuntimeException bug) {
      LOG.error("A signal failed; please report this", bug);
    }
  }
}
