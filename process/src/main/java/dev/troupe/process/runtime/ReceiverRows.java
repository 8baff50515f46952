package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.HandlerShortcut;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flat array with a row for each receiver that a forwarder has lent; see {@link FanOut#past}. A
 * row is the process, and then the objects that its {@link HandlerShortcut} needs. So their cache
 * misses overlap, where a handler would meet them one after the other.
 *
 * <p>Only a turn of its process writes a row.
 */
public final class ReceiverRows {
  /** The slots of one row. */
  public static final int WIDTH = 6;

  /** The most rows of one array. Among more receivers, a turn of the forwarder costs little. */
  public static final int MOST = 24;

  private ReceiverRows() {}

  /** Null unless the receivers are some, few, and all processes of the forwarder's node. */
  public static @Nullable Object @Nullable [] of(
      AnyPid<?> forwarder, List<? extends Pid<?>> receivers) {
    if (receivers.isEmpty() || receivers.size() > MOST) {
      return null;
    }
    @Nullable Object[] rows = new Object[WIDTH * receivers.size()];
    for (int row = 0; row < rows.length; row += WIDTH) {
      Pid<?> receiver = receivers.get(row / WIDTH);
      if (!(receiver instanceof Process<?> process && process.engine == forwarder.engine())) {
        return null;
      }
      rows[row] = receiver;
    }
    return rows;
  }

  /**
   * Brings a process into the cache. Java has no prefetch, so this reads it, and the caller must
   * keep the result or the reads are compiled away.
   */
  public static int readAhead(@Nullable Object pid) {
    return pid instanceof Process<?> process ? process.readAhead() : 0;
  }

  /** The same for any object. A test for a final class reads its header, and nothing else. */
  public static int touch(@Nullable Object any) {
    return any instanceof Process ? 1 : 0;
  }
}
