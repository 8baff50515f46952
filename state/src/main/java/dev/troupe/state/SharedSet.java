package dev.troupe.state;

import dev.troupe.process.NodeId;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A set in which an add wins over a concurrent remove. A write's cost is independent of size. */
public interface SharedSet<E> extends Shared<Set<E>, SharedSet.Change<E>> {
  /** What came and went. The first change is the snapshot: all that there is, as {@code added}. */
  record Change<E>(boolean snapshot, Set<E> added, Set<E> removed) {}

  /** Some elements of a set, and how many it has in all. */
  record Excerpt<E>(List<E> first, int size) {
    /** Makes the elements immutable. */
    public Excerpt {
      first = List.copyOf(first);
    }

    private static <E> Excerpt<E> of(Set<E> all, int limit) {
      return new Excerpt<>(all.stream().limit(limit).toList(), all.size());
    }
  }

  /** Adds an element. */
  Write add(E element);

  /** Adds elements in one write, which is subject to {@link State#MAX_WRITE_BYTES}. */
  Write addAll(Collection<? extends E> elements);

  /** Undoes the adds of this element that this node made, or that the nodes in its reach have. */
  Write remove(E element);

  /** Removes every element. */
  Write clear();

  /** Whether the element is in the set. */
  CompletableFuture<Boolean> contains(E element);

  /**
   * Like {@link #read()}, for up to {@code limit} elements and the size. If the elements are
   * strings or numbers, the replica counts the rest, and does not send it.
   *
   * @param limit at least 1
   */
  default CompletableFuture<Excerpt<E>> excerpt(int limit) {
    return read().thenApply(all -> Excerpt.of(all, limit));
  }

  /**
   * The same for {@link #readAgreed()}. One that was counted is not {@link Agreed#byAllHomes} while
   * other nodes hold writes in place of the homes.
   */
  default CompletableFuture<Agreed<Excerpt<E>>> agreedExcerpt(int limit) {
    return agreedExcerpt(limit, Set.of());
  }

  /**
   * The same for a set that you have made again from its source since {@link State#disksInTheWay}
   * named these disks. If its elements are strings or numbers, the result can be {@link
   * Agreed#byAllHomes} without them, and may then lack earlier writes of which they had a copy.
   */
  default CompletableFuture<Agreed<Excerpt<E>>> agreedExcerpt(int limit, Set<NodeId> without) {
    return readAgreed()
        .thenApply(all -> new Agreed<>(Excerpt.of(all.value(), limit), all.byAllHomes()));
  }

  /** The first elements, in an order that is arbitrary but fixed. */
  CompletableFuture<Page<E>> page(int limit);

  /**
   * The elements that follow {@code after}, which need not be in the set. Strings of the same
   * length in UTF-8 are in the order of their bytes.
   */
  CompletableFuture<Page<E>> page(E after, int limit);
}
