package dev.troupe.tidewire.load;

import dev.troupe.process.Pid;
import dev.troupe.state.Subscription;
import dev.troupe.tidewire.ledger.Entry;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Watches the users of a sample of this node's sign-ins, and enters how long their new sessions go
 * uncounted. It hears of them from the homes of their presence, as any node would. Thread-safe.
 */
final class PresenceProbe {
  private static final long BETWEEN_SAMPLES = Duration.ofMillis(100).toNanos();
  private static final long BETWEEN_LOOKS_MILLIS = 250;
  private static final long WORTH_ENTERING_MICROS = 1_000_000;
  private static final long LONGEST_MICROS = 30_000_000;

  private final Crowd crowd;
  private final AtomicLong lastSample = new AtomicLong(System.nanoTime());

  PresenceProbe(Crowd crowd) {
    this.crowd = crowd;
  }

  void onSignedIn(Recorder client) {
    long now = System.nanoTime();
    long last = lastSample.get();
    if (now - last >= BETWEEN_SAMPLES
        && crowd.stage().access() instanceof Access.InProcess
        && crowd.stage().clock().micros() >= 0
        && lastSample.compareAndSet(last, now)) {
      new Sample(client).look();
    }
  }

  private final class Sample {
    private final Stage stage = crowd.stage();
    private final long from = stage.clock().micros();
    private final int user;
    private final Entry.Seat seat;
    private final Pid<?> session;
    private final Subscription watch;
    private volatile boolean isCounted;
    private long to = from;

    Sample(Recorder client) {
      user = client.userNumber();
      seat = client.seat();
      Pid<?> started = client.session();
      session = started;
      watch =
          stage
              .chat()
              .presenceOf(client.user())
              .subscribe(change -> isCounted |= change.joined().containsKey(started));
    }

    /** The clock is read first, so that a stall of this thread does not count. */
    void look() {
      long now = stage.clock().micros();
      if (!isCounted && stage.node().isAlive(session) && to - from < LONGEST_MICROS) {
        to = now;
        crowd.later(BETWEEN_LOOKS_MILLIS, this::look);
        return;
      }
      watch.close();
      if (to - from >= WORTH_ENTERING_MICROS) {
        stage.ledger().accept(new Entry.Uncounted(user, seat, from, to));
      }
    }
  }
}
