package dev.troupe.state.handle;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.Bytes;
import dev.troupe.process.message.Scalar;
import dev.troupe.process.message.Shape;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Lineage;
import dev.troupe.state.crdt.Omissions;
import dev.troupe.state.crdt.Row;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Each row holds one value, unless a later one of its entity has {@linkplain Lineage spared} it.
 */
final class RegisterHandle<T> extends WholeHandle<Set<T>> implements SharedRegister<T> {
  private final Class<T> type;

  RegisterHandle(ValueLocation location, Class<T> type) {
    super(location);
    this.type = type;
  }

  @Override
  public Write set(T value) {
    // A string or a number has no parts, so there is no need to fetch the old value.
    return replace(value, Shape.of(type) instanceof Scalar ? null : location.codec(), false);
  }

  @Override
  public Write overwrite(T value) {
    return replace(value, null, true);
  }

  private Write replace(T value, @Nullable Codec codec, boolean mayErase) {
    Bytes encoded = location.encode(type.cast(value));
    return location.replace(encoded, codec, mayErase);
  }

  @Override
  public Write clear() {
    return location.remove(true);
  }

  @Override
  Set<?> contents(List<Row> rows) {
    return Row.latest(rows).stream()
        .map(row -> List.of(Omissions.leafOf(row.place()), row.value()))
        .collect(Collectors.toSet());
  }

  @Override
  Set<T> value(List<Row> rows) {
    return Lineage.values(rows).stream()
        .map(value -> location.decode(value.toArray(), type))
        .collect(Collectors.toUnmodifiableSet());
  }
}
