package dev.troupe.cluster.protocol;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the application's requests on the protocol's thread, in order and a few at a time. So the
 * messages of other nodes never wait behind a burst of them, and nobody is taken for silent on that
 * account. Thread-safe; callers bound their use.
 */
public final class Intake {
  private static final int PER_STEP = 128;

  private final Executor steps;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final Runnable step = this::step;

  /** {@code steps} runs a task as a later step of the protocol, as {@link Host#execute} does. */
  public Intake(Executor steps) {
    this.steps = steps;
  }

  /** Runs a request after those that are waiting. */
  public void add(Runnable request) {
    waiting.add(request);
    ensureDue();
  }

  /** The same, but it waits for the next {@link #add}, which the caller must see to. */
  public void addWithoutWaking(Runnable request) {
    waiting.add(request);
  }

  private void step() {
    Runnable request;
    for (int i = 0; i < PER_STEP && (request = waiting.poll()) != null; i++) {
      request.run();
    }
    isDue.set(false);
    if (!waiting.isEmpty()) {
      ensureDue();
    }
  }

  private void ensureDue() {
    if (!isDue.get() && isDue.compareAndSet(false, true)) {
      steps.execute(step);
    }
  }
}
