package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.index.Index;
import dev.troupe.process.spi.AnyPid;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The processes that one is linked to. Most have one link, to their supervisor, and it should cost
 * no object. So a set of links is null if it is empty, the pid if there is one, and else a {@link
 * Many}.
 */
final class LinkSet {
  private record Many(Index<AnyPid<?>, AnyPid<?>> pids) {}

  private LinkSet() {}

  static boolean contains(@Nullable Object links, AnyPid<?> pid) {
    return links instanceof Many(var pids) ? pids.get(pid) != null : pid.equals(links);
  }

  /** Adds a pid that is absent. The set may change or be replaced. */
  static Object with(@Nullable Object links, AnyPid<?> pid) {
    if (links == null) {
      return pid;
    }
    if (links instanceof Many(var pids)) {
      pids.put(pid);
      return links;
    }
    return with(with(new Many(new Index<>(each -> each)), (AnyPid<?>) links), pid);
  }

  /** Removes a pid that is present. The set may change or be replaced. */
  static @Nullable Object without(@Nullable Object links, AnyPid<?> pid) {
    if (links instanceof Many(var pids)) {
      pids.remove(pid);
      return pids.size() == 1 ? pids.values().findAny().orElseThrow() : links;
    }
    return null;
  }

  /** Tells the other end of a link of a death. A crowd may be dying that is linked to it. */
  static void signal(AnyPid<?> other, boolean isParent, AnyPid<?> dead, Reason reason) {
    if (other instanceof LocalPid<?> local) {
      local.inTurn(
          () -> {
            if (isParent) {
              local.ownLinkBroken(dead, reason);
            } else {
              local.linkBroken(dead, reason);
            }
            return true;
          });
    } else {
      other.linkBroken(dead, reason);
    }
  }

  static void forEach(@Nullable Object links, Consumer<AnyPid<?>> action) {
    if (links instanceof Many(var pids)) {
      pids.values().forEach(action);
    } else if (links != null) {
      action.accept((AnyPid<?>) links);
    }
  }
}
