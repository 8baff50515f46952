package dev.troupe.state.gateway;

import dev.troupe.cluster.protocol.Host;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs the application's requests on the protocol's thread, in order and a few at a time. So the
 * messages of other nodes never wait behind a burst of them, and nobody is taken for silent on that
 * account. Thread-safe; callers bound their use.
 */
final class Intake {
  private static final int PER_STEP = 128;

  private final Host<?> host;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDue = new AtomicBoolean();
  private final Runnable step = this::step;

  Intake(Host<?> host) {
    this.host = host;
  }

  void add(Runnable request) {
    waiting.add(request);
    ensureDue();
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
      host.execute(step);
    }
  }
}
