package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;

import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.fact.Row;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An element is a segment of its rows' place, so a write touches no other element. */
final class SetHandle<E> extends ElementsHandle<E> implements SharedSet<E> {
  private final Class<E> type;

  SetHandle(Site site, Class<E> type) {
    super(site);
    this.type = type;
  }

  @Override
  public Write add(E element) {
    return addAll(List.of(element));
  }

  @Override
  public Write addAll(Collection<? extends E> elements) {
    return site.add(elements.stream().map(element -> siteOf(element).place()).toList());
  }

  @Override
  public Write remove(E element) {
    return siteOf(element).remove(true);
  }

  @Override
  public Write clear() {
    return site.remove(false);
  }

  @Override
  public CompletableFuture<Boolean> contains(E element) {
    return siteOf(element).exists();
  }

  @Override
  public CompletableFuture<Page<E>> page(int limit) {
    return site.page(type, null, limit);
  }

  @Override
  public CompletableFuture<Page<E>> page(E after, int limit) {
    return site.page(type, requireNonNull(after), limit);
  }

  @Override
  E element(Row row) {
    return site.segment(row.place(), type);
  }

  private Site siteOf(E element) {
    return site.child(type.cast(element));
  }
}
