package dev.troupe.names.route;

import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import org.jspecify.annotations.Nullable;

/**
 * One monitor of a name. It fires once: when a holder that it has found dies, when it finds none,
 * or when a send by the name is dropped (see {@link NameMonitors}).
 *
 * <p>It watches every holder that its node sends to meanwhile, since a successor takes messages
 * while the last activation is still alive.
 */
final class NameMonitor<M> extends SingleUse<M> {
  /**
   * Keeps the place of a monitor that waits for the look-up. Otherwise its maker's later send could
   * end the holder by its pid, and the monitor would find only the successor. It waits for no older
   * entry itself, since a watch that comes early misses nothing.
   */
  private final class Place extends BufferedSend {
    Place() {
      super(
          engine().outboxOfCaller(),
          route(),
          WEIGHTLESS,
          engine().nanoTime() + NamesTiming.MONITOR_LOOK_UP.toNanos());
    }

    @Override
    void hand(Binding binding, boolean inCrowd) {
      watchToo(binding.holder);
      giveUp();
    }

    @Override
    void fail(Reason reason) {
      NameMonitor.this.fail(reason);
      giveUp();
    }

    /** A {@code whenDown} outlives its maker, and then waits on without a place. */
    @Override
    boolean isWanted() {
      return watcher != null;
    }

    @Override
    protected void leave() {
      throw new IllegalStateException("A place is only ever given up");
    }

    @Override
    protected void onDropped(Reason reason) {}

    void giveUp() {
      place = null;
      cancel();
    }
  }

  private final class OnHolder extends Watch {
    final AnyPid<Object> holder;
    final @Nullable OnHolder earlier;

    OnHolder(AnyPid<Object> holder, @Nullable OnHolder earlier) {
      this.holder = holder;
      this.earlier = earlier;
    }

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      if (takeWatcher() instanceof Watch told) {
        told.fire(pid, reason);
        if (earlier != null || newest != this) {
          engine().execute(NameMonitor.this::letGo);
        }
      }
    }

    @Override
    public boolean mayBeFor(long number) {
      return watcher instanceof Watch watch && watch.mayBeFor(number);
    }

    @Override
    public long owner() {
      return watcher instanceof Watch watch ? watch.owner() : 0;
    }
  }

  private final NameMonitors.Key key;
  private volatile @Nullable Place place;
  private volatile @Nullable OnHolder newest;

  /** Null before the monitor is made, and once it has fired or been cancelled. */
  private volatile @Nullable Watch watcher;

  NameMonitor(Route<M> route) {
    super(route);
    key = route.routes.monitors.newKey(route.id(), Route.callersNumber());
  }

  @Override
  public void watch(Watch watch) {
    watcher = watch;
    route().routes.monitors.add(key, this);
    if (route().binding() instanceof Binding binding && binding.enter()) {
      try {
        watchToo(binding.holder);
      } finally {
        binding.leave();
      }
    } else {
      var waiting = new Place();
      waiting.add();
      place = waiting;
      waiting.dispatch();
    }
  }

  @Override
  public void unwatch(Watch watch) {
    takeWatcher();
    letGo();
  }

  @Override
  public @Nullable AnyPid<?> boundPid() {
    return newest instanceof OnHolder watch ? watch.holder : null;
  }

  /** Watches this holder as well as those that it has found before. */
  void watchToo(AnyPid<Object> holder) {
    OnHolder added;
    synchronized (this) {
      if (watcher == null || holder.equals(boundPid())) {
        return;
      }
      added = new OnHolder(holder, newest);
      newest = added;
    }
    holder.watch(added);
    if (watcher == null) {
      holder.unwatch(added);
    }
  }

  /** Fires it, although no holder is known to have died. */
  void fail(Reason reason) {
    // A holder that has only given up the name must not be reported as dead.
    Pid<?> lost = reason == Reason.NO_CONNECTION ? boundPid() : null;
    if (takeWatcher() instanceof Watch told) {
      told.fire(lost != null ? lost : engine().nobody(), reason);
    }
    letGo();
  }

  private void letGo() {
    for (OnHolder watch = newest; watch != null; watch = watch.earlier) {
      watch.holder.unwatch(watch);
    }
    if (place instanceof Place waiting) {
      engine().execute(waiting::giveUp); // The caller may hold the lock of another outbox.
    }
  }

  private synchronized @Nullable Watch takeWatcher() {
    Watch taken = watcher;
    watcher = null;
    route().routes.monitors.remove(key);
    return taken;
  }
}
