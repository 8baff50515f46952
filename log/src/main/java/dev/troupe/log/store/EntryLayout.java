package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Upkeep;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry as it travels in a commit, and as the journal, the memory and a head's row have it. A
 * post's takes about 80 bytes beside its record. What an {@link EntryOutline} needs comes first.
 *
 * <pre>
 * flags, the version, the promise unless it is the version's ballot, the state, the reminders
 * of a chain: its epoch's id, its newest block, and the rest
 * </pre>
 *
 * Random numbers have their full width, and the others are {@linkplain PackedOutput packed}. The
 * first bit is set, which tells it from the {@link FormerEntries}.
 */
final class EntryLayout {
  private static final int TAG = 0x80;
  private static final int PROMISED = 1;
  private static final int HAS_STATE = 1 << 1;
  private static final int REMINDS = 1 << 2;
  private static final int HAS_CHAIN = 1 << 3;
  private static final int NEW_AUTHOR = 1 << 4;
  private static final int DATED = 1 << 5;
  private static final int UPKEPT = 1 << 6;

  private static final int MOST_FIXED_BYTES = 32 * PackedOutput.MOST_BYTES_A_NUMBER + Upkeep.BYTES;

  /** The flags, two ballots, three random numbers and six packed ones. */
  private static final int MOST_BYTES_BEFORE_RECORDS =
      1 + 7 * Long.BYTES + 6 * PackedOutput.MOST_BYTES_A_NUMBER;

  private EntryLayout() {}

  static int mostBytes(SeatEntry entry) {
    Head head = entry.head();
    int earlier = head.chain() instanceof Chain chain ? chain.epoch().earlier().size() : 0;
    return MOST_FIXED_BYTES
        + head.weight()
        + (head.reminders().size() + 3 * earlier) * PackedOutput.MOST_BYTES_A_NUMBER;
  }

  static Bytes encoded(SeatEntry entry) {
    var out = new PackedOutput().begin(mostBytes(entry));
    put(out, entry);
    return out.toBytes();
  }

  /** The same entry in this layout. */
  static Bytes current(Bytes name, Bytes entry) {
    return entry.get(0) < 0 ? entry : encoded(read(name, new PackedInput(entry.toArray(), 0)));
  }

  static void put(PackedOutput out, SeatEntry entry) {
    Head head = entry.head();
    int flags = flagsOf(entry);
    put(out.put(flags), head.version().ballot());
    out.putPacked(head.version().number());
    if (has(flags, PROMISED)) {
      put(out, entry.promise());
    }
    if (has(flags, HAS_STATE)) {
      out.putBytes(head.state());
    }
    if (has(flags, REMINDS)) {
      out.putPacked(head.reminders().size());
      for (Reminder reminder : head.reminders()) {
        out.putBytes(reminder.name());
        out.putLong(reminder.dueMillis()).putLong(reminder.periodMillis());
        out.putBytes(reminder.message());
      }
    }
    if (head.chain() instanceof Chain chain) {
      put(out, chain, flags);
    }
  }

  private static int flagsOf(SeatEntry entry) {
    Head head = entry.head();
    int flags =
        TAG
            | (entry.promise().equals(head.version().ballot()) ? 0 : PROMISED)
            | (head.state().length() == 0 ? 0 : HAS_STATE)
            | (head.reminders().isEmpty() ? 0 : REMINDS);
    if (head.chain() instanceof Chain chain) {
      flags |=
          HAS_CHAIN
              | (chain.newest().author() == chain.newest().previous() ? 0 : NEW_AUTHOR)
              | (chain.datedMillis() == 0 ? 0 : DATED)
              | (chain.upkeep().isNone() ? 0 : UPKEPT);
    }
    return flags;
  }

  private static void put(PackedOutput out, Ballot ballot) {
    out.putLong(ballot.round()).putLong(ballot.proposer());
  }

  private static void put(PackedOutput out, Chain chain, int flags) {
    Epoch epoch = chain.epoch();
    Block block = chain.newest();
    out.putLong(epoch.id()).putPacked(block.after());
    out.putLong(block.previous());
    if (has(flags, NEW_AUTHOR)) {
      out.putLong(block.author());
    }
    out.putPacked(block.count());
    out.putPacked(block.timeMillis());
    out.putPacked(block.bytesBefore());
    out.putBytes(block.records());
    out.putLong(epoch.era()).putPacked(epoch.number());
    out.putSigned(block.after() - epoch.began());
    out.putPacked(epoch.earlier().size());
    for (Epoch.Ended ended : epoch.earlier()) {
      out.putLong(ended.id()).putPacked(ended.last());
      out.putPacked(ended.shift());
    }
    if (!epoch.earlier().isEmpty()) {
      out.putPacked(epoch.shift());
    }
    out.putLong(chain.keySeed()).putPacked(chain.keptMillis());
    out.putPacked(chain.keptBytes());
    out.putSigned(block.after() - chain.bookmark());
    if (has(flags, DATED)) {
      out.putSigned(block.timeMillis() - chain.datedMillis());
    }
    if (has(flags, UPKEPT)) {
      out.through(chain.upkeep()::put);
    }
  }

