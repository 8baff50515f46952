package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Watch;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * For how long the messages in a lobby outwait their own deadlines. The lobby's lock guards this.
 *
 * <p>Invariant: the time that messages gain by being turned away ends within 5 s of when that
 * holder dies or goes out of reach. It is given for the holder's work, not for the delays of a
 * fault.
 */
final class Reprieve {
  /** Long enough for the next reprieve to come, or for a successor to start. */
  static final Duration BRIEF = Duration.ofSeconds(5);

  /** Long enough only for the next reprieve to come. */
  static final Duration IN_DOUBT = Duration.ofSeconds(1);

  /** More than a holder leaves to the senders that it has not turned away, which is 3 s. */
  private static final long FOR_A_SUCCESSOR = Duration.ofMillis(4500).toNanos();

  private static final long NONE = Long.MIN_VALUE;

  private final Lobby lobby;
  private final Engine engine;
  private final Expiry expiry;
  private long grantedUntil = NONE;
  private long turnedAwayAt;
  private long turnedAwayUntil = NONE;

  /** On the holder that has last turned the messages away, until that is gone. */
  private @Nullable LeaverWatch watch;

  Reprieve(Lobby lobby, Engine engine, Expiry expiry) {
    this.lobby = lobby;
    this.engine = engine;
    this.expiry = expiry;
  }

  /** No message expires before this. */
  long until() {
    return Math.max(grantedUntil, turnedAwayUntil);
  }

  long deadlineOf(Parcel parcel) {
    return parcel.isMessage() ? Math.max(parcel.deadline(), until()) : parcel.deadline();
  }

  void grant(Duration time) {
    grantedUntil = Math.max(grantedUntil, engine.nanoTime() + time.toNanos());
  }

  /** Grants this time too, but only for as long as the holder is there. */
  void onTurnedAwayBy(AnyPid<?> holder, Duration time) {
    turnedAwayAt = engine.nanoTime();
    turnedAwayUntil = turnedAwayAt + time.toNanos();
    if (watch == null || !watch.holder.equals(holder)) {
      unwatch();
      watch = new LeaverWatch(holder);
      holder.watch(watch);
    }
  }

  void revoke() {
    if (until() != NONE) {
      grantedUntil = NONE;
      turnedAwayUntil = NONE;
      unwatch();
      expiry.noLaterThan(engine.nanoTime());
    }
  }

  void unwatch() {
    if (watch != null) {
      watch.holder.unwatch(watch);
      watch = null;
    }
  }

  /** A holder that is out of reach may have been so ever since it was last heard from. */
  private void onGone(LeaverWatch fired, Reason reason) {
    if (watch == fired) {
      watch = null;
      long goneAt = reason == Reason.NO_CONNECTION ? turnedAwayAt : engine.nanoTime();
      turnedAwayUntil = Math.min(turnedAwayUntil, goneAt + FOR_A_SUCCESSOR);
      expiry.noLaterThan(until());
    }
  }

  private final class LeaverWatch extends Watch {
    final AnyPid<?> holder;

    LeaverWatch(AnyPid<?> holder) {
      this.holder = holder;
    }

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      engine.execute(
          () -> {
            synchronized (lobby) {
              onGone(this, reason);
            }
          });
    }

    /** One sender's loss says nothing about the holder. */
    @Override
    public boolean mayBeFor(long number) {
      return false;
    }
  }
}
