package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.chat.SessionMessage;
import java.util.Set;

/** All that a forwarder accepts. None of it leaves the node. */
public sealed interface ForwarderMessage
    permits FromUser.Forwarded,
        ForwarderMessage.Open,
        ForwarderMessage.Check,
        ForwarderMessage.Distrusted,
        ForwarderMessage.Review,
        ForwarderMessage.CutOff,
        ForwarderMessage.Blocked,
        ForwarderMessage.RepeatHeads,
        ForwarderMessage.Retire,
        RecordCopy.Due {
  /**
   * Asks for a {@link FromUser.Copied} now and at each change, and for all updates.
   *
   * @param reading the rooms that the session reads
   * @param since the copy must have every change that was done before this time
   */
  record Open(Pid<SessionMessage> session, Set<String> reading, long since)
      implements ForwarderMessage {}

  /** Asks for a copy with every change that was done before this time. */
  record Check(long since) implements ForwarderMessage {}

  /** A session waits for a copy that it can trust. */
  record Distrusted() implements ForwarderMessage {}

  /** The node has heard of a revision, has a lease again, or reaches the user's record again. */
  record Review() implements ForwarderMessage {}

  /** The user's record is beyond a cut. */
  record CutOff() implements ForwarderMessage {}

  /** The session is behind because of its client; see {@link Blockages}. */
  record Blocked(Pid<SessionMessage> session) implements ForwarderMessage {}

  /** A session has begun to read a room later than its feed began. */
  record RepeatHeads() implements ForwarderMessage {}

  /** The forwarder's timer for ending, unless it has a session again. */
  record Retire() implements ForwarderMessage {}
}
