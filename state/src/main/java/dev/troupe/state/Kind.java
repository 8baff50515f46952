package dev.troupe.state;

import java.util.Map;
import java.util.Set;

/**
 * A type of shared value. A key's type is its kind with the simple names of the classes in it,
 * which a {@link dev.troupe.process.TypeName} keeps stable.
 *
 * @param <H> the handle through which it is used
 * @param <V> what reading it gives
 */
public sealed interface Kind<H, V> {
  /** See {@link SharedSet}. */
  record OfSet<E>(Class<E> element) implements Kind<SharedSet<E>, Set<E>> {}

  /** See {@link SharedMap}. */
  record OfMap<K, H, V>(Class<K> keys, Kind<H, V> values)
      implements Kind<SharedMap<K, H, V>, Map<K, V>> {}

  /** See {@link SharedCounter}. */
  record OfCounter() implements Kind<SharedCounter, Long> {}

  /** See {@link SharedRegister}. */
  record OfRegister<T>(Class<T> value) implements Kind<SharedRegister<T>, Set<T>> {}

  /** See {@link SharedFlag}. */
  record OfFlag() implements Kind<SharedFlag, Boolean> {}

  /** An add-wins set. */
  static <E> Kind<SharedSet<E>, Set<E>> set(Class<E> element) {
    return new OfSet<>(element);
  }

  /** A map whose values are of any kind, maps included. */
  static <K, H, V> Kind<SharedMap<K, H, V>, Map<K, V>> map(Class<K> keys, Kind<H, V> values) {
    return new OfMap<>(keys, values);
  }

  /** A counter. */
  static Kind<SharedCounter, Long> counter() {
    return new OfCounter();
  }

  /** A multi-value register. */
  static <T> Kind<SharedRegister<T>, Set<T>> register(Class<T> value) {
    return new OfRegister<>(value);
  }

  /** A flag. */
  static Kind<SharedFlag, Boolean> flag() {
    return new OfFlag();
  }
}
