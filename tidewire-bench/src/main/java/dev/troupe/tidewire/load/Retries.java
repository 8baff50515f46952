package dev.troupe.tidewire.load;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.topics.Position;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The posts that have had no effect so far, by the millisecond of their next attempt. Thread-safe.
 *
 * <p>Under overload there are a million. Real clients keep those on their own machines, but these
 * share a node's cores and heap. So each is a few numbers, which the collector need not trace.
 */
final class Retries {
  /** All that is known of such a post. */
  record Retry(Draft draft, int node, int backoffMillis, Answer first, Answer last) {}

  /** More than the milliseconds for which a post is tried. */
  private static final int SLOTS = 1 << 14;

  private static final int WIDTH = 8;
  private static final long NO_POSITION = -1;
  private static final Answer[] ANSWERS = Answer.values();

  private final @Nullable LongArrayList[] slots = new LongArrayList[SLOTS];

  private long nextMillis;
  private int size;

  /** {@code now} and {@code at} are milliseconds. */
  synchronized void add(Retry retry, long now, long at) {
    nextMillis = size == 0 ? now : nextMillis;
    int slot = slotOf(Math.clamp(at, nextMillis, nextMillis + SLOTS - 1));
    LongArrayList rows = slots[slot] != null ? slots[slot] : new LongArrayList();
    slots[slot] = rows;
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
  boolean takeNext(long now, Consumer<Retry> each) {
    LongArrayList rows;
    synchronized (this) {
      if (size == 0 || nextMillis > now) {
        return false;
      }
      rows = slots[slotOf(nextMillis)];
      slots[slotOf(nextMillis++)] = null;
    }
    if (rows != null) {
      read(rows, each);
      synchronized (this) {
        size -= rows.size() / WIDTH;
      }
    }
    return true;
  }

  synchronized void forEach(Consumer<Retry> each) {
    for (LongArrayList rows : slots) {
      if (rows != null) {
        read(rows, each);
      }
    }
  }

  private static void read(LongArrayList rows, Consumer<Retry> each) {
    long[] all = rows.elements();
    for (int at = 0; at < rows.size(); at += WIDTH) {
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

  private static int slotOf(long millis) {
    return Math.floorMod(millis, SLOTS);
  }

  private static long pair(int high, int low) {
    return (long) high << Integer.SIZE | low;
  }

  private static int high(long pair) {
    return (int) (pair >> Integer.SIZE);
  }
}
