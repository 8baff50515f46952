package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;

import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.crdt.Row;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An element is a segment of its rows' place, so a write touches no other element. */
final class SetHandle<E> extends ElementsHandle<E> implements SharedSet<E> {
  private final Class<E> type;

  SetHandle(ValueLocation location, Class<E> type) {
    super(location);
    this.type = type;
  }

  @Override
  public Write add(E element) {
    return location.add(List.of(locationOf(requireNonNull(element))));
  }

  @Override
  public Write addAll(Collection<? extends E> elements) {
    return location.add(elements.stream().map(this::locationOf).toList());
  }

  @Override
  public Write remove(E element) {
    return locationOf(element).remove(true);
  }

  @Override
  public Write clear() {
    return location.remove(false);
  }

  @Override
  public CompletableFuture<Boolean> contains(E element) {
    return locationOf(element).exists();
  }

  @Override
  public CompletableFuture<Page<E>> page(int limit) {
    return location.page(type, null, limit);
  }

  @Override
  public CompletableFuture<Page<E>> page(E after, int limit) {
    return location.page(type, requireNonNull(after), limit);
  }

  @Override
  boolean mayRespellChildren() {
    return Spellings.mayDiffer(type);
  }

  @Override
  E element(Row row) {
    return location.segment(row.place(), type);
  }

  private ValueLocation locationOf(E element) {
    return location.child(type.cast(element));
  }
}
