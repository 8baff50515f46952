package dev.troupe.state.simulation;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The reference for every type: a bag of tagged entries, each at a path. A removal takes the
 * entries that it can see, and merging is what neither side has removed.
 */
record Model(Leaf leaf, int depth, Set<Entry> entries) {
  enum Leaf {
    SET,
    COUNTER,
    REGISTER,
    FLAG
  }

  /** {@code tag} makes it unique. */
  record Entry(List<Integer> path, int number, int tag) {}

  Model copy() {
    return new Model(leaf, depth, new HashSet<>(entries));
  }

  /** Each increment is an entry of its own, so a reset undoes just those that it can see. */
  void write(List<Integer> path, int number, int tag) {
    if (leaf == Leaf.REGISTER) {
      clear(path);
    }
    entries.add(new Entry(path, number, tag));
  }

  void removeElement(List<Integer> path, int number) {
    entries.removeIf(entry -> entry.path.equals(path) && entry.number == number);
  }

  void clear(List<Integer> prefix) {
    entries.removeIf(entry -> entry.path.subList(0, prefix.size()).equals(prefix));
  }

  /** Merges two models that went their own ways from this one. */
  Model merge(Model one, Model other) {
    var merged = new HashSet<>(one.entries);
    merged.addAll(other.entries);
    merged.removeIf(
        e -> entries.contains(e) && !(one.entries.contains(e) && other.entries.contains(e)));
    return new Model(leaf, depth, merged);
  }

  Object value() {
    return value(List.copyOf(entries), 0);
  }

  private Object value(List<Entry> within, int level) {
    if (level < depth) {
      var map = new HashMap<Integer, Object>();
      within.stream()
          .collect(Collectors.groupingBy(entry -> entry.path.get(level)))
          .forEach((key, own) -> map.put(key, value(own, level + 1)));
      return map;
    }
    return switch (leaf) {
      case SET, REGISTER -> within.stream().map(Entry::number).collect(Collectors.toSet());
      case COUNTER -> (Object) within.stream().mapToLong(Entry::number).sum();
      case FLAG -> (Object) !within.isEmpty();
    };
  }
}
