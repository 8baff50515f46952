package dev.troupe.topics.wire;

import dev.troupe.process.spi.TaskEngine;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The time of day by the clock that is furthest ahead of all that this node has heard of, also
 * through others. Thread-safe.
 *
 * <p>Invariant: it is never ahead of what the nodes in reach have been told by more than a moment.
 * So when a node is lost, the others go on from its time. For that the machine's own time of day is
 * read only once, since it may jump. And it is never ahead of what this node has noted, unless the
 * disk is slow. So it goes on after a restart of all nodes too.
 */
public final class LatestTime {
  /** Clocks that differ in rate by 1% part by as much as is passed on at once in this time. */
  private static final long BETWEEN_TELLINGS = Duration.ofSeconds(10).toNanos();

  private static final long PASSED_ON_AT_ONCE_MICROS = 100_000;

  private static final long BETWEEN_NOTES = Duration.ofSeconds(2).toNanos();

  /** A note holds until the next is on disk. A restart that is quicker skips the rest. */
  private static final long NOTED_AHEAD_MICROS = 4_000_000;

  private final TaskEngine engine;
  private final Collection<Link> links;

  /** By how many microseconds it is ahead of the engine's steady clock. */
  private final AtomicLong lead;

  private final AtomicBoolean isShared = new AtomicBoolean();
  private volatile @Nullable LongConsumer notes;
  private volatile LongSupplier peaks = () -> 0;

  LatestTime(TaskEngine engine, Collection<Link> links, long millisSince1970) {
    this.engine = engine;
    this.links = links;
    lead = new AtomicLong(TimeUnit.MILLISECONDS.toMicros(millisSince1970) - steadyMicros());
  }

  /** The microseconds since 1970. */
  public long micros() {
    return steadyMicros() + lead.get();
  }

  /** The latest date that a message may have got before the clocks were set back, or 0. */
  public long peakMillis() {
    return peaks.getAsLong();
  }

  public void takePeaksFrom(LongSupplier clocks) {
    peaks = clocks;
  }

  /** Goes on from the last note of an earlier start, and makes notes once it is shared. */
  public void keep(long lastNote, LongConsumer notes) {
    lead.accumulateAndGet(lastNote - steadyMicros(), Math::max);
    this.notes = notes;
  }

  /** Tells the other nodes from now on. A cluster that numbers nothing by it is spared that. */
  public void share() {
    if (isShared.compareAndSet(false, true)) {
      engine.execute(this::tellAgainAndAgain);
      noteAgainAndAgain();
    }
  }

  void onHeard(long micros) {
    long heardLead = micros - steadyMicros();
    if (heardLead - lead.getAndAccumulate(heardLead, Math::max) > PASSED_ON_AT_ONCE_MICROS) {
      engine.execute(() -> links.forEach(this::tell));
      note();
    }
    share();
  }

  /** For a link that is among the others by now. */
  void onOpened(Link link) {
    if (isShared.get()) {
      engine.execute(() -> tell(link));
    }
  }

  private void tellAgainAndAgain() {
    links.forEach(this::tell);
    engine.clock().after(BETWEEN_TELLINGS, () -> engine.execute(this::tellAgainAndAgain));
  }

  private void noteAgainAndAgain() {
    if (notes != null) {
      note();
      engine.clock().after(BETWEEN_NOTES, () -> engine.execute(this::noteAgainAndAgain));
    }
  }

  private void note() {
    if (notes instanceof LongConsumer kept) {
      kept.accept(micros() + NOTED_AHEAD_MICROS);
    }
  }

  private void tell(Link link) {
    link.send(new TopicMessage.Time(micros()));
  }

  private long steadyMicros() {
    return TimeUnit.NANOSECONDS.toMicros(engine.nanoTime());
  }
}
