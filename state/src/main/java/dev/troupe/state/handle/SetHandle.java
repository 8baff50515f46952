package dev.troupe.state.handle;

import static java.util.Objects.requireNonNull;

import dev.troupe.process.NodeId;
import dev.troupe.state.Agreed;
import dev.troupe.state.Page;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.author.ObservedSet;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.read.Scan;
import dev.troupe.state.store.Slice;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** An element is a segment of its rows' place, so a write touches no other element. */
final class SetHandle<E> extends ElementsHandle<E> implements SharedSet<E>, ObservedSet {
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
  public CompletableFuture<Boolean> stillContains(Object element) {
    Scan scan = Scan.all(location.key(), locationOf(type.cast(element)).readable());
    Gateway gateway = location.gateway();
    return gateway
        .observe(scan, new Dots())
        .thenApply(seen -> Dots.of(seen.slice().rows()))
        .thenCompose(
            adds ->
                gateway
                    .observe(scan, adds)
                    .thenApply(seen -> !Dots.decode(seen.removed()).containsAll(adds)));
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
  public CompletableFuture<Excerpt<E>> excerpt(int limit) {
    Scan scan = location.counting(limit);
    return hasOnePlaceForEach()
        ? location.gateway().read(scan, location.replica(), slice -> excerptOf(slice, limit))
        : SharedSet.super.excerpt(limit);
  }

  @Override
  public CompletableFuture<Agreed<Excerpt<E>>> agreedExcerpt(int limit, Set<NodeId> without) {
    Scan scan = location.counting(limit);
    return hasOnePlaceForEach()
        ? new AgreedRead<>(
                location.gateway(), scan, slice -> excerptOf(slice, limit), Set.copyOf(without))
            .start()
        : SharedSet.super.agreedExcerpt(limit, without);
  }

  private boolean hasOnePlaceForEach() {
    return location.stem() == null && !mayRespellChildren();
  }

  private Excerpt<E> excerptOf(Slice slice, int limit) {
    List<E> first =
        location.checked(slice.rows()).stream().map(this::element).distinct().limit(limit).toList();
    return new Excerpt<>(first, slice.count().places());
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
