package dev.troupe.cluster.codec;

import dev.troupe.cluster.codec.ValueTree.Fields;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a stored value's maps whose keys the new value lacks. All trees here are as this
 * version reads them.
 *
 * <p>Invariant: a record's unknown fields are given up only if it cannot have been put elsewhere.
 * So apart from the removals, the new value has no more records of its type than the stored one,
 * and no more that are equal to it.
 */
final class RemovedEntries {
  private record Loss(Fields record, String where) {}

  private final List<ValueTree> entries = new ArrayList<>();
  private final List<Loss> losses = new ArrayList<>();

  /** {@code withUnknownFields} are the records in the entry that have any. */
  void add(ValueTree entry, List<Fields> withUnknownFields, String where) {
    entries.add(entry);
    withUnknownFields.forEach(record -> losses.add(new Loss(record, where)));
  }

  /** Whether no unknown field goes with them. */
  boolean isEmpty() {
    return losses.isEmpty();
  }

  /** Names a map whose entry may have been moved and not removed, if there is one. */
  @Nullable String placeOfADoubt(ValueTree stored, ValueTree written) {
    var added = new Census();
    added.count(written, 1);
    added.count(stored, -1);
    entries.forEach(entry -> added.count(entry, 1));
    return losses.stream()
        .filter(loss -> added.hasOneLike(loss.record()))
        .map(Loss::where)
        .findFirst()
        .orElse(null);
  }

  private static final class Census {
    private final Map<Integer, Integer> byType = new HashMap<>();
    private final Map<Bytes, Integer> byValue = new HashMap<>();

    void count(ValueTree value, int each) {
      if (value instanceof Fields record) {
        byType.merge(record.type(), each, Integer::sum);
        byValue.merge(record.encode(), each, Integer::sum);
      }
      value.parts().forEach(part -> count(part, each));
    }

    boolean hasOneLike(Fields record) {
      return byType.getOrDefault(record.type(), 0) > 0
          || byValue.getOrDefault(record.encode(), 0) > 0;
    }
  }
}
