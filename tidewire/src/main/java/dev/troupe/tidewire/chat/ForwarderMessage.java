package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import java.util.Set;

/** All that a forwarder accepts. None of it leaves the node. */
sealed interface ForwarderMessage
    permits FromUser.Forwarded,
        ForwarderMessage.Open,
        ForwarderMessage.Confirm,
        ForwarderMessage.Blocked,
        ForwarderMessage.RepeatHeads,
        ForwarderMessage.LeaseBegun,
        ForwarderMessage.Retire,
        KnownRooms.Prompt {
  /**
   * Asks for {@link FromUser.Rooms} now, and for all its changes and all updates.
   *
   * @param reading the rooms that the session reads
   * @param since the list must have every change that was done before this time
   */
  record Open(Pid<SessionMessage> session, Set<String> reading, long since)
      implements ForwarderMessage {}

  /** Asks for the answer back, once the session has been sent the change that it is to. */
  record Confirm(Pid<SessionMessage> session, Notice.Answer answer, Pid<Notice.Answer> reply)
      implements ForwarderMessage {}

  /** The session is behind because of its client; see {@link Blockages}. */
  record Blocked(Pid<SessionMessage> session) implements ForwarderMessage {}

  /** A session has begun to read a room later than it was listed. */
  record RepeatHeads() implements ForwarderMessage {}

  /** This node may have missed the ends of some memberships. */
  record LeaseBegun() implements ForwarderMessage {}

  /** The forwarder's timer for ending, unless it has a session again. */
  record Retire() implements ForwarderMessage {}
}
