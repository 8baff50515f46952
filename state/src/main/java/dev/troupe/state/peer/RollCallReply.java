package dev.troupe.state.peer;

import dev.troupe.state.message.StateMessage.Cleared;
import java.util.BitSet;
import java.util.List;

/** What another node has last said in a roll call, on its present stream. See {@link Cleared}. */
final class RollCallReply {
  long view;
  BitSet cleared = new BitSet();
  BitSet vouched = new BitSet();
  List<Long> writers = List.of();

  /** The last of this node's calls that it has answered. */
  long answeredCall;

  /** Returns whether that may change of which shards it is a holder. */
  boolean update(Cleared told) {
    BitSet shards = BitSet.valueOf(told.shards().toArray());
    boolean isNews = view != told.view() || !cleared.equals(shards);
    view = told.view();
    cleared = shards;
    vouched = BitSet.valueOf(told.vouched().toArray());
    writers = told.writers();
    return isNews;
  }
}
