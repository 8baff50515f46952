package dev.troupe.names.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.List;
import java.util.StringJoiner;

/** What one node wants of another. */
public sealed interface NamesQuestion {
  /** The most names in one list. */
  int MOST_NAMES = 256;

  /** For a replica of the name. */
  sealed interface ToReplica extends NamesQuestion {}

  /**
   * Claims, affirmations and releases under one lease, packed as {@link LockOperations}. It has one
   * signature for each {@code SIGN}.
   */
  record Petition(long lease, Bytes operations, List<Signature> signatures) implements ToReplica {
    @Override
    public String toString() {
      var text = new StringJoiner(", ", "Petition[lease=" + lease + ", ", "]");
      LockOperations.read(operations, (verb, _, _, name) -> text.add(verb + " " + name));
      return text.toString();
    }
  }

  /** To whom is each of these names granted? */
  record Find(List<String> names) implements ToReplica {}

  /** The first few names of this kind that you know, granted or not, beyond {@code after}. */
  record ListKind(int shard, String kind, String after) implements ToReplica {}

  /**
   * Is the lease of any of these nodes still running? {@link NamesAnswer.GrantedTo} tells of the
   * longest.
   */
  record HasLease(List<NodeId> nodes) implements ToReplica {}

  /**
   * Raise your fencing token to at least this, add one if it {@code draws}, and tell the result.
   */
  record Fence(int shard, long atLeast, boolean draws) implements ToReplica {}

  /**
   * Which process of yours holds the name? If {@code caching}, recall it before it lets go alive.
   */
  record Confirm(String name, boolean caching) implements NamesQuestion {}

  /** Stop sending to the holder that you cached, and answer once your last message is out. */
  record Recall(String name) implements NamesQuestion {}

  /** The holder that you have cached is a successor that has yet to start, or is so no longer. */
  record Unstarted(String name, boolean isSo) implements NamesQuestion {}

  /** Do you still want an answer to your question of this number? */
  record StillWanted(long number) implements NamesQuestion {}

  /** For a node that keeps processes alive. */
  sealed interface ToKeeper extends NamesQuestion {}

  /** Run this process, unless another node does. It is {@code live} if live work waits for it. */
  record Summon(String name, Purpose purpose, boolean live) implements ToKeeper {}

  /** Summonses of a recovery to {@link Purpose#REVIVE} these processes, which are of one shard. */
  record Revive(List<String> names) implements ToKeeper {}

  /** The holder is silent. Do this if its leases run out. */
  record Bequest(NodeId holder, Revive revive) implements ToKeeper {}

  /**
   * A message for this process of yours is holding up a process that is finishing its work, or a
   * reply. If yours is leaving, offer it to me at once.
   */
  record Hurry(String name) implements ToKeeper {}

  /** Stop this process of yours, and forget it. */
  record Dismiss(String name) implements ToKeeper {}

  /** Hand this process of yours to the node of that name. */
  record Move(String name, String nextOwner) implements ToKeeper {}

  /**
   * I will hand this name to you. Make its successor, which takes mail meanwhile, and ask {@link
   * AwaitName}. Answer when you need nothing more from me.
   */
  record Expect(String name) implements ToKeeper {}

  /**
   * The successor takes mail. Say yes once the name is reserved for me, or no if it will not be.
   *
   * @param successor the number of its pid, or 0 from a release whose successors inherit nothing
   */
  record AwaitName(String name, long successor) implements ToKeeper {}

  /**
   * Your successor is to inherit mail of this weight. Set that much room aside until it starts, or
   * else none. If I {@code takeLess}, set aside what there is.
   */
  record MakeRoom(String name, long bytes, boolean takeLess) implements ToKeeper {}

  /** I have the successor, and am closing. Cut your process short, so that its mail can move on. */
  record Hasten(String name) implements ToKeeper {}

  /** These are the kinds that I will host from now on. Send me none while I cannot claim. */
  record Offer(List<Load> kinds, boolean canClaim) implements ToKeeper {}

  /** Have all members of the view of this number been in touch with you for a while? */
  record IsCalm(long view) implements ToKeeper {}

  /** I am closing. Answer once the starts that you are writing now have had an outcome. */
  record AwaitStarts() implements ToKeeper {}

  /** The first few names beyond {@code after} whose starts you have yet to remove. */
  record ListEnded(int shard, String after) implements ToKeeper {}

  /** One start in the ledger. */
  record StampedStart(String name, long stamp) {}

  /** The names of those among these starts that you have yet to remove. */
  record WhichEnded(List<StampedStart> starts) implements ToKeeper {}

  /** How many processes of a kind a node runs. */
  record Load(String kind, int count) {}

  /** What a replica remembers of a kept process whose name is released. */
  enum Parting {
    /** The claim lost, or nothing was done under it, so all is as it was before. */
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
    REVIVE,
    /** Only the name's resource is wanted. The process runs only if it would be revived anyway. */
    LOCATE
  }
}
