package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Upkeep;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout on disk. A key's first byte tells the kind of row.
 *
 * <pre>
 * 'a' time shard name          the name's latest delay or period began then
 * 'b' shard name last          one of the {@link Runs}: consecutive blocks known to be in the log
 * 'e' time shard name          some of the name's blocks have expired by then
 * 'f' shard                    its {@link Floor}
 * 'h' shard name               a format byte, a {@link LogSlot}'s figures, its entry, its last run
 * 'j' shard                    its rows have all changes below this number of the journal
 * 'm' shard                    the view of the group's step since which this store has merged
 * 'p' number                   a format byte and one of the {@link FormerPages}
 * 'r' time shard name          the name's first reminder is due then
 * 's' shard name last author   a stray: a block that may or may not be in the log
 * 't' stripe                   its rows have no change from this number of the journal on
 * 'u' stripe                   added up, what all runs take, and the records in the heads' rows
 * 'v' number                   a {@link Volume}
 * 'w'                          a format byte, the journal's identity, and where it begins
 * 'x' stripe                   the purge that its {@link Remains} need
 * 'z' stripe volume offset     so many bytes are to be wiped there
 * </pre>
 */
final class LogLayout {
  static final byte FORMAT = 2;

  /** The same, for a head whose records are counted in the row 'u'. */
  static final byte COUNTED = 3;

  static final byte RUNS = Table.PILED_UP;
  static final byte HEADS = 'h';
  static final byte STRAYS = 's';
  static final byte VOLUMES = 'v';
  static final byte PAGES = 'p';
  static final byte SEALED = 'j';
  static final byte USAGE = 'u';
  static final byte REACHED = 't';

  /** In the journal, the entry of this name is its shard's {@link Floor}. No log has it. */
  static final Bytes ALL_NAMES = Bytes.EMPTY;

  static final int HEAD_PREFIX_BYTES = 1 + Short.BYTES;
  static final int EXPIRY_PREFIX_BYTES = 1 + Long.BYTES;

  static final int ENTRY_BYTES = 5 * Long.BYTES + Integer.BYTES + Short.BYTES + 1;
  static final int CHAIN_BYTES = 7 * Long.BYTES + Integer.BYTES;

  /** A bit beside the number of a chain's epochs: its {@link Chain#datedMillis} ends the entry. */
  private static final int DATED = 0x40;

  /** Another: its {@link Upkeep} follows that. */
  private static final int UPKEPT = 0x20;

  private LogLayout() {}

  static byte[] headKey(int shard, Bytes name) {
    var key = ByteBuffer.allocate(HEAD_PREFIX_BYTES + name.length());
    return key.put(HEADS).putShort((short) shard).put(name.asBuffer()).array();
  }

  static byte[] runKey(int shard, Bytes name, long last) {
    return prefix(RUNS, shard, name, Long.BYTES).putLong(last).array();
  }

  static byte[] strayKey(int shard, Bytes name, Mark end) {
    ByteBuffer key = prefix(STRAYS, shard, name, 2 * Long.BYTES);
    return key.putLong(end.offset()).putLong(end.author()).array();
  }

  static byte[] expiryKey(long millis, int shard, Bytes name) {
    return timedKey('e', millis, shard, name);
  }

  static byte[] reminderKey(long millis, int shard, Bytes name) {
    return timedKey('r', millis, shard, name);
  }

  static byte[] delayKey(long millis, int shard, Bytes name) {
    return timedKey('a', millis, shard, name);
  }

  private static byte[] timedKey(char kind, long millis, int shard, Bytes name) {
    var key = ByteBuffer.allocate(EXPIRY_PREFIX_BYTES + Short.BYTES + sizeOf(name));
    return put(key.put((byte) kind).putLong(millis).putShort((short) shard), name).array();
  }

  static byte[] floorKey(int shard) {
    return numberedKey((byte) 'f', shard);
  }

  static byte[] mergedKey(int shard) {
    return numberedKey((byte) 'm', shard);
  }

  static byte[] sealedKey(int shard) {
    return numberedKey(SEALED, shard);
  }

