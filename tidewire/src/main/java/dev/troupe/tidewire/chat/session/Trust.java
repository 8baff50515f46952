package dev.troupe.tidewire.chat.session;

import dev.troupe.tidewire.chat.forwarder.Heard;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.tidewire.lease.Lease;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Whether a session may go by its copy of the user's record, however far behind its mailbox is. A
 * session extends it, which spares each delivery an object.
 *
 * <p><b>Invariant: once the end of a membership has been answered, no copy from before it is
 * trusted for that room.</b> See {@link dev.troupe.tidewire.lease}.
 */
abstract class Trust {
  /** So long do the queues take to drain that a cut has filled. */
  private static final long LATELY = Duration.ofSeconds(5).toNanos();

  final ChatParts chat;

  /** When the read began that the copy goes back to. */
  private long readAt;

  /** Null unless the copy was found good for all rooms, under that version of this lease. */
  private @Nullable Lease lease;

  private int version;
  private byte part;

  Trust(ChatParts chat) {
    this.chat = chat;
  }

  abstract String user();

  abstract Stays copy();

  /** Call it with each new copy. */
  final void setReadAt(long time) {
    readAt = time;
    lease = null;
  }

  /** For a request to a room. Take it first, and then ask whether the copy is trusted. */
  final Standing standing() {
    return new Standing(user(), copy().asBase(), chat.nanoTime());
  }

  /** For a request, or for what has been read on its behalf. */
  public final boolean trusts(String room) {
    return (lease instanceof Lease last && last.isHeldAt(chat.nanoTime()) && isUpToDate(last))
        || examine(room);
  }

  /** The same for a delivery, and cheaper. */
  final boolean trusts(String room, Object post) {
    return (lease instanceof Lease last
            && chat.leases().wasHeldWith(last, post)
            && isUpToDate(last))
        || examine(room);
  }

  /**
   * Whether the copy is in doubt because the lease has just run out. Whatever held up its renewals
   * for seconds may have held up posts too.
   */
  final boolean hasLapsedLately() {
    Lease present = chat.leases().of(user());
    long now = chat.nanoTime();
    return !present.isHeldAt(now) || !(present.covers(readAt) || present.covers(now - LATELY));
  }

  private boolean isUpToDate(Lease last) {
    int latest = last.version();
    if (latest != version && last.hasSpared(part, version)) {
      version = latest;
    }
    return latest == version;
  }

  private boolean examine(String room) {
    Lease present = chat.leases().of(user());
    boolean isHeld = present.isHeldAt(chat.nanoTime());
    version = present.version();
    part = Lease.partOf(user());
    lease = null;
    if (isHeld
        && present.covers(readAt)
        && chat.forwarders().heardOf(user()) instanceof Heard heard) {
      lease = heard.isAllIn(copy(), readAt) ? present : null;
      return lease != null || heard.endsNoStay(copy(), readAt, room);
    }
    return false;
  }
}
