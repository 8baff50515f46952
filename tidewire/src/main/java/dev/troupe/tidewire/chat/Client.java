package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;

/** What is behind a session: a socket, a bot or a benchmark's recorder. */
public interface Client {
  /** Whose session it is. */
  String user();

  /** The session has started or restarted, and takes {@link Request}s at this pid. */
  void onStart(Pid<SessionMessage> session);

  /**
   * Runs in the session, one notice at a time. If it blocks for long the session's mailbox
   * overflows, and if it throws the session crashes. Neither harms anyone else.
   */
  void onNotice(Notice notice) throws Exception;

  /** Runs in the session, as the last thing after a {@link Request.Close}. */
  default void onClose() {}

  /**
   * The session has died, so posts and answers may have been missed. Runs in the supervisor and
   * must not block.
   *
   * @param restarting false if it has failed too often, and stays down
   */
  void onFailure(Reason reason, boolean restarting);
}
