package dev.troupe.names.lock;

import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/** One claim of a name, and the lock if it wins. A node has at most one per name at a time. */
public final class Hold {
  /**
   * Whoever made the claim. It is told in a later step, and must release a lost or refused hold.
   */
  public interface Owner {
    /** The name in question. */
    String name();

    /** Whether this is a kept process of which it is certain that it has not been stopped. */
    default boolean isProven() {
      return false;
    }

    /** Whether this is a kept process that has been run because the ledger has its start. */
    default boolean isRevived() {
      return false;
    }

    /** Whether the claim is not to win yet without the grant of every seat that answers. */
    default boolean awaitsAllSeats(long now) {
      return false;
    }

    /** Whether the next winner is to learn of this hold. It must be false until this one is won. */
    default boolean signs() {
      return false;
    }

    /**
     * The name is this node's.
     *
     * @param previous the node of the last hold that {@link #signs}, if that is certain
     */
    void onWon(Memory memory, @Nullable NodeId previous);

    /** The claim cannot win: there is a rival, or no majority within reach. */
    void onRefused();

    /** The hold is no longer valid. Whatever acts under the name must be dead on return. */
    void onLost();
  }

  Owner owner;
  final ShardHolds shard;
  volatile Backing backing = Backing.NONE;
  @Nullable ClaimVotes claimVotes = new ClaimVotes();

  /** Its place among the shard's holds, or -1 once it has been released. */
  int index;

  /** It was found invalid, and its owner is about to be told. */
  boolean lost;

  boolean handedOver;

  Hold(Owner owner, ShardHolds shard) {
    this.owner = owner;
    this.shard = shard;
  }

  /**
   * Whether no other node can hold the name at {@code now}, by the RPC layer's clock. Thread-safe.
   */
  public boolean isValid(long now) {
    return now < backing.until();
  }

  /**
   * Whether it has won, and it is certain that the hold just before it was {@linkplain
   * LockHolder#handOver handed over} to this node.
   */
  public boolean wasHandedOver() {
    return handedOver;
  }

  /** From now on {@code next} is told about this hold, and speaks for it. */
  public void passTo(Owner next) {
    owner = next;
  }

  boolean isReleased() {
    return index < 0;
  }
}
