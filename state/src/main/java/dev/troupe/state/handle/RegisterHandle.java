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

  RegisterHandle(Site site, Class<T> type) {
    super(site);
    this.type = type;
  }

  @Override
  public Write set(T value) {
    return site.write(
        new Mutation.Replace(site.key(), site.place(), site.encode(type.cast(value))));
  }

  @Override
  public Write clear() {
    return site.remove(true);
  }

  @Override
  Set<T> value(List<Row> rows) {
    return rows.stream()
        .map(row -> site.codec().decode(row.value().toArray(), type))
        .collect(Collectors.toUnmodifiableSet());
  }
}
