package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The few fields of an encoded entry that a seat needs in order to take it.
 *
 * @param newest null unless it has a chain
 */
public record EntryOutline(
    Ballot promise, Version version, boolean hasReminders, @Nullable Newest newest) {
  /** Where the block in a head lies in its log, and what it {@linkplain Block#weight weighs}. */
  public record Newest(long epoch, Mark start, Mark end, int weight) {
    /** Whether a seat that had that block in its head, or no chain, misses nothing up to this. */
    boolean continues(@Nullable Newest before) {
      return before == null
          ? start.author() == Block.NOBODY
          : endsAs(before) || (epoch == before.epoch && start.equals(before.end));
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
    return new EntryOutline(entry.promise(), head.version(), !head.reminders().isEmpty(), newest);
  }

  /** Of what {@link LogLayout} has encoded. */
  public static EntryOutline of(Bytes entry) {
    return read(entry.asBuffer());
  }

  static EntryOutline read(ByteBuffer in) {
    var promise = new Ballot(in.getLong(), in.getLong());
    var version = new Version(new Ballot(in.getLong(), in.getLong()), in.getLong());
    skip(in, in.getInt());
    int reminders = in.getShort();
    for (int i = 0; i < reminders; i++) {
      skip(in, in.getInt() + 2 * Long.BYTES);
      skip(in, in.getInt());
    }
    return new EntryOutline(promise, version, reminders > 0, in.get() == 0 ? null : newest(in));
  }

  private static Newest newest(ByteBuffer in) {
    long epoch = in.getLong();
    skip(in, LogLayout.CHAIN_BYTES - Long.BYTES);
    var start = new Mark(in.getLong(), in.getLong());
    long author = in.getLong();
    var end = new Mark(start.offset() + in.getInt(), author);
    skip(in, 2 * Long.BYTES);
    int records = in.getInt();
    return new Newest(epoch, start, end, records == 0 ? 0 : Block.HEADER_BYTES + records);
  }

  private static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }
}
