package dev.troupe.log.store;

import java.time.Duration;

/**
 * What waits in one of the store's queues.
 *
 * @param age that of the oldest, or zero
 */
public record QueueLoad(int depth, Duration age) {
  static QueueLoad of(int depth, long oldestSince, long now) {
    return new QueueLoad(depth, Duration.ofNanos(depth == 0 ? 0 : Math.max(0, now - oldestSince)));
  }
}
