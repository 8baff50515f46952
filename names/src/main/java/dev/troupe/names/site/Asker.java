package dev.troupe.names.site;

import dev.troupe.names.wire.Answer;
import dev.troupe.process.NodeId;

/** Whoever put a question to this node. */
public interface Asker {
  NodeId node();

  /** Call this once, now or within a bounded time. */
  void reply(Answer answer);

  /**
   * False once the stream has ended. The asker has then gone elsewhere, and to do what it asked
   * could undo what it has done since.
   */
  boolean isWaiting();
}
