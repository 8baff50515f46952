package dev.troupe.topics.wire;

import dev.troupe.process.runtime.Engine;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The time of day by the clock that is furthest ahead of all that this node has heard of, also
 * through others. Thread-safe.
 *
 * <p>Invariant: it is never ahead of what the nodes in reach have been told by more than a moment.
 * So when a node is lost, the others go on from its time. For that the machine's own time of day is
 * read only once, since it may jump.
 */
public final class LatestTime {
  /** Clocks that differ in rate by 1% part by as much as is passed on at once in this time. */
  private static final long BETWEEN_TELLINGS = Duration.ofSeconds(10).toNanos();

  private static final long PASSED_ON_AT_ONCE_MICROS = 100_000;

  private final Engine engine;
  private final Collection<Link> links;

  /** By how many microseconds it is ahead of the engine's steady clock. */
  private final AtomicLong lead;

  private final AtomicBoolean isShared = new AtomicBoolean();

  LatestTime(Engine engine, Collection<Link> links, long millisSince1970) {
    this.engine = engine;
    this.links = links;
    lead = new AtomicLong(TimeUnit.MILLISECONDS.toMicros(millisSince1970) - steadyMicros());
  }

  /** The microseconds since 1970. */
  public long micros() {
    return steadyMicros() + lead.get();
  }

  /** Tells the other nodes from now on. A cluster that numbers nothing by it is spared that. */
  public void share() {
    if (isShared.compareAndSet(false, true)) {
      engine.execute(this::tellAgainAndAgain);
    }
  }

  void onHeard(long micros) {
    long heardLead = micros - steadyMicros();
    if (heardLead - lead.getAndAccumulate(heardLead, Math::max) > PASSED_ON_AT_ONCE_MICROS) {
      engine.execute(() -> links.forEach(this::tell));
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

  private void tell(Link link) {
    link.send(new TopicMessage.Time(micros()));
  }

  private long steadyMicros() {
    return TimeUnit.NANOSECONDS.toMicros(engine.nanoTime());
  }
}
