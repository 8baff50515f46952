package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one name's saves are linearizable. Every value is new, and knows the one that its
 * writer has replaced. A value is <em>confirmed</em> once it has been acknowledged or loaded.
 *
 * <ul>
 *   <li>The confirmed values lie on one line of descent.
 *   <li>A reader gets at least what was confirmed before it began.
 *   <li>Once a holder has opened, no earlier one gets a new commit acknowledged, and no commit of
 *       an earlier one that it did not load ever appears.
 * </ul>
 */
final class Lineage {
  /** The value of a name that has saved none. */
  static final long NOTHING = 0;

  /** One holder's opening, in true time. */
  record Tenure(String holder, long began, long opened, long loaded) {}

  private record Value(long id, @Nullable Value parent, int depth, @Nullable Tenure writer) {
    Value ancestorAt(int wanted) {
      Value value = this;
      while (value.depth > wanted) {
        value = Objects.requireNonNull(value.parent);
      }
      return value;
    }

    boolean descendsFrom(Value other) {
      return ancestorAt(other.depth) == other;
    }

    @Override
    public String toString() {
      return id + (parent == null ? "" : " (after " + parent.id + ", by " + writer + ")");
    }
  }

  private final Simulation simulation;
  private final String name;
  private final Map<Long, Value> values = new HashMap<>();
  private final Set<Long> empty = new HashSet<>();
  private final Map<Long, Long> emptiedBy = new HashMap<>();
  private final List<Tenure> tenures = new ArrayList<>();

  /** The newest confirmed value, by the time from which it was that. */
  private final TreeMap<Long, Value> newest = new TreeMap<>();

  Lineage(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
    values.put(NOTHING, new Value(NOTHING, null, 0, null));
    newest.put(-1L, value(NOTHING));
  }

  void onProposed(Tenure writer, long replaced, long id) {
    Value parent = value(replaced);
    values.put(id, new Value(id, parent, parent.depth + 1, writer));
  }

  void onAcknowledged(Tenure writer, long id, long proposedAt) {
    for (Tenure other : tenures) {
      check(
          other.began <= writer.opened || other.opened >= proposedAt,
          "%s: %s was acknowledged, although %s had opened before it was proposed",
          name,
          value(id),
          other);
    }
    confirm(value(id));
  }

  Tenure onOpened(String holder, long began, long loaded) {
    onRead(began, loaded);
    var tenure = new Tenure(holder, began, simulation.now(), loaded);
    Value found = value(loaded);
    for (Tenure other : tenures.subList(Math.max(0, tenures.size() - 8), tenures.size())) {
      Value base = value(other.loaded);
      if (other.opened < began && found.depth > base.depth) {
        Value next = found.ancestorAt(base.depth + 1);
        check(
            Objects.requireNonNull(next.writer).opened >= other.began,
            "%s: %s has loaded %s, which %s had not loaded",
            name,
            tenure,
            next,
            other);
      }
    }
    tenures.add(tenure);
    return tenure;
  }

  void onRead(long began, long id) {
    Value owed = newest.lowerEntry(began).getValue();
    check(
        value(id).descendsFrom(owed), "%s: %s was read, and so %s is lost", name, value(id), owed);
    confirm(value(id));
  }

  /** The value is stored as an empty state. */
  void onProposedAsEmpty(Tenure writer, long replaced, long id) {
    onProposed(writer, replaced, id);
    empty.add(id);
    emptiedBy.put(replaced, id);
  }

  /** A node that does not hold the name was told that its state is empty. */
  void onPeekedEmpty(long began) {
    Value owed = newest.lowerEntry(began).getValue();
    check(
        empty.stream().anyMatch(id -> value(id).descendsFrom(owed)) || owed.id == NOTHING,
        "%s: a peek found no notes, although nothing has cleared %s",
        name,
        owed);
  }

  /** The value that an empty state stands for now. If none fits, then that is a loss. */
  long ofEmptyState() {
    long last = newest.lastEntry().getValue().id;
    return empty.contains(last) ? last : emptiedBy.getOrDefault(last, NOTHING);
  }

  /** Whether {@code id} is a value of this name that came of {@code ancestor}, or is that. */
  boolean descends(long id, long ancestor) {
    return values.get(id) instanceof Value value && value.descendsFrom(value(ancestor));
  }

  private void confirm(Value value) {
    Value last = newest.lastEntry().getValue();
    if (value.descendsFrom(last)) {
      newest.put(simulation.now(), value);
    } else {
      check(last.descendsFrom(value), "%s: both %s and %s are confirmed", name, value, last);
    }
  }

  private Value value(long id) {
    return Objects.requireNonNull(values.get(id), () -> name + " never had the value " + id);
  }
}
