package dev.troupe.tidewire.witness;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * What one session has seen of each of its rooms, in 24 bytes a room. Its methods follow the
 * session's notices, one at a time. Times are microseconds from the end of the warm-up.
 */
public class Tally {
  private static final long[] NO_ROOMS = {};
  private static final Cause[] CAUSES = Cause.values();

  // A room's slot: its number above the millisecond at which the present state began; then the
  // first and last post seen (0 for none), or else OUTAGE and its cause.
  private static final int FIRST = 1;
  private static final int LAST = 2;
  private static final int WIDTH = 3;
  private static final long OUTAGE = -1;

  private final Witness witness;
  private final int user;
  private final boolean slow;
  private long[] slots = NO_ROOMS;

  /** For a session of {@code user}; {@code slow} if an event is to make it a slow receiver. */
  public Tally(Witness witness, int user, boolean slow) {
    this.witness = witness;
    this.user = user;
    this.slow = slow;
  }

  /** Whose session it is. */
  public final int userNumber() {
    return user;
  }

  /** Where the session is. */
  public final Entry.Seat seat() {
    return new Entry.Seat(witness.node(), slow);
  }

  /** Whether an event makes the session slow at some time. */
  public final boolean isSlow() {
    return slow;
  }

  /** A post has arrived. */
  public final void said(int room, long number, String author, String text, long tag) {
    if (!Stamp.vouchesFor(tag, room, author, text)) {
      witness.breaks().corrupted(this, room, number);
    } else {
      witness.time(room, tag, slow);
    }
    int slot = find(room);
    if (slot < 0) {
      witness.enter(new Entry.Stray(room, user, witness.now()));
    } else if (slots[slot + FIRST] == 0) {
      slots[slot + FIRST] = number;
      slots[slot + LAST] = number;
    } else if (slots[slot + FIRST] != OUTAGE) {
      follow(slot, number);
    }
  }

  /** The session has been told its user's rooms. */
  public final void signedIn(int[] rooms) {
    for (int slot = slots.length - WIDTH; slot >= 0; slot -= WIDTH) {
      int known = room(slot);
      if (IntStream.of(rooms).noneMatch(room -> room == known)) {
        left(known);
      }
    }
    for (int room : rooms) {
      findOrAdd(room);
    }
  }

  /** The session has been promised every post of a room. */
  public final void live(int room) {
    int slot = findOrAdd(room);
    if (slots[slot + FIRST] == OUTAGE) {
      long now = witness.now();
      close(slot, now, Cause.NONE);
      begin(slot, room, now, 0, 0);
    }
  }

  /** The session has been told that it may miss posts of a room. */
  public final void gap(int room, Cause cause) {
    witness.markBroken(room);
    interrupt(findOrAdd(room), cause, witness.now());
  }

  /** The session was told at {@code time} that it may miss posts of all rooms. */
  public final void interrupted(Cause cause, long time) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      interrupt(slot, cause, time);
    }
  }

  /** The user has left a room. */
  public final void left(int room) {
    int slot = find(room);
    if (slot >= 0) {
      close(slot, witness.now(), Cause.LEFT);
      System.arraycopy(slots, slots.length - WIDTH, slots, slot, WIDTH);
      slots = Arrays.copyOf(slots, slots.length - WIDTH);
    }
  }

  /** Nothing more is owed from {@code time} on. */
  public final void end(Cause cause, long time) {
    for (int slot = 0; slot < slots.length; slot += WIDTH) {
      close(slot, time, cause);
    }
    slots = NO_ROOMS;
  }

  private void follow(int slot, long number) {
    long first = slots[slot + FIRST];
    long last = slots[slot + LAST];
    if (number > last) {
      slots[slot + LAST] = number;
      if (number != last + 1) {
        witness.breaks().skipped(this, room(slot), last, number);
      }
    } else if (number >= first) {
      witness.breaks().wentBack(this, room(slot), last, number);
    } else {
      slots[slot + FIRST] = number;
      witness.breaks().precededFirst(this, room(slot), first, number);
    }
  }

  private void interrupt(int slot, Cause cause, long time) {
    if (slots[slot + FIRST] != OUTAGE) {
      close(slot, time, cause);
      begin(slot, room(slot), time, OUTAGE, cause.ordinal());
    }
  }

  private void close(int slot, long to, Cause ended) {
    long from = (int) slots[slot] * 1000L;
    long first = slots[slot + FIRST];
    long last = slots[slot + LAST];
    if (first != OUTAGE) {
      witness.enter(new Entry.Stretch(room(slot), user, seat(), from, to, first, last, ended));
      return;
    }
    witness.countWaiting(-1);
    Cause cause = CAUSES[(int) last];
    if (cause != Cause.NONE || ended == Cause.FINISHED) {
      witness.enter(new Entry.Outage(room(slot), user, seat(), from, to, cause, ended));
    }
  }

  private void begin(int slot, int room, long time, long first, long last) {
    slots[slot] = (long) room << 32 | Math.ceilDiv(time, 1000) & 0xFFFF_FFFFL;
    slots[slot + FIRST] = first;
    slots[slot + LAST] = last;
    witness.countWaiting(first == OUTAGE ? 1 : 0);
  }

  private int findOrAdd(int room) {
    int slot = find(room);
    if (slot < 0) {
      slot = slots.length;
      slots = Arrays.copyOf(slots, slot + WIDTH);
      begin(slot, room, witness.now(), OUTAGE, Cause.NONE.ordinal());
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
    return (int) (slots[slot] >>> 32);
  }
}
