package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Entry;
import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.cluster.codec.ValueTree.Items;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a stored value that only another version knows, while an operator mends that value.
 * Their plain form does not tell their types, so each is taken back as the stored one that it
 * shows.
 */
final class ForeignFields {
  private record Slot(int type, int tag) {}

  private final Map<Integer, List<ValueTree>> byTag = new HashMap<>();

  /** How many records of each type there are, and how many of them hold something in a tag. */
  private final Map<Integer, Integer> records = new HashMap<>();

  private final Map<Slot, Integer> filled = new HashMap<>();

  /** Those of no value. */
  ForeignFields() {}

  ForeignFields(ValueTree stored, Registry registry) {
    gather(stored, registry);
  }

  /** The stored field that {@code show} gives as {@code plain}, if there is one. */
  Optional<ValueTree> take(
      int tag, @Nullable Object plain, Function<ValueTree, @Nullable Object> show) {
    List<?> wanted = comparable(plain);
    return byTag.getOrDefault(tag, List.of()).stream()
        .filter(field -> comparable(show.apply(field)).equals(wanted))
        .findAny();
  }

  /** The tags that another value has less often, unless as many whole records have gone. */
  Set<Integer> missingFrom(ForeignFields other) {
    var missing = new TreeSet<Integer>();
    filled.forEach(
        (slot, count) -> {
          int gone =
              records.getOrDefault(slot.type(), 0) - other.records.getOrDefault(slot.type(), 0);
          if (count - other.filled.getOrDefault(slot, 0) > Math.max(0, gone)) {
            missing.add(slot.tag());
          }
        });
    return missing;
  }

  private void gather(ValueTree value, Registry registry) {
    switch (value) {
      case Fields(int type, var fields) -> {
        records.merge(type, 1, Integer::sum);
        RecordFormat format = registry.find(type) instanceof RecordFormat known ? known : null;
        fields
            .headMap(ValueClassMarks.FIRST_TAG)
            .forEach(
                (tag, field) -> {
                  byTag.computeIfAbsent(tag, _ -> new ArrayList<>()).add(field);
                  if (format == null || format.has(tag)) {
                    gather(field, registry);
                  } else if (!format.hasRemoved(tag) && !(field instanceof ValueTree.Default)) {
                    filled.merge(new Slot(type, tag), 1, Integer::sum);
                  }
                });
      }
      case Items(_, var items) -> items.forEach(item -> gather(item, registry));
      case Entry(ValueTree key, ValueTree held) -> {
        gather(key, registry);
        gather(held, registry);
      }
      default -> {}
    }
  }

  /** A way through JSON changes the classes of numbers, and perhaps the order of keys. */
  private static List<?> comparable(@Nullable Object plain) {
    return switch (plain) {
      case null -> List.of();
      case Number number -> List.of(new BigDecimal(number.toString()).stripTrailingZeros());
      case List<?> items -> List.of(items.stream().map(ForeignFields::comparable).toList());
      case Map<?, ?> fields -> {
        var byKey = new HashMap<Object, List<?>>();
        fields.forEach((key, value) -> byKey.put(key, comparable(value)));
        yield List.of(byKey);
      }
      default -> List.of(plain);
    };
  }
}
