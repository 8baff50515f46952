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
public final class ReceiverRows {
  /** The slots of one row. */
  public static final int WIDTH = 6;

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

    /**
     * Brings the rest of a row into the cache, outside any turn; see {@link
     * ReceiverRows#readAhead}.
     */
    int readAhead(@Nullable Object[] rows, int row);
  }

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
      if (!forwarder.engine().hasMailbox(receiver)) {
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
