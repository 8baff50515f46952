package dev.troupe.process.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A flat array with a row for each receiver that a forwarder has lent; see {@link FanOut#past}. A
 * row is the process, and then the objects that its {@link Shortcut} needs. So their cache misses
 * overlap, where a handler would meet them one after the other.
 *
 * <p>Only a turn of its process writes a row.
 */
public final class Rows {
  /** The slots of one row. */
  public static final int WIDTH = 5;

  /** The most rows of one array. Among more receivers, a turn of the forwarder costs little. */
  public static final int MOST = 24;

  /** Does what a behaviour's {@code onMessage} would do with one message, but more cheaply. */
  public interface Shortcut {
    /**
     * Runs as a handler of the process whose row begins at {@code row}.
     *
     * @return false to have {@code onMessage} called after all
     */
    boolean take(@Nullable Object[] rows, int row, Behavior<?> behavior) throws Exception;
  }

  private Rows() {}

  /** Null unless the receivers are some, few, and all processes of the forwarder's node. */
  public static @Nullable Object @Nullable [] of(
      AnyPid<?> forwarder, List<? extends Pid<?>> receivers) {
    if (receivers.isEmpty() || receivers.size() > MOST) {
      return null;
    }
    @Nullable Object[] rows = new Object[WIDTH * receivers.size()];
    for (int row = 0; row < rows.length; row += WIDTH) {
      Pid<?> receiver = receivers.get(row / WIDTH);
      if (!forwarder.engine().hasMailbox(receiver)) {
        return null;
      }
      rows[row] = receiver;
    }
    return rows;
  }

  /**
   * Brings the processes into the cache, and if {@code whole} the rest of their rows. Java has no
   * prefetch, so these are reads, and the caller must keep the result or they are compiled away.
   */
  public static int readAhead(@Nullable Object[] rows, boolean whole) {
    int sum = 0;
    for (int row = 0; row < rows.length; row += WIDTH) {
      sum += readAhead(rows[row]) + (whole ? readBehindProcess(rows, row) : 0);
    }
    return sum;
  }

  /** The same for one process. */
  public static int readAhead(@Nullable Object pid) {
    return pid instanceof Process<?> process ? process.readAhead() : 0;
  }

  static int readBehindProcess(@Nullable Object[] rows, int row) {
    return touch(rows[row + 1])
        + touch(rows[row + 2])
        + touch(rows[row + 3])
        + touch(rows[row + 4]);
  }

  /** A test for a final class reads the object's header, and nothing else. */
  static int touch(@Nullable Object any) {
    return any instanceof Process ? 1 : 0;
  }
}
