package dev.troupe.cluster.remote;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.spi.Watch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The other node's processes that are watched from here.
 *
 * <p>Invariant: for each entry the other node has, or is about to get, one watch, or its {@link
 * SessionControl.Down} is under way. An entry lingers for a while after its last watch, since every
 * call watches its target, and would otherwise cost two more frames and one more packet.
 *
 * <p>Entries come and go under the peer's lock. Each has a lock of its own for its watches, which
 * is all that {@link #join}, {@link #leave} and {@link #lingerIfUnused} need, so calls to different
 * processes do not meet. That lock has no queue in which the network's thread could stand behind a
 * crowd.
 *
 * <p>The entries are also listed by age, and a lost stream's signals are made in that order. It is
 * the order in which they and their watchers lie in memory. In the map's order nearly every step
 * would miss the processor's cache, and a crowd's signals would be late.
 */
final class WatchedTable {
  private static final long LINGER_NANOS = 1_000_000_000;

  private static final class Entry {
    final Pid<?> pid;
    final BriefLock lock = new BriefLock();
    @Nullable Watch first;
    boolean lingering;
    boolean closed;

    /** Its neighbours by age, which are guarded by the peer's lock. */
    @Nullable Entry older;

    @Nullable Entry newer;

    Entry(Pid<?> pid) {
      this.pid = pid;
    }

    boolean add(Watch watch) {
      lock.lock();
      try {
        if (!closed) {
          first = watch.addTo(first);
        }
        return !closed;
      } finally {
        lock.unlock();
      }
    }

    /** Returns whether it must begin to linger. */
    boolean remove(Watch watch) {
      lock.lock();
      try {
        if (!closed) {
          first = watch.removeFrom(first);
        }
        return !closed && first == null && !lingering;
      } finally {
        lock.unlock();
      }
    }

    /** Takes the next watch out. When none is left, it is closed. */
    @Nullable Watch take() {
      lock.lock();
      try {
        Watch watch = first;
        closed = watch == null;
        first = watch == null ? null : watch.removeFrom(watch);
        return watch;
      } finally {
        lock.unlock();
      }
    }

    @Nullable Runnable takeSignal(Reason reason) {
      return take() instanceof Watch watch ? () -> watch.fire(pid, reason) : null;
    }

    Runnable takeSignal(Watch watch, Reason reason) {
      first = watch.removeFrom(first);
      return () -> watch.fire(pid, reason);
    }

    boolean beginLingering() {
      lock.lock();
      try {
        boolean begins = first == null && !lingering;
        lingering |= begins;
        return begins;
      } finally {
        lock.unlock();
      }
    }

    /** Returns whether it has now closed, for want of watches. */
    boolean endLingering() {
      lock.lock();
      try {
        boolean closes = first == null && !closed;
        lingering = false;
        closed |= closes;
        return closes;
      } finally {
        lock.unlock();
      }
    }
  }

  private final Consumer<SessionControl> out;
  private final SessionTimer later;
  private final Map<Pid<?>, Entry> entries = new ConcurrentHashMap<>();
  private final Queue<Entry> lingering = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isDropDue = new AtomicBoolean();
  private @Nullable Entry oldest;
  private @Nullable Entry newest;

  WatchedTable(Consumer<SessionControl> out, SessionTimer later) {
    this.out = out;
    this.later = later;
  }

  /** Adds a watch if the target is watched already. Otherwise use {@link #add}. */
  boolean join(Pid<?> target, Watch watch) {
    Entry entry = entries.get(target);
    return entry != null && entry.add(watch);
  }

  /** Removes a watch. If this returns true, call {@link #lingerIfUnused}. */
  boolean leave(Pid<?> target, Watch watch) {
    Entry entry = entries.get(target);
    return entry != null && entry.remove(watch);
  }

  void add(Pid<?> target, Watch watch) {
    if (!join(target, watch)) {
      var entry = new Entry(target);
      entry.add(watch);
      // First the frame: whoever joins will send next, and the target must be watched by then.
      out.accept(new SessionControl.Watch(target.number()));
      entries.put(target, entry);
      enlist(entry);
    }
  }

  void lingerIfUnused(Pid<?> target) {
    Entry entry = entries.get(target);
    if (entry != null && entry.beginLingering()) {
      lingering.add(entry);
      if (!isDropDue.getAndSet(true)) {
        later.run(LINGER_NANOS, this::dropUnused);
      }
    }
  }

  /** Returns the signals, to be run outside the lock. */
  List<Runnable> onDown(Pid<?> target, Reason reason) {
    List<Runnable> signals = new ArrayList<>();
    Entry entry = entries.remove(target);
    if (entry != null) {
      delist(entry);
    }
    while (entry != null && entry.take() instanceof Watch watch) {
      signals.add(() -> watch.fire(entry.pid, reason));
    }
    return signals;
  }

  /** The {@linkplain Watch#owner owners} of the watches on a process. */
  LongStream ownersWatching(Pid<?> target) {
    List<Watch> watches = new ArrayList<>();
    if (entries.get(target) instanceof Entry entry) {
      entry.lock.run(() -> watches.addAll(Watch.listOf(entry.first)));
    }
    return watches.stream().mapToLong(Watch::owner);
  }

  /** The signals for a message lost between two processes. An unknown sender, 0, may be anyone. */
  List<Runnable> onLoss(long local, Pid<?> target) {
    List<Runnable> signals = new ArrayList<>();
    Entry entry = entries.get(target);
    if (entry != null) {
      entry.lock.run(
          () -> {
            for (Watch watch : Watch.listOf(entry.first)) {
              if (local == 0 || watch.mayBeFor(local)) {
                signals.add(entry.takeSignal(watch, Reason.NO_CONNECTION));
              }
            }
          });
      lingerIfUnused(target);
    }
    return signals;
  }

  /** The signals of a detached session, made one by one as they are asked for. */
  Iterator<Runnable> fireAll() {
    return new Iterator<>() {
      private @Nullable Entry entry = oldest;
      private @Nullable Runnable signal;

      @Override
      public boolean hasNext() {
        while (signal == null && entry != null) {
          signal = entry.takeSignal(Reason.NO_CONNECTION);
          if (signal == null) {
            entry = entry.newer;
          }
        }
        return signal != null;
      }

      @Override
      public Runnable next() {
        Runnable taken = hasNext() ? signal : null;
        if (taken == null) {
          throw new NoSuchElementException();
        }
        signal = null;
        return taken;
      }
    };
  }

  private void enlist(Entry entry) {
    entry.older = newest;
    if (newest == null) {
      oldest = entry;
    } else {
      newest.newer = entry;
    }
    newest = entry;
  }

  private void delist(Entry entry) {
    if (entry.older == null) {
      oldest = entry.newer;
    } else {
      entry.older.newer = entry.newer;
    }
    if (entry.newer == null) {
      newest = entry.older;
    } else {
      entry.newer.older = entry.older;
    }
    entry.older = null;
    entry.newer = null;
  }

  private void dropUnused() {
    isDropDue.set(false);
    for (int left = lingering.size(); left > 0; left--) {
      Entry entry = lingering.remove();
      if (entry.endLingering()) {
        if (entries.remove(entry.pid, entry)) {
          delist(entry);
        }
        out.accept(new SessionControl.Unwatch(entry.pid.number()));
      }
    }
  }
}
