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
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * An entry as it travels in a commit, and as the journal, the memory and a head's row have it. A
 * post's takes about 80 bytes beside its record. What an {@link EntryOutline} needs comes first.
 *
 * <pre>
 * flags, the version, the promise unless it is the version's ballot, the state, the reminders
 * of a chain: its epoch's id, its newest block, and the rest
 * </pre>
 *
 * Random numbers have their full width, and the others are {@linkplain Packing packed}. The first
 * bit is set, which tells it from the {@link FormerEntries}.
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

  private static final int MOST_FIXED_BYTES = 32 * Packing.MOST_BYTES + Upkeep.BYTES;

  private EntryLayout() {}

  static int mostBytes(SeatEntry entry) {
    Head head = entry.head();
    int earlier = head.chain() instanceof Chain chain ? chain.epoch().earlier().size() : 0;
    return MOST_FIXED_BYTES
        + head.weight()
        + (head.reminders().size() + 3 * earlier) * Packing.MOST_BYTES;
  }

  static Bytes encoded(SeatEntry entry) {
    var out = ByteBuffer.allocate(mostBytes(entry));
    put(out, entry);
    return Bytes.copyOf(out.array(), 0, out.position());
  }

  /** The same entry in this layout. */
  static Bytes current(Bytes name, Bytes entry) {
    return entry.get(0) < 0 ? entry : encoded(read(name, ByteBuffer.wrap(entry.toArray())));
  }

  static void put(ByteBuffer out, SeatEntry entry) {
    Head head = entry.head();
    int flags = flagsOf(entry);
    put(out.put((byte) flags), head.version().ballot());
    Packing.put(out, head.version().number());
    if (has(flags, PROMISED)) {
      put(out, entry.promise());
    }
    if (has(flags, HAS_STATE)) {
      Packing.put(out, head.state());
    }
    if (has(flags, REMINDS)) {
      Packing.put(out, head.reminders().size());
      for (Reminder reminder : head.reminders()) {
        Packing.put(out, reminder.name());
        out.putLong(reminder.dueMillis()).putLong(reminder.periodMillis());
        Packing.put(out, reminder.message());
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

  private static void put(ByteBuffer out, Ballot ballot) {
    out.putLong(ballot.round()).putLong(ballot.proposer());
  }

  private static void put(ByteBuffer out, Chain chain, int flags) {
    Epoch epoch = chain.epoch();
    Block block = chain.newest();
    Packing.put(out.putLong(epoch.id()), block.after());
    out.putLong(block.previous());
    if (has(flags, NEW_AUTHOR)) {
      out.putLong(block.author());
    }
    Packing.put(out, block.count());
    Packing.put(out, block.timeMillis());
    Packing.put(out, block.bytesBefore());
    Packing.put(out, block.records());
    Packing.put(out.putLong(epoch.era()), epoch.number());
    Packing.putSigned(out, block.after() - epoch.began());
    Packing.put(out, epoch.earlier().size());
    for (Epoch.Ended ended : epoch.earlier()) {
      Packing.put(out.putLong(ended.id()), ended.last());
      Packing.put(out, ended.shift());
    }
    if (!epoch.earlier().isEmpty()) {
      Packing.put(out, epoch.shift());
    }
    Packing.put(out.putLong(chain.keySeed()), chain.keptMillis());
    Packing.put(out, chain.keptBytes());
    Packing.putSigned(out, block.after() - chain.bookmark());
    if (has(flags, DATED)) {
      Packing.putSigned(out, block.timeMillis() - chain.datedMillis());
    }
    if (has(flags, UPKEPT)) {
      chain.upkeep().put(out);
    }
  }

  /** Of any format. */
  static SeatEntry read(Bytes name, ByteBuffer in) {
    if (in.get(in.position()) >= 0) {
      return FormerEntries.read(name, in);
    }
    int flags = in.get();
    var version = new Version(ballot(in), Packing.get(in));
    Ballot promise = has(flags, PROMISED) ? ballot(in) : version.ballot();
    Bytes state = has(flags, HAS_STATE) ? Packing.getBytes(in) : Bytes.EMPTY;
    List<Reminder> reminders = has(flags, REMINDS) ? reminders(in) : List.of();
    Chain chain = has(flags, HAS_CHAIN) ? chain(in, flags) : null;
    return new SeatEntry(name, promise, new Head(version, state, chain, reminders));
  }

  private static List<Reminder> reminders(ByteBuffer in) {
    var all = new Reminder[Packing.getInt(in)];
    Arrays.setAll(
        all,
        _ -> new Reminder(Packing.getBytes(in), in.getLong(), in.getLong(), Packing.getBytes(in)));
    return List.of(all);
  }

  private static Chain chain(ByteBuffer in, int flags) {
    long id = in.getLong();
    long after = Packing.get(in);
    long previous = in.getLong();
    var block =
        new Block(
            after,
            previous,
            has(flags, NEW_AUTHOR) ? in.getLong() : previous,
            Packing.getInt(in),
            Packing.get(in),
            Packing.get(in),
            Packing.getBytes(in));
    return new Chain(
        epoch(in, id, after),
        in.getLong(),
        Packing.get(in),
        Packing.get(in),
        after - Packing.getSigned(in),
        block,
        has(flags, DATED) ? block.timeMillis() - Packing.getSigned(in) : 0,
        has(flags, UPKEPT) ? Upkeep.read(in) : Upkeep.NONE);
  }

  private static Epoch epoch(ByteBuffer in, long id, long after) {
    long era = in.getLong();
    int number = Packing.getInt(in);
    long began = after - Packing.getSigned(in);
    int count = Packing.getInt(in);
    if (count == 0) {
      return new Epoch(id, era, number, began);
    }
    var earlier = new Epoch.Ended[count];
    Arrays.setAll(earlier, _ -> new Epoch.Ended(in.getLong(), Packing.get(in), Packing.get(in)));
    return new Epoch(id, era, number, began, Packing.get(in), List.of(earlier));
  }

  /** Only of this layout. */
  static EntryOutline readOutline(ByteBuffer in) {
    int flags = in.get();
    var version = new Version(ballot(in), Packing.get(in));
    Ballot promise = has(flags, PROMISED) ? ballot(in) : version.ballot();
    if (has(flags, HAS_STATE)) {
      Packing.skipBytes(in);
    }
    int reminders = 0;
    for (int left = has(flags, REMINDS) ? Packing.getInt(in) : 0; left > 0; left--) {
      Packing.skipBytes(in);
      reminders = EntryOutline.hash(reminders, in.getLong(), in.getLong());
      Packing.skipBytes(in);
    }
    return new EntryOutline(
        promise, version, reminders, has(flags, HAS_CHAIN) ? newest(in, flags) : null);
  }

  private static EntryOutline.Newest newest(ByteBuffer in, int flags) {
    long epoch = in.getLong();
    var start = new Mark(Packing.get(in), in.getLong());
    long author = has(flags, NEW_AUTHOR) ? in.getLong() : start.author();
    var end = new Mark(start.offset() + Packing.getInt(in), author);
    var _ = Packing.get(in);
    var _ = Packing.get(in);
    int records = Packing.getInt(in);
    return new EntryOutline.Newest(
        epoch, start, end, records == 0 ? 0 : Block.HEADER_BYTES + records);
  }

  private static Ballot ballot(ByteBuffer in) {
    return new Ballot(in.getLong(), in.getLong());
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
