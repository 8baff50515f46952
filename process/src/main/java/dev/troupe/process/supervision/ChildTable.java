package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The children of a {@link DynamicSupervisorProcess}, by key and by pid.
 *
 * <p>Keys may come from outsiders, so they are in a {@link HashMap}, which survives colliding
 * hashes. Pids are the runtime's, so for them the children are their own hash chains, which saves
 * an object for each.
 */
final class ChildTable<K, M> {
  private final Map<K, DynamicChild<K, M>> byKey = new HashMap<>();
  private @Nullable DynamicChild<K, M>[] byPid = buckets(16);

  int size() {
    return byKey.size();
  }

  Collection<DynamicChild<K, M>> all() {
    return byKey.values();
  }

  @Nullable DynamicChild<K, M> withKey(K key) {
    return byKey.get(key);
  }

  @Nullable DynamicChild<K, M> withPid(Pid<?> pid) {
    DynamicChild<K, M> child = byPid[bucket(pid)];
    while (child != null && !pid.equals(child.pid)) {
      child = child.next;
    }
    return child;
  }

  Children describe(int limit) {
    return new Children(size(), all().stream().limit(limit).map(DynamicChild::describe).toList());
  }

  DynamicChild<K, M> add(K key) {
    if (size() == byPid.length) {
      byPid = buckets(2 * byPid.length);
      all().forEach(this::chain);
    }
    var child = new DynamicChild<K, M>(key);
    byKey.put(key, child);
    return child;
  }

  void remove(DynamicChild<K, M> child) {
    setPid(child, null);
    byKey.remove(child.key);
  }

  void setPid(DynamicChild<K, M> child, @Nullable Pid<M> pid) {
    unchain(child);
    child.pid = pid;
    chain(child);
  }

  private void chain(DynamicChild<K, M> child) {
    if (child.pid != null) {
      int bucket = bucket(child.pid);
      child.next = byPid[bucket];
      byPid[bucket] = child;
    }
  }

  private void unchain(DynamicChild<K, M> child) {
    if (child.pid == null) {
      return;
    }
    int bucket = bucket(child.pid);
    DynamicChild<K, M> before = byPid[bucket];
    if (before == child) {
      byPid[bucket] = child.next;
    } else {
      while (Objects.requireNonNull(before).next != child) {
        before = before.next;
      }
      before.next = child.next;
    }
    child.next = null;
  }

  private int bucket(Pid<?> pid) {
    // Fibonacci hashing: one supervisor's children may be every n-th process of the node.
    return (int) (pid.number() * 0x9E3779B97F4A7C15L >>> 33) & (byPid.length - 1);
  }

  @SuppressWarnings("unchecked")
  private static <K, M> @Nullable DynamicChild<K, M>[] buckets(int count) {
    return (DynamicChild<K, M>[]) new DynamicChild<?, ?>[count];
  }
}