  /** Of any format. */
  static SeatEntry read(Bytes name, PackedInput in) {
    if (in.peek() >= 0) {
      return in.through(buffer -> FormerEntries.read(name, buffer));
    }
    int flags = in.get();
    var version = new Version(ballot(in), in.getPacked());
    Ballot promise = has(flags, PROMISED) ? ballot(in) : version.ballot();
    Bytes state = has(flags, HAS_STATE) ? in.getBytes() : Bytes.EMPTY;
    List<Reminder> reminders = has(flags, REMINDS) ? reminders(in) : List.of();
    Chain chain = has(flags, HAS_CHAIN) ? chain(in, flags) : null;
    return new SeatEntry(name, promise, new Head(version, state, chain, reminders));
  }

  private static List<Reminder> reminders(PackedInput in) {
    var all = new Reminder[in.getCount()];
    Arrays.setAll(all, _ -> new Reminder(in.getBytes(), in.getLong(), in.getLong(), in.getBytes()));
    return List.of(all);
  }

  private static Chain chain(PackedInput in, int flags) {
    long id = in.getLong();
    Block block = block(in, flags);
    long after = block.after();
    return new Chain(
        epoch(in, id, after),
        in.getLong(),
        in.getPacked(),
        in.getPacked(),
        after - in.getSigned(),
        block,
        has(flags, DATED) ? block.timeMillis() - in.getSigned() : 0,
        has(flags, UPKEPT) ? in.through(Upkeep::read) : Upkeep.NONE);
  }

  private static Block block(PackedInput in, int flags) {
    long after = in.getPacked();
    long previous = in.getLong();
    long author = has(flags, NEW_AUTHOR) ? in.getLong() : previous;
    return new Block(
        after, previous, author, in.getCount(), in.getPacked(), in.getPacked(), in.getBytes());
  }

  /**
   * Its newest block, or null unless it has a chain of that epoch and little else. Only of this
   * layout.
   */
  static @Nullable Block readBlockOf(long epoch, PackedInput in) {
    int flags = in.get();
    if (!has(flags, HAS_CHAIN) || has(flags, PROMISED | REMINDS)) {
      return null;
    }
    var _ = new Version(ballot(in), in.getPacked());
    if (has(flags, HAS_STATE)) {
      in.skipBytes();
    }
    return in.getLong() == epoch ? block(in, flags) : null;
  }

  private static Epoch epoch(PackedInput in, long id, long after) {
    long era = in.getLong();
    int number = in.getCount();
    long began = after - in.getSigned();
    int count = in.getCount();
    if (count == 0) {
      return new Epoch(id, era, number, began);
    }
    var earlier = new Epoch.Ended[count];
    Arrays.setAll(earlier, _ -> new Epoch.Ended(in.getLong(), in.getPacked(), in.getPacked()));
    return new Epoch(id, era, number, began, in.getPacked(), List.of(earlier));
  }

  /** Enough of it for {@link #readOutline}, which needs no records. */
  static byte[] outlinePartOf(Bytes entry) {
    boolean isShort = !has(entry.get(0), HAS_STATE | REMINDS);
    var part =
        new byte[isShort ? Math.min(entry.length(), MOST_BYTES_BEFORE_RECORDS) : entry.length()];
    entry.asBuffer().get(part);
    return part;
  }

  /** Only of this layout. */
  static EntryOutline readOutline(PackedInput in) {
    int flags = in.get();
    var version = new Version(ballot(in), in.getPacked());
    Ballot promise = has(flags, PROMISED) ? ballot(in) : version.ballot();
    if (has(flags, HAS_STATE)) {
      in.skipBytes();
    }
    int reminders = 0;
    for (int left = has(flags, REMINDS) ? in.getCount() : 0; left > 0; left--) {
      in.skipBytes();
      reminders = EntryOutline.hash(reminders, in.getLong(), in.getLong());
      in.skipBytes();
    }
    return new EntryOutline(
        promise, version, reminders, has(flags, HAS_CHAIN) ? newest(in, flags) : null);
  }

  private static EntryOutline.Newest newest(PackedInput in, int flags) {
    long epoch = in.getLong();
    var start = new Mark(in.getPacked(), in.getLong());
    long author = has(flags, NEW_AUTHOR) ? in.getLong() : start.author();
    var end = new Mark(start.offset() + in.getCount(), author);
    var _ = in.getPacked();
    var _ = in.getPacked();
    int records = in.getCount();
    return new EntryOutline.Newest(
        epoch, start, end, records == 0 ? 0 : Block.HEADER_BYTES + records);
  }

  private static Ballot ballot(PackedInput in) {
    return new Ballot(in.getLong(), in.getLong());
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
