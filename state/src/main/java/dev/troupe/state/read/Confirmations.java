package dev.troupe.state.read;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.peer.OnDemandTimer;
import dev.troupe.state.time.StateTiming;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Those who wait until a mirror has all that its home had at some time after they asked. */
final class Confirmations {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  /** It needs the answer to a request with a later ticket than {@code after}. */
  record Waiter(Mirror mirror, long after, long deadline, Consumer<Boolean> done) {}

  private final Host<?> host;
  private final OnDemandTimer check;

  /** The oldest first, as in each mirror's own queue. Some have been told already. */
  private final Deque<Waiter> all = new ArrayDeque<>();

  Confirmations(Host<?> host) {
    this.host = host;
    check = new OnDemandTimer(host, BETWEEN_CHECKS, this::endOverdue);
  }

  void add(Mirror mirror, long lastTicket, Consumer<Boolean> done) {
    var waiter = new Waiter(mirror, lastTicket, host.nanoTime() + StateTiming.READ.toNanos(), done);
    mirror.waiters = mirror.waiters != null ? mirror.waiters : new ArrayDeque<>(2);
    mirror.waiters.add(waiter);
    all.add(waiter);
    check.set();
  }

  void onCurrent(Mirror mirror, long ticket) {
    while (mirror.waiters instanceof Deque<Waiter> some && some.getFirst().after < ticket) {
      tellFirst(some, true);
    }
  }

  void onClosed(Mirror mirror) {
    while (mirror.waiters instanceof Deque<Waiter> some) {
      tellFirst(some, false);
    }
  }

  private void endOverdue() {
    long now = host.nanoTime();
    for (Waiter oldest; (oldest = all.peek()) != null; all.remove()) {
      if (oldest.mirror.waiters instanceof Deque<Waiter> some && some.getFirst().equals(oldest)) {
        if (now - oldest.deadline < 0) {
          check.set();
          return;
        }
        tellFirst(some, false);
      }
    }
  }

  private static void tellFirst(Deque<Waiter> ofMirror, boolean isConfirmed) {
    Waiter first = ofMirror.remove();
    if (ofMirror.isEmpty()) {
      first.mirror.waiters = null;
    }
    first.done.accept(isConfirmed);
  }
}
