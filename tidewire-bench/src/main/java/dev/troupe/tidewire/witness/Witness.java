package dev.troupe.tidewire.witness;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.workload.Impact;
import dev.troupe.tidewire.workload.World;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the {@link Tally tallies} of one node share: the clock, the ledger and the histograms. */
public final class Witness {
  private static final Series[] SERIES = Series.values();
  private static final long SLOW_SIGN_IN_MICROS = 1_000_000;

  private final World world;
  private final int node;
  private final boolean separateClocks;
  private final LongSupplier clock;
  private final Consumer<Entry> ledger;
  private final long warmup;
  private final Latencies latencies;
  private final Breaks breaks = new Breaks();
  private final LongAdder untimed = new LongAdder();
  private final LongAdder localHops = new LongAdder();
  private final LongAdder crossingHops = new LongAdder();
  private final LongAdder waiting = new LongAdder();
  private final LongAdder replayed = new LongAdder();
  private final Impact impact;

  /** The ordinal of each room's series. */
  private final byte[] seriesOfRoom;

  private volatile @Nullable Backup backup;

  /**
   * A witness on {@code node}.
   *
   * @param separateClocks time only the posts made on this node
   * @param clock microseconds from the end of the warm-up
   */
  public Witness(
      World world, int node, boolean separateClocks, LongSupplier clock, Consumer<Entry> ledger) {
    this.world = world;
    this.node = node;
    this.separateClocks = separateClocks;
    this.clock = clock;
    this.ledger = ledger;
    this.warmup = Math.round(world.workload().warmup() * 1e6);
    impact = new Impact(world);
    latencies = new Latencies(world.roomsEver() - world.workload().rooms());
    seriesOfRoom = new byte[world.roomsEver()];
    for (int room = 0; room < seriesOfRoom.length; room++) {
      Series series = world.isHot(room) ? Series.HOT : Series.ofSize(world.size(room));
      seriesOfRoom[room] = (byte) series.ordinal();
    }
  }

  /** The tag for a post of one of these clients. */
  public long stamp(long due, Tally poster, int room, String author, String text) {
    boolean affected = impact.touchesClient(poster.userNumber(), poster.isSlow(), due, due);
    return Stamp.of(due + warmup, poster.node(), affected, room, author, text);
  }

  /** Whether a tag is that of this very post. */
  public boolean isStampOf(long tag, long due, int room, String author, String text) {
    return due(tag) == due && Stamp.vouchesFor(tag, room, author, text);
  }

  /** From now on every change of a client's state is told to {@code backup}. */
  public void backUpTo(Backup backup) {
    this.backup = backup;
  }

  /** Counts a message to or from a room, if its post was due after the warm-up. */
  public void countHop(int room, long tag) {
    if (Stamp.sinceStart(tag) >= warmup) {
      (world.home(room) == node ? localHops : crossingHops).increment();
    }
  }

  /** Times a post that is back at its author, from when it was due unless it was sent later. */
  public void timeAccepted(long tag, @Nullable Long sentAt) {
    long from = sentAt != null ? sentAt : due(tag);
    if (from >= 0 && (!separateClocks || Stamp.node(tag) == node)) {
      latencies.record(Series.ACCEPTED, now() - from);
    }
  }

  /** The latencies that have not been drained yet. */
  public Latencies latencies() {
    return latencies;
  }

  /** What has gone wrong so far. */
  public Breaks breaks() {
    return breaks;
  }

  /** Takes the count of deliveries that could not be timed. */
  public long drainUntimed() {
    return untimed.sumThenReset();
  }

  /** Takes the count of replayed deliveries, timed or not. */
  public long drainReplayed() {
    return replayed.sumThenReset();
  }

  /** Takes the count of messages to or from rooms that started on this node. */
  public long drainLocalHops() {
    return localHops.sumThenReset();
  }

  /** Takes the count of messages to or from rooms that started on other nodes. */
  public long drainCrossingHops() {
    return crossingHops.sumThenReset();
  }

  /** How many clients are signing in, or have a room that is not live. */
  public long waiting() {
    return waiting.sum();
  }

  int node() {
    return node;
  }

  long now() {
    return clock.getAsLong();
  }

  void enter(Entry entry) {
    ledger.accept(entry);
  }

  void countWaiting(int change) {
    waiting.add(change);
  }

  @Nullable Backup backup() {
    return backup;
  }

  /** The node on which the post with this tag was made. */
  public static int nodeOf(long tag) {
    return Stamp.node(tag);
  }

  /** When the post with this tag was due. */
  public long due(long tag) {
    return Stamp.sinceStart(tag) - warmup;
  }

  void timeDelivery(Tally client, int room, long tag, long now, boolean isReplayed) {
    long due = due(tag);
    int poster = Stamp.node(tag);
    if (isReplayed && due >= 0) {
      replayed.increment();
    }
    if (separateClocks && poster != node) {
      untimed.add(due < 0 ? 0 : 1);
    } else if (due < 0 || isReplayed) {
      latencies.record(due < 0 ? Series.WARM_UP : Series.REPLAYED, now - due);
    } else if (world.isHot(room)) {
      latencies.recordHot(room - world.workload().rooms(), now - due);
    } else {
      boolean affected =
          Stamp.isAffected(tag)
              || impact.touchesPath(poster, room, client.node(), due, now)
              || impact.touchesReceiver(
                  client.userNumber(), client.isSlow(), client.node(), due, now);
      latencies.record(series(room, affected), now - due);
    }
  }

  void timeSignIn(Tally client, long from, long to) {
    if (from >= 0) {
      Series series = impact.isCalm(from, to) ? Series.CALM_SIGN_IN : Series.AFFECTED_SIGN_IN;
      latencies.record(series, to - from);
      if (to - from > SLOW_SIGN_IN_MICROS) {
        enter(new Entry.SlowSignIn(client.userNumber(), client.seat(), from, to));
      }
    }
  }

  private Series series(int room, boolean affected) {
    if (separateClocks && world.home(room) != node) {
      return affected ? Series.AFFECTED_ROUND_TRIP : Series.ROUND_TRIP;
    }
    Series bySize = SERIES[seriesOfRoom[room]];
    return affected ? bySize.affected() : bySize;
  }
}
