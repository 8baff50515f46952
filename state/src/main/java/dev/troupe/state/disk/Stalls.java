package dev.troupe.state.disk;

import java.time.Duration;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** For how long RocksDB has held writes back, because its flushes or compactions were behind. */
final class Stalls {
  /** RocksDB delays a write by a millisecond at least, so a quicker one has not been stalled. */
  private static final long SHORTEST_NANOS = Duration.ofMillis(1).toNanos();

  /** Most synced writes are that slow, and asking takes as much CPU as one. */
  private static final long WORTH_ASKING_NANOS = Duration.ofMillis(50).toNanos();

  private long uncountedNanos;
  private long microsOfThisOpening;
  private volatile long micros;

  /** RocksDB counts from its opening. */
  void onOpened() {
    microsOfThisOpening = 0;
  }

  /** On the writing thread, so that no reader of the figure waits for a stalled store. */
  void afterWrite(RocksDB database, long tookNanos) throws RocksDBException {
    uncountedNanos += tookNanos >= SHORTEST_NANOS ? tookNanos : 0;
    if (uncountedNanos >= WORTH_ASKING_NANOS) {
      uncountedNanos = 0;
      long counted =
          Long.parseLong(
              database
                  .getMapProperty("rocksdb.dbstats")
                  .getOrDefault("db.user_write_stall_micros", "0"));
      micros = micros + counted - microsOfThisOpening;
      microsOfThisOpening = counted;
    }
  }

  Duration total() {
    return Duration.ofNanos(micros * 1000);
  }
}
