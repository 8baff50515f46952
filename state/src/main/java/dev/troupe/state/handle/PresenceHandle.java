package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.WorkClass;
import dev.troupe.state.Presence;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.PresenceOwner;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.write.Mutation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Each process has one ephemeral row, which holds its metadata. */
final class PresenceHandle<T> extends SharedHandle<Map<Pid<?>, T>, Presence.Change<T>>
    implements Presence<T> {
  private final Class<T> type;

  PresenceHandle(ValueLocation location, Class<T> type) {
    super(location);
    this.type = type;
  }

  @Override
  public Write track(Pid<?> local, T metadata) {
    Bytes encoded = location.encode(type.cast(metadata));
    return location.write(
        new Mutation.Track(
            location.key(), location.place(), location.requireLocal(local), encoded));
  }

  @Override
  public Write untrack(Pid<?> local) {
    return location.write(
        new Mutation.Untrack(location.key(), location.place(), location.requireLocal(local)));
  }

  @Override
  Map<Pid<?>, T> value(List<Row> rows) {
    var entries = new HashMap<Pid<?>, T>();
    Row.latest(rows)
        .forEach(
            row ->
                entries.put(
                    location.owner(row),
                    location.codec().decodeStored(PresenceOwner.metadata(row), type)));
    return Map.copyOf(entries);
  }

  @Override
  Set<?> contents(List<Row> rows) {
    return Row.latest(rows).stream()
        .map(row -> Bytes.copyOf(PresenceOwner.metadata(row)))
        .collect(Collectors.toSet());
  }

  /** A fault changes the presence of all of a node's processes at once. */
  @Override
  WorkClass classOfChanges() {
    return WorkClass.RECOVERY;
  }

  @Override
  Change<T> snapshot(List<Row> rows) {
    return new Change<>(true, value(rows), Map.of());
  }

  @Override
  Optional<Change<T>> change(List<Difference> differences) {
    var joined = new HashMap<Pid<?>, T>();
    var left = new HashMap<Pid<?>, T>();
    for (Difference difference : differences) {
      Map<Pid<?>, T> before = value(difference.before());
      Map<Pid<?>, T> after = value(difference.after());
      if (!before.equals(after) || !hasSameContents(difference)) {
        left.putAll(before);
        joined.putAll(after);
      }
    }
    return joined.isEmpty() && left.isEmpty()
        ? Optional.empty()
        : Optional.of(new Change<>(false, Map.copyOf(joined), Map.copyOf(left)));
  }
}
