package dev.troupe.names.wire;

import java.util.List;

/** What one node wants of another. */
public sealed interface Question {
  /** For a replica of the name. */
  sealed interface ToReplica extends Question {}

  /** Grant this name for as long as the lease lasts. {@code since} is that of the asker's group. */
  record Claim(long lease, long since, String name) implements ToReplica {}

  /** You have granted me this name, I hold it now, and its process has not been stopped. */
  record Affirm(long lease, long since, String name) implements ToReplica {}

  /** Take back this node's grant, and tell whether it had one. */
  record Release(long lease, String name, Parting parting) implements ToReplica {}

  /** To whom is the name granted? */
  record Find(String name) implements ToReplica {}

  /** Raise your fencing token to at least this, and tell what it is then. */
  record Fence(long atLeast) implements ToReplica {}

  /**
   * Which process of yours holds the name? If {@code caching}, recall it before it lets go alive.
   */
  record Confirm(String name, boolean caching) implements Question {}

  /** Stop sending to the holder that you cached, and answer once your last message is out. */
  record Recall(String name) implements Question {}

  /** Do you still want an answer to your question of this number? */
  record StillWanted(long number) implements Question {}

  /** For a node that keeps processes alive. */
  sealed interface ToKeeper extends Question {}

  /** Run this process, unless another node does. */
  record Summon(String name, Purpose purpose) implements ToKeeper {}

  /** Stop this process of yours, and forget it. */
  record Dismiss(String name) implements ToKeeper {}

  /** These are the kinds that I will host from now on. */
  record Offer(List<Load> kinds) implements ToKeeper {}

  /** How many processes of a kind a node runs. */
  record Load(String kind, int count) {}

  /** What a replica remembers of a kept process whose name is released. */
  enum Parting {
    /** The claim lost, so all is as it was before. */
    WITHDRAW,
    /** The process should run again somewhere. */
    ABANDON,
    /** Nothing. */
    FORGET
  }

  /** Why a kept process is wanted. */
  enum Purpose {
    /** Messages are waiting, and the asker will cache the answer. */
    USE,
    /** Somebody asked for the start, and waits until the id is on disk. */
    START,
    /** Its node was lost or is handing it over. It must not run if it has been stopped since. */
    REVIVE
  }
}
