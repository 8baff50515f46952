package dev.troupe.log.seat;

import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogOperation;
import java.util.BitSet;

/** Where this node's {@link LogSeats} voted at one moment. Immutable, so any thread may ask. */
final class Votes {
  static final Votes NONE = new Votes(Rosters.NONE, new BitSet(), new BitSet());

  private final Rosters rosters;
  private final long[] numbers;
  private final BitSet voting;
  private final BitSet homes;

  Votes(Rosters rosters, BitSet voting, BitSet homes) {
    this.rosters = rosters;
    this.voting = (BitSet) voting.clone();
    this.homes = (BitSet) homes.clone();
    numbers = new long[rosters.shards()];
    voting.stream().forEach(shard -> numbers[shard] = rosters.of(shard).number());
  }

  /** After a loss, a log that was open before still has all that it acknowledged. */
  boolean serves(Request request) {
    int shard = request.shard();
    return voting.get(shard)
        && numbers[shard] == request.roster()
        && (request.operation() instanceof LogOperation.Commit
            || !rosters.hasUnacceptedLoss(shard));
  }

  boolean isHome(int shard) {
    return homes.get(shard);
  }
}
