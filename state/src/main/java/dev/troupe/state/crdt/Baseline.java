package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import dev.troupe.state.State;

/**
 * A row that says how much of a {@link Share} a reset has observed. Say a reset removes a share's
 * row with the total 1,000, while its writer adds 1 and writes 1,001. The reset also leaves the
 * baseline 1,000, so the new row counts as 1.
 *
 * <p>Of a share's baselines only the one that observed the newest row counts, so concurrent resets
 * do not subtract twice. Baselines lie in their key's shard under a reserved key, and the replica
 * subtracts them before it answers. So they never make a key or a map's entry exist.
 *
 * <p>Invariant: whoever has the removal of a share's row by a reset also has that reset's baseline,
 * until the share is closed and all its rows are removed.
 */
public final class Baseline {
  /** How the keys of baselines begin. */
  public static final String KEYS = State.RESERVED_PREFIX + "reset/";

  /** After the share's place come its writer, the observed row's rank and a serial number. */
  private static final int SUFFIX_BYTES = 3 * Long.BYTES;

  private Baseline() {}

  /** Whether a row is one. */
  public static boolean is(Row row) {
    return row.key().startsWith(KEYS);
  }

  /** The key under which the baselines of the counters in {@code key} lie. */
  public static String keyFor(String key) {
    return KEYS + key;
  }

  /** The place within which the baselines of a share lie, the one that counts first. */
  public static Bytes scope(Share share) {
    return Places.withNumber(share.place(), share.writer());
  }

  /** The place of a baseline. Its writer's {@code serial} keeps it from displacing another. */
  public static Bytes place(Row observed, long serial) {
    long rank = Integer.MAX_VALUE - observed.counter();
    return Places.withNumber(Places.withNumber(scope(Share.of(observed)), rank), serial);
  }

  /** The share that a baseline belongs to. */
  public static Share share(Row baseline) {
    int at = baseline.place().length() - SUFFIX_BYTES;
    return new Share(
        baseline.key().substring(KEYS.length()),
        Bytes.copyOf(baseline.place().toArray(), 0, at),
        baseline.place().asBuffer().getLong(at));
  }

  /** The counter in the dot of the newest row that the reset observed. */
  public static int observed(Row baseline) {
    int at = baseline.place().length() - SUFFIX_BYTES + Long.BYTES;
    return Integer.MAX_VALUE - (int) baseline.place().asBuffer().getLong(at);
  }

  /** A share's row with only what was added after a baseline. */
  public static Row subtract(Row baseline, Row row) {
    long rest = row.counter() > observed(baseline) ? Share.total(row) - Share.total(baseline) : 0;
    Bytes value = Share.value(rest, Share.node(row));
    return new Row(row.key(), row.place(), row.writer(), row.counter(), value);
  }
}
