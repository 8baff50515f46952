package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.topics.Position;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The posts that wait to be sent again, by the millisecond of their next attempt. Thread-safe.
 *
 * <p>Under overload there are a million. Real clients keep those on their own machines, but these
 * share a node's cores and heap. So each that has had no effect is a few numbers, which the
 * collector need not trace.
 */
final class Retries {
  /** All that is known of such a post. */
  record Retry(Draft draft, int node, int backoffMillis, Answer first, Answer last) {}

  /** More than the milliseconds for which a post is tried. */
  private static final int SLOTS = 1 << 14;

  private static final int WIDTH = 8;
  private static final long NO_POSITION = -1;
  private static final Answer[] ANSWERS = Answer.values();

  /** How many are handed out together, so that the cache misses of their clients can overlap. */
  private static final int AT_ONCE = 32;

  /** What is due in one millisecond. */
  private record Slot(LongArrayList rows, List<Runnable> actions) {}

  private final @Nullable Slot[] slots = new Slot[SLOTS];

  private long nextMillis;
  private int size;

  /** The length of the last slot taken, which the next ones are likely to reach too. */
  private int usualLength;

  /** For a post that an answer may still reach, and that must therefore stay an object. */
  synchronized void add(Runnable attempt, long now, long at) {
    slotFor(now, at).actions.add(attempt);
    size++;
  }

  /** {@code now} and {@code at} are milliseconds. */
  synchronized void add(Retry retry, long now, long at) {
    LongArrayList rows = slotFor(now, at).rows;
    if (rows.size() == AT_ONCE * WIDTH) {
      rows.ensureCapacity(usualLength);
    }
    Draft draft = retry.draft();
    rows.add(pair(draft.user(), draft.device()));
    rows.add(pair(draft.room(), retry.node()));
    rows.add(draft.due());
    rows.add(draft.tag());
    rows.add(draft.textSeed());
    rows.add(pair(retry.backoffMillis(), retry.first().ordinal() << 8 | retry.last().ordinal()));
    Position after = draft.after();
    rows.add(after == null ? 0 : after.epoch());
    rows.add(after == null ? NO_POSITION : after.offset());
    size++;
  }

  synchronized boolean isEmpty() {
    return size == 0;
  }

  /** Takes out those of the next millisecond. Returns false if that is after {@code now}. */
  boolean takeNext(long now, Consumer<List<Retry>> each) {
    Slot slot;
    synchronized (this) {
      if (size == 0 || nextMillis > now) {
        return false;
      }
      slot = slots[indexOf(nextMillis)];
      slots[indexOf(nextMillis++)] = null;
    }
    if (slot != null) {
      slot.actions.forEach(Runnable::run);
      for (int from = 0; from < slot.rows.size(); from += AT_ONCE * WIDTH) {
        List<Retry> some = new ArrayList<>(AT_ONCE);
        read(slot.rows, from, Math.min(slot.rows.size(), from + AT_ONCE * WIDTH), some::add);
        each.accept(some);
      }
      synchronized (this) {
        size -= slot.rows.size() / WIDTH + slot.actions.size();
        usualLength = slot.rows.size();
      }
    }
    return true;
  }

  /** Leaves out the posts that have stayed objects. */
  synchronized void forEach(Consumer<Retry> each) {
    for (Slot slot : slots) {
      if (slot != null) {
        read(slot.rows, 0, slot.rows.size(), each);
      }
    }
  }

  private Slot slotFor(long now, long at) {
    nextMillis = size == 0 ? now : nextMillis;
    int index = indexOf(Math.clamp(at, nextMillis, nextMillis + SLOTS - 1));
    Slot slot = slots[index];
    if (slot == null) {
      slot = new Slot(new LongArrayList(), new ArrayList<>());
      slots[index] = slot;
    }
    return slot;
  }

  private static void read(LongArrayList rows, int from, int to, Consumer<Retry> each) {
    long[] all = rows.elements();
    for (int at = from; at < to; at += WIDTH) {
      long client = all[at];
      long place = all[at + 1];
      long story = all[at + 5];
      Position after = all[at + 7] == NO_POSITION ? null : new Position(all[at + 6], all[at + 7]);
      var draft =
          new Draft(
              high(client),
              (int) client,
              high(place),
              all[at + 2],
              all[at + 3],
              all[at + 4],
              after);
      Answer first = ANSWERS[(int) story >> 8];
      each.accept(new Retry(draft, (int) place, high(story), first, ANSWERS[(int) story & 0xff]));
    }
  }

  private static int indexOf(long millis) {
    return Math.floorMod(millis, SLOTS);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private static int high(long pair) {
    return (int) (pair >> Integer.SIZE);
  }
}
