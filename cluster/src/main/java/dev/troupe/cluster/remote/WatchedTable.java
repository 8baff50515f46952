package dev.troupe.cluster.remote;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Watch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The other node's processes that are watched from here. Guarded by the peer's lock.
 *
 * <p>Invariant: for each entry the other node has, or is about to get, one watch, or its {@link
 * Control.Down} is under way. An entry lingers for a while after its last watch, since every call
 * watches its target, and would otherwise cost two more frames and one more packet.
 */
final class WatchedTable {
  private static final long LINGER_NANOS = 1_000_000_000;

  private static final class Entry {
    final Pid<?> pid;
    @Nullable Watch first;
    boolean lingering;

    Entry(Pid<?> pid) {
      this.pid = pid;
    }

    Runnable takeSignal(Watch watch, Reason reason) {
      first = watch.removeFrom(first);
      return () -> watch.fire(pid, reason);
    }
  }

  private final Consumer<Control> out;
  private final Later later;
  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private List<Entry> lingering = new ArrayList<>();

  WatchedTable(Consumer<Control> out, Later later) {
    this.out = out;
    this.later = later;
  }

  void add(Pid<?> target, Watch watch) {
    Entry entry = entries.get(target.number());
    if (entry == null) {
      entry = new Entry(target);
      entries.put(target.number(), entry);
      out.accept(new Control.Watch(target.number()));
    }
    entry.first = watch.addTo(entry.first);
  }

  void remove(long target, Watch watch) {
    Entry entry = entries.get(target);
    if (entry != null) {
      entry.first = watch.removeFrom(entry.first);
      lingerIfUnused(entry);
    }
  }

  /** Returns the signals, to be run outside the lock. */
  List<Runnable> onDown(long target, Reason reason) {
    List<Runnable> signals = new ArrayList<>();
    Entry entry = entries.remove(target);
    while (entry != null && entry.first != null) {
      signals.add(entry.takeSignal(entry.first, reason));
    }
    return signals;
  }

  /** The signals for a message lost between two processes. An unknown sender, 0, may be anyone. */
  List<Runnable> onLoss(long local, long target) {
    List<Runnable> signals = new ArrayList<>();
    Entry entry = entries.get(target);
    if (entry != null) {
      for (Watch watch : Watch.listOf(entry.first)) {
        if (local == 0 || watch.mayBeFor(local)) {
          signals.add(entry.takeSignal(watch, Reason.NO_CONNECTION));
        }
      }
      lingerIfUnused(entry);
    }
    return signals;
  }

  /** The signals of a detached session, made one by one as they are asked for. */
  Iterator<Runnable> fireAll() {
    Iterator<Entry> rest = entries.values().iterator();
    return new Iterator<>() {
      private @Nullable Entry entry;

      @Override
      public boolean hasNext() {
        while ((entry == null || entry.first == null) && rest.hasNext()) {
          entry = rest.next();
        }
        return entry != null && entry.first != null;
      }

      @Override
      public Runnable next() {
        if (!hasNext() || entry == null || entry.first == null) {
          throw new NoSuchElementException();
        }
        return entry.takeSignal(entry.first, Reason.NO_CONNECTION);
      }
    };
  }

  private void lingerIfUnused(Entry entry) {
    if (entry.first == null && !entry.lingering) {
      if (lingering.isEmpty()) {
        later.run(LINGER_NANOS, this::dropUnused);
      }
      entry.lingering = true;
      lingering.add(entry);
    }
  }

  private void dropUnused() {
    for (Entry entry : lingering) {
      entry.lingering = false;
      if (entry.first == null && entries.remove(entry.pid.number(), entry)) {
        out.accept(new Control.Unwatch(entry.pid.number()));
      }
    }
    lingering = new ArrayList<>();
  }
}
