package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Floor;
import java.time.Duration;

/**
 * {@linkplain Floor Sweeps} each shard once a period, one after another. A sweep's ballot is a
 * period old, so it passes over the logs that were opened since. One that fails is not repeated.
 */
public final class Sweeps {
  private final Host<?> host;
  private final Merges merges;
  private final Duration period;

  private int next = -1;

  public Sweeps(Host<?> host, Merges merges, Duration period) {
    this.host = host;
    this.merges = merges;
    this.period = period;
  }

  /** The cluster uses logs. */
  public void ensureStarted() {
    if (next < 0) {
      next = host.random().nextInt(merges.seats.shards());
      sweepLater();
    }
  }

  private void sweepLater() {
    host.schedule(period.dividedBy(merges.seats.shards()), this::sweep);
  }

  private void sweep() {
    merges.sweep(next, Ballot.ofSweep(merges.wallMillis.getAsLong() - period.toMillis()));
    next = (next + 1) % merges.seats.shards();
    sweepLater();
  }
}
