package dev.troupe.process.runtime;

import dev.troupe.process.spi.Destination;
import dev.troupe.process.spi.Observed;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.time.Clock;
import java.time.Duration;

/** Sends a message only if its receiver has room for it, or makes room in time. */
final class Offers {
  private static final long FIRST_RETRY_NANOS = 100_000;
  private static final long LONGEST_RETRY_NANOS = 20_000_000;

  /** How long an offer waits to learn who its receiver is, even if it has no patience. */
  private static final long RESOLUTION_NANOS = 100_000_000;

  private Offers() {}

  static <M> boolean offer(EngineCore engine, Destination<M> target, M content, Duration patience) {
    M message = Observed.outgoing(engine.observer(), content);
    Turn turn = Turn.ofCaller();
    int bytes = turn.weigh(message);
    long began = engine.clock.now();
    // Polling needs no list of waiters in each mailbox, and works across nodes as well.
    for (long waited = 0, pause = FIRST_RETRY_NANOS; ; waited += pause, pause *= 2) {
      // It never waits in the outbox, where it would take up room that its receiver gives away.
      SenderOutbox ahead =
          turn.outbox(target) instanceof SenderOutbox own && target.waitsIn(own) ? own : null;
      long unresolved = ahead == null ? target.unresolvedFor() : ahead.age();
      if (ahead != null) {
        target.resolve();
      } else if (target.admit(bytes) && turn.offer(target, message, bytes)) {
        return true;
      }
      long limit =
          Math.max(Clock.nanos(patience), unresolved < RESOLUTION_NANOS ? RESOLUTION_NANOS : 0);
      // On busy cores each pause lasts longer than was asked for.
      if (Math.max(waited, engine.clock.now() - began) >= limit) {
        return false;
      }
      pause = Math.min(Math.min(pause, LONGEST_RETRY_NANOS), limit - waited);
      turn.sleep(engine.clock, pause);
    }
  }
}
