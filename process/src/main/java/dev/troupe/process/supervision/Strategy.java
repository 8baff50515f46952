package dev.troupe.process.supervision;

import java.util.Collection;
import java.util.List;

/** Who is restarted when a child fails. Siblings stop in reverse order, then all start in order. */
public enum Strategy {
  /** That child alone. */
  ONE_FOR_ONE,

  /** That child and those after it, which may depend on it. */
  REST_FOR_ONE,

  /** All children. */
  ONE_FOR_ALL;

  <T> List<T> affected(Collection<T> children, T failed) {
    return switch (this) {
      case ONE_FOR_ONE -> List.of(failed);
      case REST_FOR_ONE -> children.stream().dropWhile(child -> child != failed).toList();
      case ONE_FOR_ALL -> List.copyOf(children);
    };
  }
}
