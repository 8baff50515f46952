package dev.troupe.names.rpc;

import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.NodeId;
import java.util.function.Consumer;

/** Whoever put a question to this node. */
public interface Asker {
  NodeId node();

  /** Call this once, now or within a bounded time. */
  void reply(NamesAnswer answer);

  /**
   * Asks whether it still waits for the answer. One that has given up may have gone elsewhere, and
   * to do what it asked could undo what it has done since. Only the asker can tell: a stream ends
   * at different times on its two sides.
   */
  void isStillWaiting(Consumer<Boolean> then);
}
