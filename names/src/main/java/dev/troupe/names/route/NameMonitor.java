package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.Watch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One monitor of a name. It fires once: when the holder that it has found dies, when it finds none,
 * or when a send by the name is dropped (see {@link NameMonitors}).
 *
 * <p>While it waits in a lobby, it keeps a {@link Place} among its maker's sends. Otherwise a later
 * one could end the holder by its pid, and the monitor would find only the successor. It keeps none
 * if its maker waits for too many names already.
 */
final class NameMonitor<M> extends SingleUse<M> implements Parcel {
  /** This keeps a monitor within its promise of 5 s. */
  static final long PATIENCE = Duration.ofSeconds(4).toNanos();

  private final NameMonitors.Key key;
  private final long deadline;
  private volatile @Nullable AnyPid<Object> holder;

  /** Completes once it watches a holder, or has fired or been cancelled. */
  private final CompletableFuture<?> settled = new CompletableFuture<>();

  /** Null before the monitor is made, and once it has fired or been cancelled. */
  private volatile @Nullable Watch watcher;

  private final Watch onHolder =
      new Watch() {
        @Override
        public void fire(Pid<?> pid, Reason reason) {
          if (takeWatcher() instanceof Watch told) {
            told.fire(pid, reason);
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
      };

  NameMonitor(Route<M> route) {
    super(route);
    key = route.routes.monitors.newKey(route.id(), Author.currentNumber());
    deadline = engine().nanoTime() + PATIENCE;
  }

  @Override
  public void watch(Watch watch) {
    watcher = watch;
    route().routes.monitors.add(key, this);
    route().dispatch(this);
    if (!settled.isDone()) {
      keepPlace(new Place(route().name(), settled, true));
    }
  }

  private void keepPlace(Place place) {
    if (callersSequencer() instanceof Sender sender) {
      synchronized (sender) {
        if (sender.sequencer() != null) {
          if (sender.order.hasRoomForMonitorOf(place.receiver())) {
            sender.step(() -> sender.holdPlace(place));
          }
          return;
        }
      }
    }
    Sender.beginBehind(route().routes.router, List.of(place));
  }

  @Override
  public void unwatch(Watch watch) {
    takeWatcher();
    leaveHolder();
  }

  @Override
  public @Nullable AnyPid<?> boundPid() {
    return holder;
  }

  @Override
  public boolean isWanted() {
    return watcher != null;
  }

  @Override
  public long deadline() {
    return deadline;
  }

  @Override
  public void hand(Binding binding) {
    holder = binding.holder;
    binding.holder.watch(onHolder);
    if (watcher == null) {
      leaveHolder();
    }
    settled.complete(null);
  }

  @Override
  public void fail(Reason reason) {
    // A holder that has only given up the name must not be reported as dead.
    Pid<?> lost = reason == Reason.NO_CONNECTION ? holder : null;
    onHolder.fire(lost != null ? lost : engine().nobody(), reason);
    leaveHolder();
  }

  private void leaveHolder() {
    if (holder instanceof AnyPid<Object> watched) {
      watched.unwatch(onHolder);
    } else {
      // The caller may hold the lock of another sender.
      engine().execute(() -> settled.complete(null));
    }
  }

  private synchronized @Nullable Watch takeWatcher() {
    Watch taken = watcher;
    watcher = null;
    route().routes.monitors.remove(key);
    return taken;
  }
}
