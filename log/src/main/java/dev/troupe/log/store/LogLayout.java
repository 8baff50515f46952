package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The layout on disk. A key's first byte tells the kind of row.
 *
 * <pre>
 * 'a' time shard name          the name's latest delay or period began then
 * 'b' shard name last          one of the {@link RunRows}: consecutive blocks known to be in the log
 * 'c' shard name record carrier one of the {@link CarriedRecords}
 * 'd' shard name               damage has left gaps up to this offset, and no repair has ended yet
 * 'e' time shard name          some of the name's blocks have expired by then
 * 'f' shard                    its {@link Floor}
 * 'h' shard name               a format byte, a {@link LogSlot}'s figures, its entry, its last run
 * 'j' shard                    its rows have all changes below this number of the journal
 * 'l' shard name               the end of the last of its {@link Losses}, and a time after it
 * 'm' shard                    the view of the group's step since which this store has merged
 * 'n' shard                    as a spare it may have commits that lie in too few zones
 * 'o' shard name               it is one of the {@link UntoldLogs}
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

  /** The same. Release 0.1.0 wrote it for a log that still had its first block. */
  static final byte HAS_FIRST = 4;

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

  private LogLayout() {}

  static byte[] headKey(int shard, Bytes name) {
    var key = ByteBuffer.allocate(HEAD_PREFIX_BYTES + name.length());
    return key.put(HEADS).putShort((short) shard).put(name.asBuffer()).array();
  }

  static byte[] untoldKey(int shard, Bytes name) {
    return prefix((byte) 'o', shard, name, 0).array();
  }

  static byte[] runKey(int shard, Bytes name, long last) {
    return prefix(RUNS, shard, name, Long.BYTES).putLong(last).array();
  }

  static long lastOfRun(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  static byte[] carriedKey(int shard, Bytes name, long record, long carrier) {
    return prefix((byte) 'c', shard, name, 2 * Long.BYTES).putLong(record).putLong(carrier).array();
  }

  static byte[] damageKey(int shard, Bytes name) {
    return prefix((byte) 'd', shard, name, 0).array();
  }

  static byte[] lossKey(int shard, Bytes name) {
    return prefix((byte) 'l', shard, name, 0).array();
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

  static byte[] suspectKey(int shard) {
    return numberedKey((byte) 'n', shard);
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
    if (format < FORMAT || format > HAS_FIRST) {
      throw new StorageException("a row of the logs is in the format " + row[0], false, null);
    }
    return in;
  }

  static int sizeOf(Bytes bytes) {
    return Integer.BYTES + bytes.length();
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
    return bytes(in, in.getInt());
  }

  static Bytes bytes(ByteBuffer in, int length) {
    int from = in.position();
    in.position(from + length);
    return length == 0 ? Bytes.EMPTY : Bytes.copyOf(in.array(), in.arrayOffset() + from, length);
  }

  static ByteBuffer skipBytes(ByteBuffer in) {
    int length = in.getInt();
    return in.position(in.position() + length);
  }

  /** What has been put into a buffer. */
  static byte[] written(ByteBuffer out) {
    return Arrays.copyOfRange(out.array(), out.arrayOffset(), out.position());
  }
}
