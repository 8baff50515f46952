package dev.troupe.state.read;

import static java.util.Objects.requireNonNull;

import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.FeedUpdate;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the rows within one place, shared by all who follow it. The rows of a process
 * on a node that is out of reach are kept, but hidden. Most mirrors have one follower and nothing
 * to hide, and pay for no more.
 */
final class Mirror {
  final MirrorSubject subject;
  final int slot;

  /** The ticket of the request that started it, or 0 if it must be started anew. */
  long ticket;

  /** Null unless it has any. */
  @Nullable Deque<Confirmations.Waiter> waiters;

  private @Nullable Follower first;
  private @Nullable Set<Follower> others;

  /** Null until the snapshot. */
  private @Nullable RowSet visible;

  private @Nullable RowSet hidden;
  private @Nullable RowSet loading;
  private boolean hasHeldEphemeralRows;

  Mirror(MirrorSubject subject, int slot) {
    this.subject = subject;
    this.slot = slot;
  }

  void add(Follower follower) {
    if (first == null) {
      first = follower;
    } else {
      others = others == null ? new LinkedHashSet<>() : others;
      others.add(follower);
    }
    if (visible != null) {
      follower.onSnapshot(visible.all());
    }
  }

  /** Returns whether any follower is left. */
  boolean remove(Follower follower) {
    if (first == follower) {
      first = null;
    } else if (others != null) {
      others.remove(follower);
    }
    return first != null || (others != null && !others.isEmpty());
  }

  void tell(Consumer<Follower> news) {
    if (first != null) {
      news.accept(first);
    }
    if (others != null) {
      others.forEach(news);
    }
  }

  boolean isLoading() {
    return loading != null;
  }

  boolean hasSnapshot() {
    return visible != null;
  }

  /** Its rows are sent anew. Followers see the old ones until all have come. */
  void startLoading() {
    loading = new RowSet(subject);
  }

  void apply(FeedUpdate update, Predicate<Row> isVisible) {
    for (Row row : update.added()) {
      hasHeldEphemeralRows |= Row.isEphemeral(row.writer());
    }
    RowSet loaded = loading;
    if (loaded != null) {
      update.added().forEach(loaded::put);
      update.removed().forEach(row -> removeFrom(loaded, row));
      if (update.phase() == FeedUpdate.Phase.CURRENT) {
        loading = null;
        hidden = null;
        adopt(loaded, isVisible);
      }
      return;
    }
    RowSet shown = requireNonNull(visible);
    var transition = new Transition(shown);
    update.added().forEach(row -> put(transition, row, isVisible));
    for (Row row : update.removed()) {
      removeFrom(hidden, row);
      if (shown.holds(row)) {
        transition.clear(row);
      }
    }
    announce(transition);
  }

  private void adopt(RowSet loaded, Predicate<Row> isVisible) {
    RowSet shown = visible;
    if (shown == null) {
      visible = loaded;
      refilter(new Transition(loaded), loaded, isVisible);
      List<Row> rows = loaded.all();
      tell(follower -> follower.onSnapshot(rows));
    } else {
      var transition = new Transition(shown);
      for (Row row : shown.all()) {
        if (!loaded.holds(row)) {
          transition.clear(row);
        }
      }
      loaded.all().forEach(row -> put(transition, row, isVisible));
      announce(transition);
    }
  }

  /** A node has come into reach or gone out of it. */
  void refilter(Predicate<Row> isVisible) {
    if (hasHeldEphemeralRows && visible != null) {
      var transition = new Transition(visible);
      refilter(transition, visible, isVisible);
      announce(transition);
    }
  }

  private void refilter(Transition transition, RowSet shown, Predicate<Row> isVisible) {
    if (hasHeldEphemeralRows) {
      List<Row> changed = shown.all();
      changed.removeIf(isVisible);
      if (hidden != null) {
        List<Row> returned = hidden.all();
        returned.removeIf(isVisible.negate());
        changed.addAll(returned);
      }
      for (Row row : changed) {
        put(transition, row, isVisible);
      }
    }
  }

  private void put(Transition transition, Row row, Predicate<Row> isVisible) {
    if (!isVisible.test(row)) {
      hidden = hidden == null ? new RowSet(subject) : hidden;
      hidden.put(row);
      transition.clear(row);
      return;
    }
    if (hidden != null) {
      hidden.remove(row.position());
    }
    transition.put(row);
  }

  private static void removeFrom(@Nullable RowSet rows, Row row) {
    if (rows != null && rows.holds(row)) {
      rows.remove(row.position());
    }
  }

  private void announce(Transition transition) {
    if (!transition.isEmpty()) {
      tell(follower -> follower.onChange(transition));
    }
  }
}
