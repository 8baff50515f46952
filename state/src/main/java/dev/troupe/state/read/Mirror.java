package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.fact.Row;
import dev.troupe.state.message.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the rows within one place, shared by all who follow it. The rows of a process
 * on a node that is out of reach are kept, but hidden.
 */
final class Mirror {
  /** What is mirrored, and the only node to take it from, if any. */
  record Subject(String key, Bytes scope, @Nullable String replica) {}

  final Subject subject;
  final List<Follower> followers = new ArrayList<>(1);
  @Nullable NodeId source;
  long feed;
  int attempts;

  private final NavigableMap<Bytes, Row> visible = new TreeMap<>();
  private final Map<Bytes, Row> hidden = new TreeMap<>();
  private @Nullable Map<Bytes, Row> loading;
  private boolean hasSnapshot;

  Mirror(Subject subject) {
    this.subject = subject;
  }

  void add(Follower follower) {
    followers.add(follower);
    if (hasSnapshot) {
      follower.onSnapshot(List.copyOf(visible.values()));
    }
  }

  /** A new feed begins. Followers see the old rows until it has caught up. */
  void startLoading() {
    loading = new TreeMap<>();
  }

  void apply(Update update, Predicate<Row> isVisible) {
    var transition = new Transition(visible);
    Map<Bytes, Row> loaded = loading;
    if (loaded == null) {
      update.added().forEach(row -> put(transition, row, isVisible));
      update.removed().forEach(row -> remove(transition, row));
    } else {
      update.added().forEach(row -> loaded.put(row.position(), row));
      update.removed().forEach(row -> removeFrom(loaded, row));
      if (update.phase() != Update.Phase.CURRENT) {
        return;
      }
      loading = null;
      hidden.clear();
      visible.keySet().stream()
          .filter(position -> !loaded.containsKey(position))
          .toList()
          .forEach(position -> transition.set(position, null));
      loaded.values().forEach(row -> put(transition, row, isVisible));
    }
    announce(transition);
  }

  /** A node has come into reach or gone out of it. */
  void refilter(Predicate<Row> isVisible) {
    if (hasSnapshot && (!hidden.isEmpty() || holdsEphemeralRows())) {
      var transition = new Transition(visible);
      Stream.concat(
              visible.values().stream().filter(isVisible.negate()),
              hidden.values().stream().filter(isVisible))
          .toList()
          .forEach(row -> put(transition, row, isVisible));
      announce(transition);
    }
  }

  /** The rows of one type are either all ephemeral or none are. */
  private boolean holdsEphemeralRows() {
    return !visible.isEmpty() && Row.isEphemeral(visible.firstEntry().getValue().writer());
  }

  private void put(Transition transition, Row row, Predicate<Row> isVisible) {
    Bytes position = row.position();
    if (isVisible.test(row)) {
      hidden.remove(position);
      transition.set(position, row);
    } else {
      hidden.put(position, row);
      transition.set(position, null);
    }
  }

  private void remove(Transition transition, Row row) {
    removeFrom(hidden, row);
    if (isSameDot(visible.get(row.position()), row)) {
      transition.set(row.position(), null);
    }
  }

  private static void removeFrom(Map<Bytes, Row> rows, Row row) {
    if (isSameDot(rows.get(row.position()), row)) {
      rows.remove(row.position());
    }
  }

  private static boolean isSameDot(@Nullable Row held, Row row) {
    return held != null && held.counter() == row.counter();
  }

  private void announce(Transition transition) {
    if (!hasSnapshot) {
      hasSnapshot = true;
      List<Row> rows = List.copyOf(visible.values());
      followers.forEach(follower -> follower.onSnapshot(rows));
    } else if (!transition.isEmpty()) {
      followers.forEach(follower -> follower.onChange(transition));
    }
  }
}
