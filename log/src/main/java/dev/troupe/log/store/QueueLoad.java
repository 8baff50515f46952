package dev.troupe.log.store;

import java.time.Duration;

/**
 * What waits in one of the store's queues.
 *
 * @param age that of the oldest, or zero
 */
public record QueueLoad(int depth, Duration age) {
  static final QueueLoad NONE = new QueueLoad(0, Duration.ZERO);

  QueueLoad plus(QueueLoad other) {
    return new QueueLoad(depth + other.depth, age.compareTo(other.age) < 0 ? other.age : age);
  }

  static QueueLoad of(int depth, long oldestSince, long now) {
    return new QueueLoad(depth, Duration.ofNanos(depth == 0 ? 0 : Math.max(0, now - oldestSince)));
  }
}
