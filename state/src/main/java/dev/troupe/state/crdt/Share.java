package dev.troupe.state.crdt;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.process.Bytes;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What one writer has added to a counter. A share is a run of rows at one place, just below the
 * counter's. Each row holds the running total and removes the rows before it, so the newest one is
 * enough. The counter's value is the sum of its shares, each less its {@link Baseline}.
 */
public record Share(String key, Bytes place, long writer) {
  private static final Bytes COUNTER = Bytes.copyOf("counter".getBytes(UTF_8));

  /** Whether a row belongs to a counter, however deep in maps that is. */
  public static boolean isRowOfAny(Row row) {
    Bytes place = row.place();
    int end = Places.rootLength(place) - 1;
    while (place.get(end - 1) == '>') {
      end--;
    }
    int start = end - COUNTER.length();
    if (start < 0 || (start > 0 && place.get(start - 1) != ',')) {
      return false;
    }
    for (int i = 0; i < COUNTER.length(); i++) {
      if (place.get(start + i) != COUNTER.get(i)) {
        return false;
      }
    }
    return !Baseline.is(row);
  }

  /** The share that a counter's row belongs to. */
  public static Share of(Row row) {
    return new Share(row.key(), row.asWritten().place(), row.writer());
  }

  /** The value of a row: the running total, and the name of the node that keeps it. */
  public static Bytes value(long total, String node) {
    byte[] name = node.getBytes(UTF_8);
    return Bytes.copyOf(
        ByteBuffer.allocate(Long.BYTES + name.length).putLong(total).put(name).array());
  }

  /** The running total in a row of a share, or in a baseline. */
  public static long total(Row row) {
    return row.value().asBuffer().getLong();
  }

  /** The value of the counter that has these rows. */
  public static BigInteger sum(List<Row> rows) {
    BigInteger sum = BigInteger.ZERO;
    for (Row row : Row.latest(rows)) {
      sum = sum.add(BigInteger.valueOf(total(row)));
    }
    return sum;
  }

  /**
   * Whether a share with this total may go on with an amount. The totals of a share with several
   * rows stay within half the range, so that none wraps, nor the difference from a baseline.
   */
  public static boolean hasRoom(long total, long amount) {
    return isWithinHalf(total) && isWithinHalf(total + amount);
  }

  private static boolean isWithinHalf(long total) {
    return total >= Long.MIN_VALUE / 2 && total <= Long.MAX_VALUE / 2;
  }

  /** The name of the node that keeps the share of a row or a baseline. */
  public static String node(Row row) {
    return new String(row.value().toArray(), Long.BYTES, row.value().length() - Long.BYTES, UTF_8);
  }

  /** The place of the counter. */
  public Bytes counterPlace() {
    return Bytes.copyOf(place.toArray(), 0, place.length() - Long.BYTES);
  }
}
