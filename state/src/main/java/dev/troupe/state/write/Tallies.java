package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.crdt.Baseline;
import dev.troupe.state.crdt.ByteSink;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.DotAllocator;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.crdt.Share;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.SharesClosed;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.JobQueue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * The running totals of this node's open {@linkplain Share shares} of counters.
 *
 * <p>Invariant: each row of a share holds the sum of all the share's increments so far, whatever
 * resets there have been. So an increment need not know of them, and any delta may be repeated.
 *
 * <p>A share is closed by forgetting it. It stays as it is, and the next increment opens another.
 * One that merely has to make room lies {@linkplain DormantShares dormant}.
 */
final class Tallies {
  private static final int REMEMBERED = 100_000;

  /** Time for the rows that are on their way to reach the home that is answered. */
  private static final Duration BEFORE_ANSWERING = Duration.ofSeconds(1);

  private static final class Tally {
    final Share share;
    long total;

    /**
     * Rows of the share, and their removal intents, that are not yet known to be removed on three
     * disks.
     */
    final Dots standing = new Dots();

    Tally(Share share) {
      this.share = share;
    }

    /** A share's place is its counter's and a number. */
    Bytes encode() {
      long number = share.place().asBuffer().getLong(share.place().length() - Long.BYTES);
      var out = new ByteSink().writeLong(number).writeLong(share.writer()).writeLong(total);
      return out.write(standing.encode()).toBytes();
    }

    static Tally decode(Spot counter, Bytes note) {
      ByteBuffer in = note.asBuffer();
      Bytes place = Places.withNumber(counter.place(), in.getLong());
      var tally = new Tally(new Share(counter.key(), place, in.getLong()));
      tally.total = in.getLong();
      tally.standing.addAll(
          Dots.decode(Bytes.copyOf(note.toArray(), in.position(), in.remaining())));
      return tally;
    }
  }

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final DotAllocator dotAllocator;
  private final RemovalIntents intents;
  private final LinkedHashMap<Spot, Tally> open = new LinkedHashMap<>(16, 0.75f, true);
  private final DormantShares dormant;

  Tallies(
      Host<StateMessage> host,
      StatePeers peers,
      DotAllocator dotAllocator,
      RemovalIntents intents,
      JobQueue store) {
    this.host = host;
    this.peers = peers;
    this.dotAllocator = dotAllocator;
    this.intents = intents;
    dormant = new DormantShares(store, dotAllocator.writer(0));
  }

  void start() {
    dormant.start();
  }

  /** Whether this node has an open share of the counter. */
  boolean isOpen(Mutation.Increment increment) {
    return open.containsKey(counter(increment));
  }

  /** Opens this node's share of a counter if it is dormant, before an observation can end. */
  void wake(Mutation.Increment increment) {
    Spot counter = counter(increment);
    dormant.wake(
        counter,
        note -> {
          if (!open.containsKey(counter)) {
            remember(increment, Tally.decode(counter, note));
          }
        });
  }

  private void remember(Mutation.Increment increment, Tally tally) {
    open.put(counter(increment), tally);
    if (open.size() > REMEMBERED) {
      var oldest = open.pollFirstEntry();
      dormant.put(oldest.getKey(), oldest.getValue().encode());
    }
  }

  /** The delta that adds to this node's share. */
  Delta add(int shard, Mutation.Increment increment) {
    long serial = dotAllocator.next(shard);
    Tally tally = open.get(counter(increment));
    if (tally == null
        || tally.share.writer() != dotAllocator.writer(serial)
        || !Share.hasRoom(tally.total, increment.amount())) {
      Bytes place = Places.withNumber(increment.place(), serial);
      tally = new Tally(new Share(increment.key(), place, dotAllocator.writer(serial)));
      remember(increment, tally);
    }
    tally.total += increment.amount();
    Bytes value = Share.value(tally.total, peers.self().name());
    Row row = dotAllocator.row(increment.key(), tally.share.place(), serial, value);
    Delta delta =
        intents.removing(
            new Delta(shard, List.of(row), Bytes.EMPTY),
            increment.key(),
            increment.place(),
            tally.standing);
    tally.standing.addAll(Dots.of(delta.rows()));
    return delta;
  }

  void onAcknowledged(Mutation.Increment increment, Delta delta) {
    Tally tally = open.get(counter(increment));
    if (tally != null) {
      tally.standing.removeAll(Dots.decode(delta.removed()));
    }
  }

  /** Closes the shares that a home has new baselines of, so that it may remove those in time. */
  void close(NodeId home, List<Row> baselines) {
    var closed = new ArrayList<SharesClosed.Entry>();
    var unknown = new ArrayList<Share>();
    for (Row baseline : baselines) {
      Share share = Baseline.share(baseline);
      if (dotAllocator.isOwn(share.writer())) {
        closed.add(close(share, Baseline.observed(baseline)));
      } else {
        unknown.add(share);
      }
    }
    var answer = new SharesClosed(List.copyOf(closed), List.copyOf(unknown));
    host.schedule(BEFORE_ANSWERING, () -> host.send(home, Lane.REPAIR, answer));
  }

  private SharesClosed.Entry close(Share share, int observed) {
    var counter = new Spot(share.key(), share.counterPlace());
    open.computeIfPresent(counter, (_, tally) -> tally.share.equals(share) ? null : tally);
    dormant.drop(counter);
    int shard = peers.view().shardOf(share.key());
    Dots later = dotAllocator.dotsFrom(shard, share.writer(), observed);
    return new SharesClosed.Entry(shard, share, later.encode());
  }

  private static Spot counter(Mutation.Increment increment) {
    return new Spot(increment.key(), increment.place());
  }
}
