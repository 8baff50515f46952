package dev.troupe.state.message;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.store.Supply;
import java.util.List;

/** A message of the state protocol. Each request is answered, unless the stream ends first. */
public sealed interface StateMessage {
  /** Asks for writes to be synced. */
  record Put(long batch, List<Entry> entries, WriteUrgency urgency) implements StateMessage {
    /**
     * One write.
     *
     * @param checked the delta is declined when its key holds another type
     * @param announced a receiver that is no home must tell everybody that it has this, and only
     *     then answer, since it may be that no home has it
     */
    public record Entry(Delta delta, boolean checked, boolean announced) {}
  }

  /** All entries of a {@link Put} are on disk, except for the clashes. */
  record Stored(long batch, List<Clash> clashes, List<Displacement> displacements)
      implements StateMessage {
    /** The rows of the entry at {@code index} have displaced these encoded dots of their writer. */
    public record Displacement(int index, Bytes dots) {}

    /** The entry at {@code index} was declined, since its key holds a {@code type}. */
    public record Clash(int index, String type) {}
  }

  /** The disk failed, or is too far behind. The entries may or may not be on it. */
  record NotStored(long batch) implements StateMessage {}

  /** A home has these new baselines of the receiver's shares of counters. */
  record CloseShares(List<Row> baselines) implements StateMessage {}

  /**
   * Answers a {@link CloseShares}.
   *
   * @param unknown the shares that an earlier start of the sender wrote
   */
  record SharesClosed(List<Entry> entries, List<Share> unknown) implements StateMessage {
    /** Any row that the share got after its baseline has one of the encoded {@code laterDots}. */
    public record Entry(int shard, Share share, Bytes laterDots) {}
  }

  /** Tells what the sender may have that no home has, and asks for the same. */
  record RollCall(long call, Cleared cleared) implements StateMessage {}

  /** Answers a {@link RollCall}. */
  record Present(long call, Cleared cleared) implements StateMessage {}

  /**
   * The shards, as bits, of which the sender is no home in that view, and holds no acknowledged
   * write that all homes may lack.
   *
   * @param vouched the shards of which it has lost no acknowledged write that all homes may lack
   * @param writers the first ids of its writers
   */
  record Cleared(long view, Bytes shards, Bytes vouched, List<Long> writers) {}

  /** Asks for rows. */
  record Ask(List<Query> queries) implements StateMessage {}

  /** Answers some queries. */
  record Answers(List<QueryAnswer> answers) implements StateMessage {}

  /** Asks for the first keys, of those in some shards. */
  record ListKeys(long id, List<Integer> shards, String prefix, String after, int limit)
      implements StateMessage {}

  /** The first keys of those shards that this node can answer for. */
  record Keys(long id, List<Integer> shards, List<String> keys) implements StateMessage {}

  /** Changes what feeds bring. A feed is of one shard, and begins with its first place. */
  record Follow(List<Request> requests) implements StateMessage {
    /** What a request is for. */
    public enum Action {
      /** Puts a place into a slot. It is answered by its rows, and then by their changes. */
      START,
      /** Asks for an update of a slot, even if nothing has changed. */
      CONFIRM,
      /** Empties a slot. */
      STOP,
      /** Empties all slots. */
      END_FEED
    }

    /** Only a start has a key and a scope. A node's tickets rise. */
    public record Request(
        Action action, long feed, int slot, long ticket, String key, Bytes scope) {
      /** Any but a start. */
      public Request(Action action, long feed, int slot, long ticket) {
        this(action, feed, slot, ticket, "", Bytes.EMPTY);
      }
    }
  }

  /** News on some feeds. With no updates it is a sign of life. */
  record Updates(List<FeedUpdate> updates) implements StateMessage {}

  /** The shards in which the sender may have facts that the receiver lacks. Needs no answer. */
  record Offers(List<Holding> holdings) implements StateMessage {}

  /** Asks what the receiver holds of shards that the sender is catching up on. */
  record Census(List<Integer> shards) implements StateMessage {}

  /**
   * Answers a {@link Census}.
   *
   * @param view the sender's, or 0 if it has none or cannot use its disk
   * @param isWhole whether its store has all that it has confirmed, as far as it knows
   */
  record Holdings(long view, boolean isWhole, List<Holding> holdings) implements StateMessage {}

  /** Asks for the facts that the sender lacks, up to a weight. */
  record Pull(List<Want> wants, int weight) implements StateMessage {
    /** A shard, with the sender's outline of it, and a digest unless that is empty. */
    public record Want(int shard, Bytes outline, Bytes digest) {
      /** Its size, without framing. */
      public int bytes() {
        return Integer.BYTES + outline.length() + digest.length();
      }
    }
  }

  /**
   * Answers the first few wants of a {@link Pull}.
   *
   * @param view as in {@link Holdings}
   * @param stamp that of the store that they come from
   * @param caughtUp the shards, of these, for which the sender answers reads
   */
  record Supplies(
      long view, long stamp, boolean isWhole, List<Supply> supplies, List<Integer> caughtUp)
      implements StateMessage {}

  /**
   * The sender, a home in that view, has synced all that the receiver held with those hashes.
   *
   * @param heldIn the view that the receiver had when it held that, or 0 if that is not known
   */
  record Covered(long view, long heldIn, List<Holding> holdings) implements StateMessage {}

  /** Asks how far the receiver's writes have come, and which dots it has seen in some shards. */
  record Survey(long id, List<Integer> shards) implements StateMessage {}

  /** Part of the answer to a {@link Survey}, for a shard of which the sender holds anything. */
  record Seen(long survey, int shard, Bytes dots) implements StateMessage {}

  /**
   * Ends the answer to a {@link Survey}.
   *
   * @param begun how many deltas the sender has begun to deliver
   * @param arrived so many of the first of those are no longer on their way to any node
   * @param outOfReach the members that it has no stream to
   * @param awaitsHorizon whether a store that no member has now may yet bring old writes
   */
  record Surveyed(
      long survey,
      long view,
      long begun,
      long arrived,
      List<String> outOfReach,
      boolean awaitsHorizon)
      implements StateMessage {}
}
