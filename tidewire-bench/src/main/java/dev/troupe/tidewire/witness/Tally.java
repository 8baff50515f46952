package dev.troupe.tidewire.witness;

import static dev.troupe.tidewire.ledger.Entry.Stretch.NO_OFFSET;
import static dev.troupe.tidewire.witness.Slots.WIDTH;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.topics.Position;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What one client has seen of each of its rooms. A client outlives its sessions: it signs in with
 * its {@linkplain #forEachPosition positions}, and from one session to the next every post must
 * still be the one after the last, unless a gap was told in between.
 *
 * <p>Times are microseconds from the end of the warm-up. Thread-safe.
 */
public class Tally {
  private static final long[] NO_ROOMS = {};
  private static final long LATE_MICROS = 5_000_000;
  private static final long NOT_SIGNING_IN = Long.MAX_VALUE;

  private final Witness witness;
  private final int user;
  private final short device;
  private final boolean slow;
  private long[] slots = NO_ROOMS;

  /** Where it stood when it last left each room. It is mostly empty, and then takes no memory. */
  private Map<Integer, Position> leftAt = Map.of();

  /** Whether the present session has been told its rooms. */
  private boolean hasRooms;

  /** Whether this client counts in {@link Witness#waiting}. */
  private boolean waiting;

  private boolean forgetful;
  private volatile long signingInSince = NOT_SIGNING_IN;

  /** For one client of {@code user}; {@code slow} if an event is to make it a slow receiver. */
  public Tally(Witness witness, int user, int device, boolean slow) {
    this.witness = witness;
    this.user = user;
    this.device = (short) device;
    this.slow = slow;
  }

  /** Whose client it is. */
  public final int userNumber() {
    return user;
  }

  /** Which of its user's clients it is. */
  public final int device() {
    return device;
  }

  /** The node that it is connected to. */
  public int node() {
    return witness.node();
  }

  /** Where the client is. */
  public final Entry.Seat seat() {
    return new Entry.Seat(node(), device, slow);
  }

  /** Whether an event makes the client slow at some time. */
  public final boolean isSlow() {
    return slow;
  }

  /** Whether the client has been told that its user is in the room. */
  public final synchronized boolean knows(int room) {
    return find(room) >= 0;
  }

  /** Whether the present session has yet to say anything about the room. */
  public final boolean isSigningInTo(int room) {
    if (signingInSince == NOT_SIGNING_IN) {
      return false;
    }
    synchronized (this) {
      int slot = find(room);
      Cause began = slot < 0 ? Cause.LIVE : Slots.began(slots, slot);
      return !hasRooms || (began != Cause.LIVE && !began.isSignal());
    }
  }

  /** Gives the position in each room that the client has one in. */
  public final synchronized void forEachPosition(BiConsumer<Integer, Position> each) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      if (Slots.last(slots, slot) != NO_OFFSET) {
        each.accept(room(slot), new Position(Slots.epoch(slots, slot), Slots.last(slots, slot)));
      }
    }
  }

  /** The client's position in a room, if it has one. */
  public final synchronized @Nullable Position positionIn(int room) {
    int slot = find(room);
    return slot < 0 || Slots.last(slots, slot) == NO_OFFSET
        ? null
        : new Position(Slots.epoch(slots, slot), Slots.last(slots, slot));
  }

  /** Gives the last position in each room that the client has left, and has had none in since. */
  public final synchronized void forEachLeftRoom(BiConsumer<Integer, Position> each) {
    leftAt.forEach(
        (room, position) -> {
          int slot = find(room);
          if (slot < 0 || Slots.last(slots, slot) == NO_OFFSET) {
            each.accept(room, position);
          }
        });
  }

  /** The client begins a session. Its sign-in is timed from its first attempt. */
  public final synchronized void signingIn() {
    long now = witness.now();
    signingInSince = Math.min(signingInSince, now);
    hasRooms = false;
    changeAll(Cause.SIGNING_IN, now);
  }

  /** The session has been told its user's rooms. */
  public final synchronized void signedIn(int[] rooms) {
    for (int slot = slots.length - WIDTH; slot >= 0; slot -= WIDTH) {
      int known = room(slot);
      if (!IntArrayList.wrap(rooms).contains(known)) {
        left(known);
      }
    }
    for (int room : rooms) {
      findOrAdd(room);
    }
    hasRooms = true;
    forgetful = false;
    review();
  }

  /** What {@link #said} reads, so that it can be brought into the cache beforehand. */
  public final synchronized Object eventTarget() {
    return slots;
  }

  /** A post has arrived. It may be the first that the client hears of a room. */
  public final synchronized void said(
      int room, Position position, String author, String text, long tag) {
    long now = witness.now();
    int slot = find(room);
    if (slot < 0) {
      slot = findOrAdd(room);
      Slots.begin(slots, slot, room, now, Cause.JOINED, Slots.UNANNOUNCED);
      review();
    }
    boolean isStray = Slots.hasHadOnlyPosts(slots, slot);
    if (!Stamp.vouchesFor(tag, room, author, text)) {
      witness.breaks().corrupted(this, room, position.offset());
    } else if (!isStray) {
      time(slot, position, tag, now);
    }
    if (isStray) {
      witness.enter(new Entry.Stray(room, user, now));
    }
    follow(slot, position, 1);
    backUp(slot);
  }

  /** The user has joined a room, whose posts follow from this position on. */
  public final synchronized void joined(int room, Position position) {
    int slot = findOrAdd(room);
    follow(slot, position, 0);
    backUp(slot);
    review();
  }

  /** The client has been told that it has caught up, at this position. */
  public final synchronized void live(int room, Position position) {
    int slot = findOrAdd(room);
    follow(slot, position, 0);
    change(slot, Cause.LIVE, witness.now());
    backUp(slot);
    review();
  }

  /** The client has been told that a room is out of reach. */
  public final synchronized void suspended(int room, Cause cause) {
    int slot = findOrAdd(room);
    change(slot, cause, witness.now());
    backUp(slot);
    review();
  }

  /** The client has been told that it may have missed posts, and goes on after {@code next}. */
  public final synchronized void gap(int room, Position next, Cause cause) {
    int slot = findOrAdd(room);
    close(slot, cause, witness.now());
    // A gap is no licence to go back, and repeat posts.
    if (next.epoch() != Slots.epoch(slots, slot) || next.offset() > Slots.last(slots, slot)) {
      Slots.place(slots, slot, next.epoch(), next.offset());
    }
    backUp(slot);
    review();
  }

  /** The client has lost all its rooms at once, as when its session dies. */
  public final synchronized void interrupted(Cause cause) {
    changeAll(cause, witness.now());
  }

  /** The client's node was killed, or has sent it away, at that time. */
  public final synchronized void displaced(long at) {
    changeAll(Cause.DISPLACED, at);
  }

  /** The user has left a room. */
  public final synchronized void left(int room) {
    int slot = find(room);
    if (slot >= 0) {
      var last = new Position(Slots.epoch(slots, slot), Math.max(0, Slots.last(slots, slot)));
      if (last.offset() > 0) {
        leftAt = leftAt.isEmpty() ? new HashMap<>(2) : leftAt;
        leftAt.put(room, last);
      }
      close(slot, Cause.LEFT, witness.now());
      System.arraycopy(slots, slots.length - WIDTH, slots, slot, WIDTH);
      slots = Arrays.copyOf(slots, slots.length - WIDTH);
      Backup backup = witness.backup();
      if (backup != null) {
        backup.remove(this, room, leftAt.get(room));
      }
      review();
    }
  }

  /** The client has been told that it has missed more leaves than are remembered. */
  public final void staysForgotten() {
    witness.breaks().forgotStays(this);
  }

  /** The run is over. */
  public final synchronized void finish() {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      close(slot, Cause.FINISHED, witness.now());
    }
    clear();
  }

  /** Tells the {@link Backup} all of the client's state. */
  public final synchronized void backUp() {
    if (witness.backup() instanceof Backup backup) {
      backUpTo(backup);
    }
  }

  /** The same for any backup. */
  public final synchronized void backUpTo(Backup backup) {
    leftAt.forEach((room, last) -> backup.remove(this, room, last));
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      backup.save(this, slots, slot);
    }
  }

  /** When the present sign-in was first tried. */
  public final long signingInSince() {
    return signingInSince;
  }

  /** Whether it has lost its positions, and has not signed in since. */
  public final synchronized boolean isForgetful() {
    return forgetful;
  }

  /** Goes on with the slots of a client that has been trying other nodes since that time. */
  public final synchronized void goOnSigningIn(
      long[] saved, Map<Integer, Position> left, long since) {
    leftAt = left.isEmpty() ? Map.of() : new HashMap<>(left);
    slots = saved;
    signingInSince = since;
    signingIn();
  }

  /** Goes on with the slots that a {@link Backup} has kept of a client that lost its node then. */
  public final synchronized void restore(
      long[] saved, Map<Integer, Position> left, long displacedAt) {
    leftAt = left.isEmpty() ? Map.of() : new HashMap<>(left);
    slots = saved;
    displaced(displacedAt);
  }

  /** The client has lost its node, and no backup of it could be had. */
  public final synchronized void restoreNothing() {
    forgetful = true;
  }

  /** Moves the client's state to the tally of its next session, which nobody else knows yet. */
  public final synchronized void handOverTo(Tally successor) {
    successor.slots = slots;
    successor.leftAt = leftAt;
    successor.signingInSince = signingInSince;
    successor.forgetful = forgetful;
    successor.signingIn();
    clear();
  }

  /** The client goes on elsewhere, and is no longer this node's concern. */
  public final synchronized void clear() {
    slots = NO_ROOMS;
    signingInSince = NOT_SIGNING_IN;
    review();
  }

  private void time(int slot, Position position, long tag, long now) {
    long due = witness.due(tag);
    boolean live = Slots.began(slots, slot) == Cause.LIVE;
    boolean dueWhileLive = live && due >= Slots.from(slots, slot);
    boolean replayed = !dueWhileLive && due >= Slots.awaySince(slots, slot);
    witness.timeDelivery(this, room(slot), tag, now, replayed);
    if (dueWhileLive && now - due > LATE_MICROS && !slow) {
      witness.enter(
          new Entry.Late(room(slot), user, seat(), position.epoch(), position.offset(), now));
    }
  }

  /** Moves on to a position that should be {@code step} offsets further than the last. */
  private void follow(int slot, Position position, int step) {
    long last = Slots.last(slots, slot);
    long offset = position.offset();
    if (last == NO_OFFSET || position.epoch() != Slots.epoch(slots, slot)) {
      if (last != NO_OFFSET) {
        witness.breaks().changedEpoch(this, room(slot));
        enterJump(slot, position.epoch(), NO_OFFSET, offset + 1 - step);
        close(slot, Slots.began(slots, slot), witness.now());
      }
      Slots.place(slots, slot, position.epoch(), offset - step);
    } else if (offset > last + step) {
      witness.breaks().skipped(this, room(slot), last, offset + 1 - step);
      enterJump(slot, position.epoch(), last, offset + 1 - step);
    } else if (offset < last + step) {
      witness.breaks().wentBack(this, room(slot), last, offset);
      enterJump(slot, position.epoch(), last, offset + 1 - step);
      return;
    }
    Slots.advance(slots, slot, offset);
  }

  private void enterJump(int slot, long epoch, long after, long next) {
    witness.enter(new Entry.Jump(room(slot), user, epoch, after, next, witness.now()));
  }

  private void changeAll(Cause cause, long time) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      change(slot, cause, time);
      backUp(slot);
    }
    review();
  }

  private void change(int slot, Cause cause, long time) {
    if (Slots.began(slots, slot) != cause) {
      close(slot, cause, time);
    }
  }

  /** Enters the present stretch, and begins the next. They end in order even if clocks differ. */
  private void close(int slot, Cause ended, long time) {
    long from = Slots.from(slots, slot);
    long to = Math.max(time, from + 1);
    long epoch = Slots.epoch(slots, slot);
    long after = Slots.after(slots, slot);
    long last = Slots.last(slots, slot);
    Cause began = Slots.began(slots, slot);
    boolean saysNothing = began == Cause.JOINED && ended == Cause.LIVE && after == last;
    if (!saysNothing) {
      witness.enter(
          new Entry.Stretch(room(slot), user, seat(), from, to, epoch, after, last, began, ended));
    }
    long awaySince = began == Cause.LIVE ? to : Slots.awaySince(slots, slot);
    Slots.begin(slots, slot, room(slot), to, ended, awaySince);
  }

  /** Notes whether the client waits for anything, and ends the timing of a sign-in if not. */
  private void review() {
    boolean waits = signingInSince != NOT_SIGNING_IN && !hasRooms;
    for (int slot = 0; slot < slots.length && !waits; slot += WIDTH) {
      waits = Slots.began(slots, slot) != Cause.LIVE;
    }
    if (waits != waiting) {
      waiting = waits;
      witness.countWaiting(waits ? 1 : -1);
    }
    if (!waits && signingInSince != NOT_SIGNING_IN) {
      witness.timeSignIn(this, signingInSince, witness.now());
      signingInSince = NOT_SIGNING_IN;
    }
  }

  private void backUp(int slot) {
    Backup backup = witness.backup();
    if (backup != null) {
      backup.save(this, slots, slot);
    }
  }

  private int findOrAdd(int room) {
    int slot = find(room);
    if (slot < 0) {
      slot = slots.length;
      slots = Arrays.copyOf(slots, slot + WIDTH);
      Cause began = forgetful ? Cause.FORGOTTEN : Cause.JOINED;
      Slots.begin(slots, slot, room, witness.now(), began, Slots.NEVER);
      Slots.place(slots, slot, 0, NO_OFFSET);
    }
    return slot;
  }

  private int find(int room) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      if (room(slot) == room) {
        return slot;
      }
    }
    return -1;
  }

  private int room(int slot) {
    return Slots.room(slots, slot);
  }
}
