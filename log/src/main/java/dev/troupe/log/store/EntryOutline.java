package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * The few fields of an encoded entry that a seat needs in order to take it.
 *
 * @param reminders a hash of their times, which is 0 if it has none
 * @param newest null unless it has a chain
 */
public record EntryOutline(
    Ballot promise, Version version, int reminders, @Nullable Newest newest) {
  static final EntryOutline NONE = new EntryOutline(Ballot.NONE, Version.NONE, 0, null);

  private static final long MIXER = 0x9E3779B97F4A7C15L;

  /** Where the block in a head lies in its log, and what it {@linkplain Block#weight weighs}. */
  public record Newest(long epoch, Mark start, Mark end, int weight) {
    /** Whether a seat that had that block in its head, or no chain, misses nothing up to this. */
    boolean continues(@Nullable Newest before) {
      boolean isEmptied = weight == 0 && end.offset() > start.offset();
      return before == null
          ? start.author() == Block.NOBODY
          : endsAs(before) || (epoch == before.epoch && start.equals(before.end) && !isEmptied);
    }

    boolean endsAs(@Nullable Newest other) {
      return other != null && epoch == other.epoch && end.equals(other.end);
    }
  }

  static EntryOutline of(SeatEntry entry) {
    Head head = entry.head();
    Newest newest = null;
    if (head.chain() instanceof Chain chain) {
      Block block = chain.newest();
      int weight = block.hasRecords() ? block.weight() : 0;
      newest = new Newest(chain.epoch().id(), block.start(), block.end(), weight);
    }
    int reminders = 0;
    for (Reminder reminder : head.reminders()) {
      reminders = hash(reminders, reminder.dueMillis(), reminder.periodMillis());
    }
    return new EntryOutline(entry.promise(), head.version(), reminders, newest);
  }

  /** Of what {@link EntryLayout} has encoded. */
  public static EntryOutline of(Bytes entry) {
    return EntryLayout.readOutline(new PackedInput(EntryLayout.outlinePartOf(entry), 0));
  }

  static int hash(int soFar, long dueMillis, long periodMillis) {
    long mixed = ((soFar * MIXER + dueMillis) * MIXER + periodMillis) * MIXER;
    return (int) (mixed >>> Integer.SIZE) | 1;
  }
}
