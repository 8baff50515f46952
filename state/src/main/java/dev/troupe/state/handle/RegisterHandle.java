package dev.troupe.state.handle;

import dev.troupe.state.SharedRegister;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import dev.troupe.state.write.Mutation;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Each row holds one value. */
final class RegisterHandle<T> extends WholeHandle<Set<T>> implements SharedRegister<T> {
  private final Class<T> type;

  RegisterHandle(Location location, Class<T> type) {
    super(location);
    this.type = type;
  }

  @Override
  public Write set(T value) {
    return location.write(
        new Mutation.Replace(location.key(), location.place(), location.encode(type.cast(value))));
  }

  @Override
  public Write clear() {
    return location.remove(true);
  }

  @Override
  Set<T> value(List<Row> rows) {
    return Row.latest(rows).stream()
        .map(row -> location.codec().decode(row.value().toArray(), type))
        .collect(Collectors.toUnmodifiableSet());
  }
}
