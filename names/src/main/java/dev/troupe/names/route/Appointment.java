package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Destination;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Watch;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One monitor, or one call, that is to meet whichever process turns out to hold the name. */
final class Appointment<M> extends Destination<M> implements Parcel {
  /** With the look-up's own delay, this keeps a monitor within its promise of 5 s. */
  private static final long MONITOR_PATIENCE = Duration.ofSeconds(4).toNanos();

  final Route<M> route;
  private final boolean call;
  private @Nullable Watch watch;
  private @Nullable Object request;
  private int bytes;
  private boolean decided;
  private volatile @Nullable Alarm timeout;
  private volatile @Nullable AnyPid<Object> holder;
  private volatile boolean cancelled;

  Appointment(Route<M> route, boolean call) {
    this.route = route;
    this.call = call;
  }

  @Override
  public Engine engine() {
    return route.engine();
  }

  /** A call's watch waits for its request, so that a move cannot come between the two. */
  @Override
  public void watch(Watch watch) {
    this.watch = watch;
    if (!call) {
      timeout = engine().clock().after(MONITOR_PATIENCE, () -> fail(Reason.NO_CONNECTION));
      route.dispatch(this);
    }
  }

  @Override
  public void deliver(M request, int bytes) {
    this.request = request;
    this.bytes = bytes;
    try {
      route.dispatch(this);
    } catch (NameUnavailableException full) {
      fail(full.reason()); // A call has an outcome to fail with, so its caller need not crash.
    }
  }

  @Override
  public void pace() {
    route.pace();
  }

  @Override
  public void unwatch(Watch watch) {
    cancelled = true;
    AnyPid<Object> met = holder;
    if (met != null) {
      met.unwatch(watch);
    }
  }

  @Override
  public boolean isMessage() {
    return call;
  }

  @Override
  public int bytes() {
    return bytes;
  }

  @Override
  public void hand(AnyPid<Object> holder) {
    if (decide()) {
      Watch watch = Objects.requireNonNull(this.watch);
      this.holder = holder;
      holder.watch(watch);
      watch.onBound(holder);
      if (cancelled) {
        holder.unwatch(watch);
      }
      if (request != null) {
        holder.deliver(request, bytes);
      }
    }
  }

  @Override
  public void fail(Reason reason) {
    if (decide() || call) {
      Objects.requireNonNull(watch).fire(engine().nobody(), reason);
    }
  }

  @Override
  public String toString() {
    return route.toString();
  }

  private boolean decide() {
    Alarm alarm = timeout;
    if (alarm != null) {
      timeout = null;
      alarm.cancel();
    }
    synchronized (this) {
      boolean first = !decided;
      decided = true;
      return first;
    }
  }
}
