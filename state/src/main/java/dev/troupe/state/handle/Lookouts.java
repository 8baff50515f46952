package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.state.WrongTypeException;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.handle.Spellings.Level;
import dev.troupe.state.read.Follower;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.read.Transition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A subscription to one entry follows one place, so it would tell only part of a value that also
 * lies under another {@linkplain Spellings spelling} of its key. A <em>lookout</em> follows the
 * whole collection, once for all such subscriptions of this node, and warns them. Thread-safe.
 */
final class Lookouts {
  /** The subscriber of one entry. It is called on a worker. */
  interface Listener {
    /** The entry has no other spelling so far. This comes once at most. */
    void onClear();

    /** It has one. */
    void onOtherSpelling();

    /** Nobody looks out for it any more. */
    void onFailed(Throwable failure);
  }

  private static final int MAX_WAITING = MailboxLimit.DEFAULT.messages();

  private final Gateway gateway;
  private final Spellings spellings;
  private final Map<Level, Lookout> byLevel = new HashMap<>();

  Lookouts(Gateway gateway, Spellings spellings) {
    this.gateway = gateway;
    this.spellings = spellings;
  }

  /** Looks out for a place within {@code stem}, until the result is run. */
  synchronized Runnable add(Bytes place, MirrorSubject stem, Listener listener) {
    Level level = Level.of(place, stem);
    Lookout lookout = byLevel.get(level) instanceof Lookout open ? open : begin(level);
    lookout.listeners.computeIfAbsent(place, _ -> new LinkedHashSet<>(2)).add(listener);
    if (lookout.hasSnapshot) {
      gateway.processes().execute(lookout.verdict(place, listener));
    }
    return () -> remove(lookout, place, listener);
  }

  private Lookout begin(Level level) {
    var lookout = new Lookout(level);
    gateway.follow(lookout);
    byLevel.put(level, lookout);
    return lookout;
  }

  private synchronized void remove(Lookout lookout, Bytes place, Listener listener) {
    removeFrom(lookout.listeners, place, listener);
    if (lookout.listeners.isEmpty()) {
      lookout.close();
    }
  }

  private static <T> void removeFrom(Map<Bytes, Set<T>> sets, Bytes place, T member) {
    sets.computeIfPresent(place, (_, all) -> all.remove(member) && all.isEmpty() ? null : all);
  }

  /** Its fields are guarded by the lock of all lookouts, under which no application's code runs. */
  private final class Lookout implements Follower {
    private final Level level;
    private final Map<Bytes, Set<Listener>> listeners = new HashMap<>(2);
    private final Map<Bytes, Set<Bytes>> othersByOwn = new HashMap<>(2);
    private final Map<Bytes, List<Bytes>> ownsByOther = new HashMap<>(2);
    private boolean hasSnapshot;

    /** What a worker has yet to decode, in order. It is null unless one is at it. */
    private @Nullable Queue<Runnable> waiting;

    Lookout(Level level) {
      this.level = level;
    }

    @Override
    public MirrorSubject subject() {
      return level.stem();
    }

    @Override
    public void onSnapshot(List<Row> rows) {
      onWorker(() -> takeSnapshot(rows));
    }

    @Override
    public void onChange(Transition transition) {
      var after = new LinkedHashMap<Bytes, List<Row>>(2);
      for (Bytes changed : transition.changedPlaces()) {
        after.computeIfAbsent(level.above(changed), transition::after);
      }
      onWorker(() -> after.forEach(this::take));
    }

    @Override
    public void onWrongType(String held) {
      fail(new WrongTypeException(subject().key(), Places.type(subject().scope()), held));
    }

    @Override
    public void onStopped() {
      // Its listeners are stopped too.
    }

    private void takeSnapshot(List<Row> rows) {
      rows.stream()
          .collect(
              Collectors.groupingBy(
                  row -> level.above(row.place()), LinkedHashMap::new, Collectors.toList()))
          .forEach(this::take);
      var verdicts = new ArrayList<Runnable>();
      synchronized (Lookouts.this) {
        if (!hasSnapshot) {
          listeners.forEach(
              (place, all) -> all.forEach(listener -> verdicts.add(verdict(place, listener))));
        }
        hasSnapshot = true;
      }
      verdicts.forEach(gateway.processes()::execute);
    }

    private Runnable verdict(Bytes place, Listener listener) {
      return othersByOwn.containsKey(place) ? listener::onOtherSpelling : listener::onClear;
    }

    private void take(Bytes stored, List<Row> rows) {
      List<Bytes> owns =
          rows.stream()
              .map(row -> spellings.meant(row, level))
              .distinct()
              .map(meant -> spellings.respell(meant, subject()))
              .filter(own -> !own.equals(stored))
              .toList();
      var warned = new ArrayList<Listener>(0);
      synchronized (Lookouts.this) {
        List<Bytes> former =
            owns.isEmpty() ? ownsByOther.remove(stored) : ownsByOther.put(stored, owns);
        if (former != null) {
          former.forEach(own -> removeFrom(othersByOwn, own, stored));
        }
        for (Bytes own : owns) {
          othersByOwn.computeIfAbsent(own, _ -> new HashSet<>(2)).add(stored);
          warned.addAll(listeners.getOrDefault(own, Set.of()));
        }
      }
      warned.forEach(Listener::onOtherSpelling);
    }

    private void onWorker(Runnable step) {
      synchronized (Lookouts.this) {
        if (waiting == null) {
          waiting = new ArrayDeque<>(List.of(step));
          gateway.processes().execute(this::runWaiting);
        } else if (waiting.size() < MAX_WAITING) {
          waiting.add(step);
        } else {
          fail(
              new IllegalStateException(
                  "The keys of '%s' are decoded too slowly. Look for a slow constructor"
                      .formatted(subject().key())));
        }
      }
    }

    private void runWaiting() {
      for (Runnable step; (step = dequeue()) != null; ) {
        try {
          step.run();
        } catch (Throwable failure) {
          fail(failure);
        }
      }
    }

    private @Nullable Runnable dequeue() {
      synchronized (Lookouts.this) {
        Runnable next = waiting == null ? null : waiting.poll();
        if (next == null) {
          waiting = null;
        }
        return next;
      }
    }

    private void fail(Throwable failure) {
      synchronized (Lookouts.this) {
        List<Listener> all = listeners.values().stream().flatMap(Set::stream).toList();
        listeners.clear();
        close();
        all.forEach(listener -> gateway.processes().execute(() -> listener.onFailed(failure)));
      }
    }

    private void close() {
      byLevel.remove(level, this);
      gateway.unfollow(this);
    }
  }
}
