package dev.troupe.log.store;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Copies of the rows of one name's newest runs, which only memory has. A topic that opens and a
 * reader that catches up want just those, and a scan of the table would cost ten times as much.
 *
 * <p><b>Invariant:</b> it has the row of each run that ends above its {@link #from}. The payloads
 * may have moved since, but only out of a volume that is being emptied.
 */
final class RecentRuns {
  /** Enough for the keys of about 40 posts. All are of one size, so each fits another's place. */
  private static final int BYTES = 766;

  private static final int FROM = 0;
  private static final int END = FROM + Long.BYTES;
  private static final int FIRST = END + Short.BYTES;

  // Of each run, the oldest first.
  private static final int LAST = 0;
  private static final int LENGTH = LAST + Long.BYTES;
  private static final int ROW = LENGTH + Short.BYTES;

  /** Takes a run's last offset and its row, and returns whether to go on. */
  interface Visitor {
    boolean visit(long last, byte[] row);
  }

  private final ByteBuffer bytes;

  RecentRuns(byte[] bytes) {
    this.bytes = ByteBuffer.wrap(bytes);
  }

  /** For a name of which no run ends above that offset. */
  static RecentRuns above(long offset) {
    var runs = new RecentRuns(new byte[BYTES]);
    runs.bytes.putLong(FROM, offset).putShort(END, (short) FIRST);
    return runs;
  }

  byte[] toArray() {
    return bytes.array().clone();
  }

  long from() {
    return bytes.getLong(FROM);
  }

  void onAdded(long last, byte[] row) {
    if (last > from() && last <= highest()) {
      forgetThrough(highest());
    }
    if (last > from() && FIRST + ROW + row.length > BYTES) {
      forgetThrough(last);
    } else if (last > from()) {
      while (end() + ROW + row.length > BYTES) {
        forgetThrough(bytes.getLong(FIRST + LAST));
      }
      int at = end();
      bytes.putLong(at + LAST, last).putShort(at + LENGTH, (short) row.length).put(at + ROW, row);
      bytes.putShort(END, (short) (at + ROW + row.length));
    }
  }

  /** The run that ends there is deleted or replaced, and perhaps earlier ones. */
  void forgetThrough(long last) {
    if (last > from()) {
      int at = FIRST;
      while (at < end() && bytes.getLong(at + LAST) <= last) {
        at = next(at);
      }
      System.arraycopy(bytes.array(), at, bytes.array(), FIRST, end() - at);
      bytes.putLong(FROM, last).putShort(END, (short) (FIRST + end() - at));
    }
  }

  boolean allMatch(Predicate<byte[]> test) {
    return visitAbove(from(), (_, row) -> test.test(row));
  }

  /** Returns whether it has got to the end. */
  boolean visitAbove(long offset, Visitor visitor) {
    for (int at = FIRST; at < end(); at = next(at)) {
      long last = bytes.getLong(at + LAST);
      if (last > offset
          && !visitor.visit(last, Arrays.copyOfRange(bytes.array(), at + ROW, next(at)))) {
        return false;
      }
    }
    return true;
  }

  private long highest() {
    long highest = from();
    for (int at = FIRST; at < end(); at = next(at)) {
      highest = bytes.getLong(at + LAST);
    }
    return highest;
  }

  private int next(int at) {
    return at + ROW + bytes.getShort(at + LENGTH);
  }

  private int end() {
    return bytes.getShort(END);
  }
}
