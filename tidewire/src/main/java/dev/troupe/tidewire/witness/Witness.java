package dev.troupe.tidewire.witness;

import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.World;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** What the {@link Tally tallies} of one node share: the clock, the ledger and the histograms. */
public final class Witness {
  private static final Series[] SERIES = Series.values();

  private final World world;
  private final int node;
  private final boolean separateClocks;
  private final LongSupplier clock;
  private final Consumer<Entry> ledger;
  private final long warmup;
  private final Latencies latencies = new Latencies();
  private final Breaks breaks = new Breaks();
  private final LongAdder untimed = new LongAdder();
  private final LongAdder localHops = new LongAdder();
  private final LongAdder crossingHops = new LongAdder();
  private final LongAdder waiting = new LongAdder();

  /** The ordinal of each room's series. Races are harmless: it only ever turns to affected. */
  private final byte[] seriesOfRoom;

  /** For each node, whether no fault ever touches it, this node, or the way between them. */
  private final boolean[] calm;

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
    calm = new boolean[world.workload().nodesEver()];
    for (int other = 0; other < calm.length; other++) {
      calm[other] = isCalm(other);
    }
    seriesOfRoom = new byte[world.roomsEver()];
    for (int room = 0; room < seriesOfRoom.length; room++) {
      Series series = world.isHot(room) ? Series.HOT : Series.ofSize(world.size(room));
      seriesOfRoom[room] = (byte) (calm[world.home(room)] ? series : series.affected()).ordinal();
    }
  }

  /** The tag for a post that is made on this node. */
  public long stamp(long due, boolean slow, int room, String author, String text) {
    return Stamp.of(due + warmup, node, slow, room, author, text);
  }

  /** Counts a message to or from a room, if its post was due after the warm-up. */
  public void countHop(int room, long tag) {
    if (Stamp.sinceStart(tag) >= warmup) {
      (world.home(room) == node ? localHops : crossingHops).increment();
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

  /** Takes the count of messages to or from rooms that started on this node. */
  public long drainLocalHops() {
    return localHops.sumThenReset();
  }

  /** Takes the count of messages to or from rooms that started on other nodes. */
  public long drainCrossingHops() {
    return crossingHops.sumThenReset();
  }

  /** How many rooms of how many sessions are not live at present. */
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

  void time(int room, long tag, boolean slow) {
    long due = Stamp.sinceStart(tag) - warmup;
    int poster = Stamp.node(tag);
    if (separateClocks && poster != node) {
      untimed.add(due < 0 ? 0 : 1);
      return;
    }
    Series series = SERIES[seriesOfRoom[room]];
    if (due < 0) {
      series = Series.WARM_UP;
    } else if (separateClocks && world.home(room) != node) {
      series = Series.ROUND_TRIP;
    } else if (slow || Stamp.isSlow(tag) || !calm[poster]) {
      series = affected(series);
    }
    latencies.record(series, now() - due);
  }

  /** A room that has broken may have moved, so its deliveries are no longer a bystander's. */
  void markBroken(int room) {
    seriesOfRoom[room] = (byte) affected(SERIES[seriesOfRoom[room]]).ordinal();
  }

  private static Series affected(Series series) {
    return series.compareTo(Series.HOT) <= 0 ? series.affected() : series;
  }

  private boolean isCalm(int other) {
    return world.workload().events(Event.Fault.class).stream()
        .noneMatch(fault -> fault.comesBetween(node, other));
  }
}
