package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import java.time.Duration;

/** Opens the store of a start, and gives its seats the votes that the last start has left them. */
public record Resumption(Host<?> host, LogSeats seats, StorePipeline store, LossMark lossMark) {
  private static final Duration BETWEEN_ATTEMPTS = Duration.ofSeconds(1);

  /** Call it once, when the seats know that logs are in use. */
  public void start() {
    store.submit(
        JobPriority.READ,
        _ -> true,
        _ -> {
          if (!lossMark.isSet()) {
            seats.resume(store.witness().inherited());
          }
          seats.recordVotesIn(store.witness());
        },
        () -> host.schedule(BETWEEN_ATTEMPTS, this::start));
  }
}