  static byte[] usageKey(int stripe) {
    return numberedKey(USAGE, stripe);
  }

  static byte[] reachedKey(int stripe) {
    return numberedKey(REACHED, stripe);
  }

  static byte[] purgeKey(int stripe) {
    return numberedKey((byte) 'x', stripe);
  }

  static byte[] volumeKey(int number) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(VOLUMES).putInt(number).array();
  }

  static byte[] wipeKey(int stripe, int volume, int offset) {
    var key = ByteBuffer.allocate(1 + Short.BYTES + 2 * Integer.BYTES).put((byte) 'z');
    return key.putShort((short) stripe).putInt(volume).putInt(offset).array();
  }

  private static byte[] numberedKey(byte kind, int number) {
    return ByteBuffer.allocate(1 + Short.BYTES).put(kind).putShort((short) number).array();
  }

  static byte[] rowOf(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  static SeatEntry entryOf(Floor floor) {
    return new SeatEntry(ALL_NAMES, floor.promise(), floor.complete(Head.NONE));
  }

  static Floor floorIn(SeatEntry ofAllNames) {
    return new Floor(ofAllNames.promise(), ofAllNames.head().version().ballot());
  }

  static byte[] rowOf(Floor floor) {
    var row = ByteBuffer.allocate(4 * Long.BYTES);
    row.putLong(floor.promise().round()).putLong(floor.promise().proposer());
    return row.putLong(floor.swept().round()).putLong(floor.swept().proposer()).array();
  }

  static Floor floor(byte @Nullable [] row) {
    if (row == null) {
      return Floor.NONE;
    }
    var in = ByteBuffer.wrap(row);
    return new Floor(
        new Ballot(in.getLong(), in.getLong()), new Ballot(in.getLong(), in.getLong()));
  }

  static byte[] journalKey() {
    return new byte[] {'w'};
  }

  static byte[] pageKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(PAGES).putLong(number).array();
  }

  private static ByteBuffer prefix(byte kind, int shard, Bytes name, int more) {
    var key = ByteBuffer.allocate(1 + Short.BYTES + sizeOf(name) + more);
    return put(key.put(kind).putShort((short) shard), name);
  }

  /** What follows the format byte. */
  static ByteBuffer open(byte[] row) {
    var in = ByteBuffer.wrap(row);
    byte format = in.get();
    if (format != FORMAT && format != COUNTED) {
      throw new StorageException("a row of the logs is in the format " + row[0], false, null);
    }
    return in;
  }

  /** Without its name. */
  static int sizeOf(SeatEntry entry) {
    Head head = entry.head();
    return ENTRY_BYTES + head.weight() + (head.chain() instanceof Chain chain ? sizeOf(chain) : 0);
  }

  /** Without its block. */
  private static int sizeOf(Chain chain) {
    int earlier = chain.epoch().earlier().size();
    int longs = (earlier == 0 ? 0 : 1 + 3 * earlier) + (chain.datedMillis() == 0 ? 0 : 1);
    return CHAIN_BYTES + longs * Long.BYTES + (chain.upkeep().isNone() ? 0 : Upkeep.BYTES);
  }

  static int sizeOf(Bytes bytes) {
    return Integer.BYTES + bytes.length();
  }

  static Bytes encoded(SeatEntry entry) {
    var out = ByteBuffer.allocate(sizeOf(entry));
    put(out, entry);
    return Bytes.copyOf(out.array());
  }

  static void put(ByteBuffer out, SeatEntry entry) {
    Head head = entry.head();
    Version version = head.version();
    out.putLong(entry.promise().round()).putLong(entry.promise().proposer());
    out.putLong(version.ballot().round()).putLong(version.ballot().proposer());
    put(out.putLong(version.number()), head.state());
    out.putShort((short) head.reminders().size());
    for (Reminder reminder : head.reminders()) {
      put(out, reminder.name()).putLong(reminder.dueMillis()).putLong(reminder.periodMillis());
      put(out, reminder.message());
    }
    out.put((byte) (head.chain() instanceof Chain it ? shapeOf(it) : 0));
    if (head.chain() instanceof Chain chain) {
      Epoch epoch = chain.epoch();
      out.putLong(epoch.id()).putLong(epoch.era()).putInt(epoch.number()).putLong(epoch.began());
      out.putLong(chain.keySeed()).putLong(chain.keptMillis()).putLong(chain.keptBytes());
      put(out.putLong(chain.bookmark()), chain.newest());
      for (Epoch.Ended ended : epoch.earlier()) {
        out.putLong(ended.id()).putLong(ended.last()).putLong(ended.shift());
      }
      if (!epoch.earlier().isEmpty()) {
        out.putLong(epoch.shift());
      }
      if (chain.datedMillis() != 0) {
        out.putLong(chain.datedMillis());
      }
      if (!chain.upkeep().isNone()) {
        chain.upkeep().put(out);
      }
    }
  }

  private static int shapeOf(Chain chain) {
    return (1 + chain.epoch().earlier().size())
        | (chain.datedMillis() == 0 ? 0 : DATED)
        | (chain.upkeep().isNone() ? 0 : UPKEPT);
  }

  static ByteBuffer put(ByteBuffer out, Block block) {
    out.putLong(block.after()).putLong(block.previous()).putLong(block.author());
    out.putInt(block.count()).putLong(block.timeMillis()).putLong(block.bytesBefore());
    return put(out, block.records());
  }

  static ByteBuffer put(ByteBuffer out, Bytes bytes) {
    return putBare(out.putInt(bytes.length()), bytes);
  }

  /** Without their length. */
  static ByteBuffer putBare(ByteBuffer out, Bytes bytes) {
    bytes.copyTo(out.array(), out.arrayOffset() + out.position());
    return out.position(out.position() + bytes.length());
  }

  static SeatEntry entry(Bytes name, ByteBuffer in) {
    var promise = new Ballot(in.getLong(), in.getLong());
    var version = new Version(new Ballot(in.getLong(), in.getLong()), in.getLong());
    Bytes state = bytes(in);
    var reminders = new Reminder[in.getShort()];
    Arrays.setAll(reminders, _ -> new Reminder(bytes(in), in.getLong(), in.getLong(), bytes(in)));
    int shape = in.get();
    Chain chain = shape == 0 ? null : chain(in, shape & ~(DATED | UPKEPT));
    if (chain != null && (shape & DATED) != 0) {
      chain = chain.dated(in.getLong());
    }
    if (chain != null && (shape & UPKEPT) != 0) {
      chain = chain.with(Upkeep.read(in));
    }
    return new SeatEntry(name, promise, new Head(version, state, chain, List.of(reminders)));
  }

  private static Chain chain(ByteBuffer in, int epochs) {
    var last = new Epoch(in.getLong(), in.getLong(), in.getInt(), in.getLong());
    var chain = new Chain(last, in.getLong(), in.getLong(), in.getLong(), in.getLong(), block(in));
    if (epochs == 1) {
      return chain;
    }
    var earlier = new Epoch.Ended[epochs - 1];
    Arrays.setAll(earlier, _ -> new Epoch.Ended(in.getLong(), in.getLong(), in.getLong()));
    return chain.with(
        new Epoch(
            last.id(), last.era(), last.number(), last.began(), in.getLong(), List.of(earlier)));
  }

  static Block block(ByteBuffer in) {
    return new Block(
        in.getLong(),
        in.getLong(),
        in.getLong(),
        in.getInt(),
        in.getLong(),
        in.getLong(),
        bytes(in));
  }

  static Bytes bytes(ByteBuffer in) {
    int length = in.getInt();
    int from = in.position();
    in.position(from + length);
    return length == 0 ? Bytes.EMPTY : Bytes.copyOf(in.array(), in.arrayOffset() + from, length);
  }

  /** What has been put into a buffer. */
  static byte[] written(ByteBuffer out) {
    return Arrays.copyOfRange(out.array(), out.arrayOffset(), out.position());
  }
}
