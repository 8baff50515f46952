package dev.troupe.cluster.remote;

import dev.troupe.process.runtime.Engine;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the signals of a mass death a slice at a time, so that live traffic gets its turn between.
 * They stay in order. The rate goes by the clock, so a busy node makes larger slices, not later
 * ones.
 */
final class SignalPacer {
  private static final Logger LOG = LoggerFactory.getLogger(SignalPacer.class);

  private static final int SLICE = 1500;
  private static final long SLICE_NANOS = 1_000_000;

  /**
   * What is left after this long is made at once: a node is missed after 3 s, and 5 s are promised.
   */
  private static final long LONGEST_NANOS = 400_000_000;

  private final Engine engine;
  private final Deque<Iterator<Runnable>> waiting = new ArrayDeque<>();
  private long began;
  private long made;

  /** Tells the steps of an earlier run, which {@link #finish} cut short, from those of this one. */
  private long run;

  SignalPacer(Engine engine) {
    this.engine = engine;
  }

  /** Makes the first slice before it returns, which for most deaths is all. */
  synchronized void run(List<Iterator<Runnable>> signals) {
    boolean idle = waiting.isEmpty();
    waiting.addAll(signals);
    if (idle) {
      began = engine.nanoTime();
      made = 0;
      step(++run);
    }
  }

  /** Returns once every signal has been made. */
  synchronized void finish() {
    makeUpTo(Long.MAX_VALUE);
  }

  private synchronized void step(long ofRun) {
    if (ofRun != run) {
      return;
    }
    long elapsed = made == 0 ? 0 : engine.nanoTime() - began;
    makeUpTo(elapsed >= LONGEST_NANOS ? Long.MAX_VALUE : SLICE * (1 + elapsed / SLICE_NANOS));
    if (!waiting.isEmpty()) {
      engine.clock().after(SLICE_NANOS, () -> engine.execute(() -> step(ofRun)));
    }
  }

  private void makeUpTo(long due) {
    while (made < due && !waiting.isEmpty()) {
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
