package dev.troupe.cluster.codec;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Reads the elements that are declared as a {@code SortedSet}, a {@code Deque} or the like. No
 * write takes one, but folders of format 7 and before may hold some.
 */
final class SpecialCollections {
  private SpecialCollections() {}

  /** A copy of a list, set or map that is of this type, or else the value itself. */
  static Object as(Class<?> type, Object value) {
    return switch (value) {
      case List<?> list when type.isAssignableFrom(LinkedList.class) -> new LinkedList<>(list);
      case Set<?> set when type.isAssignableFrom(LinkedHashSet.class) -> new LinkedHashSet<>(set);
      case Set<?> set when type.isAssignableFrom(TreeSet.class) -> new TreeSet<>(set);
      case Map<?, ?> map when type.isAssignableFrom(LinkedHashMap.class) ->
          new LinkedHashMap<>(map);
      case Map<?, ?> map when type.isAssignableFrom(TreeMap.class) -> new TreeMap<>(map);
      case Map<?, ?> map when type.isAssignableFrom(ConcurrentHashMap.class) ->
          new ConcurrentHashMap<>(map);
      case Map<?, ?> map when type.isAssignableFrom(ConcurrentSkipListMap.class) ->
          new ConcurrentSkipListMap<>(map);
      default -> value;
    };
  }
}
