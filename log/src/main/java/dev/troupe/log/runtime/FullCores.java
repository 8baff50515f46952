package dev.troupe.log.runtime;

import dev.troupe.log.time.LogTiming;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Whether merges and repairs are to give way to live work. A few seats are soon repaired, so they
 * do only while that waits. With many, as after a zone, they would fill each lull and so end it.
 * For one thread.
 */
final class FullCores implements BooleanSupplier {
  static final int FEW_SEATS = 10;
  static final Duration LULL = Duration.ofSeconds(3);

  private final Supplier<Duration> liveWait;
  private final BooleanSupplier isRecovering;
  private final IntSupplier seatsInRepair;
  private final LongSupplier nanoTime;
  private long lastFullAt;

  FullCores(
      Supplier<Duration> liveWait,
      BooleanSupplier isRecovering,
      IntSupplier seatsInRepair,
      LongSupplier nanoTime) {
    this.liveWait = liveWait;
    this.isRecovering = isRecovering;
    this.seatsInRepair = seatsInRepair;
    this.nanoTime = nanoTime;
    lastFullAt = nanoTime.getAsLong() - LULL.toNanos();
  }

  @Override
  public boolean getAsBoolean() {
    long now = nanoTime.getAsLong();
    if (isRecovering.getAsBoolean() || liveWait.get().compareTo(LogTiming.FULL_CORES) >= 0) {
      lastFullAt = now;
      return true;
    }
    return now - lastFullAt < LULL.toNanos() && seatsInRepair.getAsInt() > FEW_SEATS;
  }
}
