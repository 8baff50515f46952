package dev.troupe.cluster.remote;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's ends of one session's links. Guarded by the peer's lock.
 *
 * <p>Invariant: once no frame is under way, a link is at both ends or at neither. As in OTP 23.3
 * and later, an end that unlinks keeps an inactive entry until the other acknowledges that very
 * unlink, and meanwhile ignores what the other said before hearing of it.
 *
 * <p>A process changes its own set of links before it comes here, and a frame may slip in between.
 * So each step here sets the process's end again, and this lock alone decides the order.
 */
final class LinkTable {
  private static final long ACTIVE = 0;

  private record Pair(long local, long remote) {
    @Override
    public int hashCode() {
      return Long.hashCode((local * 0x9E37_79B9_7F4A_7C15L + remote) * 0x9E37_79B9_7F4A_7C15L);
    }
  }

  /**
   * @param unlinkId {@link #ACTIVE}, or the unlink that awaits its acknowledgement
   * @param madeHere whether the local process has asked for the link
   */
  private record End(AnyPid<?> local, AnyPid<?> remote, long unlinkId, boolean madeHere) {
    End awaiting(long unlink) {
      return new End(local, remote, unlink, madeHere);
    }

    void breakIfActive() {
      if (unlinkId == ACTIVE) {
        signal(remote, Reason.NO_CONNECTION);
      }
    }

    void signal(AnyPid<?> dead, Reason reason) {
      if (madeHere) {
        local.ownLinkBroken(dead, reason);
      } else {
        local.linkBroken(dead, reason);
      }
    }
  }

  private final Consumer<SessionControl> out;
  private final Map<Pair, End> ends = new LinkedHashMap<>();
  private long lastUnlinkId;

  LinkTable(Consumer<SessionControl> out) {
    this.out = out;
  }

  void link(AnyPid<?> local, AnyPid<?> remote) {
    if (active(local.number(), remote.number()) == null && local.linkFrom(remote)) {
      ends.put(new Pair(local.number(), remote.number()), new End(local, remote, ACTIVE, true));
      out.accept(new SessionControl.Link(local.number(), remote.number()));
    }
  }

  void unlink(long local, long remote) {
    End end = active(local, remote);
    if (end != null) {
      end.local.unlinkFrom(end.remote);
      ends.put(new Pair(local, remote), end.awaiting(++lastUnlinkId));
      out.accept(new SessionControl.Unlink(local, remote, lastUnlinkId));
    }
  }

  /** The local process has died. */
  void ended(long local, long remote, Reason reason, boolean loss) {
    if (removeActive(local, remote) != null) {
      out.accept(new SessionControl.LinkBroken(local, remote, reason, loss));
    }
  }

  /** Signals the local end while both processes live; the other node does the same for its own. */
  void sever(long local, long remote) {
    End end = active(local, remote);
    if (end != null) {
      end.signal(end.remote, Reason.NO_CONNECTION);
      ends.put(new Pair(local, remote), end.awaiting(++lastUnlinkId));
      out.accept(new SessionControl.Sever(local, remote, lastUnlinkId));
    }
  }

  /**
   * An end that is active now is of a newer link, which the other node has ignored or severed. Its
   * process relies on it, and has had no signal for it.
   */
  void onSever(long local, long remote, long id) {
    onBroken(local, remote, Reason.NO_CONNECTION, false);
    out.accept(new SessionControl.Unlinked(local, remote, id));
  }

  void onLink(AnyPid<?> local, AnyPid<?> remote) {
    Pair pair = new Pair(local.number(), remote.number());
    if (ends.containsKey(pair)) {
      return;
    }
    if (local.linkFrom(remote)) {
      ends.put(pair, new End(local, remote, ACTIVE, false));
      if (local.hasWarnedOfTheEnd()) {
        out.accept(new SessionControl.Ending(pair.local, pair.remote));
      }
    } else {
      out.accept(new SessionControl.LinkBroken(pair.local, pair.remote, Reason.NO_PROCESS, false));
    }
  }

  void onUnlink(long local, long remote, long id) {
    End end = removeActive(local, remote);
    if (end != null) {
      end.local.unlinkFrom(end.remote);
    }
    out.accept(new SessionControl.Unlinked(local, remote, id));
  }

  void onUnlinked(long local, long remote, long id) {
    ends.computeIfPresent(new Pair(local, remote), (_, end) -> end.unlinkId == id ? null : end);
  }

  void onBroken(long local, long remote, Reason reason, boolean loss) {
    End end = removeActive(local, remote);
    if (end != null) {
      end.signal(
          loss && end.remote instanceof RemotePid<?> dead ? dead.asVictim() : end.remote, reason);
    }
  }

  /** The signals of a detached session. */
  Iterator<Runnable> breakAll() {
    Iterator<End> rest = ends.values().iterator();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return rest.hasNext();
      }

      @Override
      public Runnable next() {
        return rest.next()::breakIfActive;
      }
    };
  }

  private @Nullable End active(long local, long remote) {
    End end = ends.get(new Pair(local, remote));
    return end != null && end.unlinkId == ACTIVE ? end : null;
  }

  private @Nullable End removeActive(long local, long remote) {
    return active(local, remote) == null ? null : ends.remove(new Pair(local, remote));
  }
}
