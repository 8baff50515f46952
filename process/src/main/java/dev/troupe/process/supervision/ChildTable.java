package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.index.Index;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The children of a {@link DynamicSupervisorProcess}, by key and by pid.
 *
 * <p>Neither table writes to a child as it grows, which would leave the collector a card for each.
 */
final class ChildTable<K, M> {
  private final Index<K, DynamicChild<K, M>> byKey = new Index<>(child -> child.key);
  private final Index<Pid<?>, DynamicChild<K, M>> byPid =
      new Index<>(child -> Objects.requireNonNull(child.pid));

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
    return byPid.get(pid);
  }

  Children describe(int limit) {
    return new Children(size(), byKey.values().limit(limit).map(DynamicChild::describe).toList());
  }

  DynamicChild<K, M> add(K key) {
    var child = new DynamicChild<K, M>(key);
    byKey.put(child);
    return child;
  }

  void remove(DynamicChild<K, M> child) {
    setPid(child, null);
    byKey.remove(child.key);
  }

  void setPid(DynamicChild<K, M> child, @Nullable Pid<M> pid) {
    if (child.pid != null) {
      byPid.remove(child.pid);
    }
    child.pid = pid;
    if (pid != null) {
      byPid.put(child);
    }
  }
}
