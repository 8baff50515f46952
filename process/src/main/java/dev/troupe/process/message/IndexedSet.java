package dev.troupe.process.message;

import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set that a message may hold, and that is built in linear time whatever its elements
 * are. {@code Set.copyOf} takes quadratic time when hash codes lie close together, as those of
 * {@code record Cell(int x, int y)} do, or when somebody has chosen them to be equal.
 */
public final class IndexedSet<E> extends AbstractSet<E> {
  /** Up to this size the JDK's own are quicker, and smaller. */
  static final int SMALL = 16;

  private final KeyIndex index;

  IndexedSet(KeyIndex index) {
    this.index = index;
  }

  /** Like {@link Set#copyOf}. */
  public static <E> Set<E> copyOf(Collection<? extends E> elements) {
    return elements.size() <= SMALL
        ? Set.copyOf(elements)
        : new IndexedSet<>(new KeyIndex(List.copyOf(elements).toArray()));
  }

  @Override
  public int size() {
    return index.size();
  }

  @Override
  public boolean contains(@Nullable Object element) {
    return index.positionOf(element) >= 0;
  }

  /** It cannot remove, and every method that changes a set goes through it or {@code add}. */
  @Override
  @SuppressWarnings("unchecked") // Only elements were put in.
  public Iterator<E> iterator() {
    return IntStream.range(0, size()).mapToObj(position -> (E) index.key(position)).iterator();
  }
}
