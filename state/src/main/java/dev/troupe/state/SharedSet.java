package dev.troupe.state;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A set in which an add wins over a concurrent remove. A write's cost is independent of size. */
public interface SharedSet<E> extends Shared<Set<E>, SharedSet.Change<E>> {
  /** What came and went. The first change is the snapshot: all that there is, as {@code added}. */
  record Change<E>(boolean snapshot, Set<E> added, Set<E> removed) {}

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

  /** The first elements, in an order that is arbitrary but fixed. */
  CompletableFuture<Page<E>> page(int limit);

  /**
   * The elements that follow {@code after}, which need not be in the set. Strings of the same
   * length in UTF-8 are in the order of their bytes.
   */
  CompletableFuture<Page<E>> page(E after, int limit);
}
