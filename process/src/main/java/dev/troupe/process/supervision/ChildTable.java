package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.index.Index;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The children of a {@link DynamicSupervisorProcess}, by key and by pid.
 *
 * <p>Keys may come from outsiders, so they are in an {@link Index}, which survives colliding
 * hashes. Pids are the runtime's, so for them the children are their own hash chains.
 */
final class ChildTable<K, M> {
  private final Index<K, DynamicChild<K, M>> byKey = new Index<>(child -> child.key);
  private @Nullable DynamicChild<K, M>[] byPid = buckets(16);

  int size() {
    return byKey.size();
  }

  List<DynamicChild<K, M>> all() {
    return byKey.values().toList();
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
    return new Children(size(), byKey.values().limit(limit).map(DynamicChild::describe).toList());
  }

  DynamicChild<K, M> add(K key) {
    if (size() == byPid.length) {
      byPid = buckets(2 * byPid.length);
      byKey.values().forEach(this::chain);
    }
    var child = new DynamicChild<K, M>(key);
    byKey.put(child);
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
