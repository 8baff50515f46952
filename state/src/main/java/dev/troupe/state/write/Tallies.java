package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import dev.troupe.state.message.Answer;
import dev.troupe.state.peer.Peers;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * This node's shares of counters. A share is a run of rows at one place, each holding the total so
 * far and removing those before it, so any delta may be repeated and the newest one is enough.
 *
 * <p>A share that is forgotten here simply stays as it is, and the next increment starts another.
 * That is also what happens when no home can say whether the counter was reset.
 */
final class Tallies {
  private static final int REMEMBERED = 100_000;
  private static final long NEVER = -1;

  private static final class Share {
    final long first;
    long latest;
    long total;

    /** The {@linkplain Peers#epoch epoch} in which it was begun, if no home has answered since. */
    long homelessIn = NEVER;

    /** Rows of the run, and their traces, that are not yet known to be removed on three disks. */
    final Dots standing = new Dots();

    Share(long first) {
      this.first = first;
    }
  }

  private final Peers peers;
  private final Mint mint;
  private final Traces traces;
  private final LinkedHashMap<Spot, Share> shares = new LinkedHashMap<>(16, 0.75f, true);

  Tallies(Peers peers, Mint mint, Traces traces) {
    this.peers = peers;
    this.mint = mint;
    this.traces = traces;
  }

  /** The dot of the newest total, encoded; or nothing. */
  Bytes latestDot(Mutation.Increment increment) {
    Share share = shares.get(counter(increment));
    return share == null ? Bytes.EMPTY : mint.dot(share.latest).encode();
  }

  /**
   * The delta that adds to a share.
   *
   * @param seen tells whether a former {@link #latestDot} is removed. If that is still the latest
   *     then somebody has reset the counter, and the share starts from zero
   */
  Delta add(int shard, Mutation.Increment increment, Answer seen) {
    long serial = mint.next(shard);
    Share share = shares.get(counter(increment));
    if (share == null
        || mint.writer(share.first) != mint.writer(serial)
        || seen.removed().equals(latestDot(increment))
        || !(seen.caughtUp() || share.homelessIn == peers.epoch())) {
      share = new Share(serial);
      shares.put(counter(increment), share);
      if (shares.size() > REMEMBERED) {
        shares.pollFirstEntry();
      }
    }
    share.homelessIn = seen.caughtUp() ? NEVER : peers.epoch();
    share.latest = serial;
    share.total += increment.amount();
    Bytes place = Places.withNumber(increment.place(), share.first);
    Row row = mint.row(increment.key(), place, serial, Places.withNumber(Bytes.EMPTY, share.total));
    Delta delta =
        traces.removing(
            new Delta(shard, List.of(row), Bytes.EMPTY),
            increment.key(),
            increment.place(),
            share.standing);
    share.standing.addAll(Dots.of(delta.rows()));
    return delta;
  }

  void onAcknowledged(Mutation.Increment increment, Delta delta) {
    Share share = shares.get(counter(increment));
    if (share != null) {
      share.standing.removeAll(Dots.decode(delta.removed()));
    }
  }

  private static Spot counter(Mutation.Increment increment) {
    return new Spot(increment.key(), increment.place());
  }
}
