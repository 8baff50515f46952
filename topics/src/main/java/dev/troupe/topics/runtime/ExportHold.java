package dev.troupe.topics.runtime;

import dev.troupe.log.runtime.DurableKind;
import dev.troupe.topics.Position;
import dev.troupe.topics.owner.StuckExport;
import dev.troupe.topics.wire.TopicName;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Keeps a kind's messages on the disks while they are to be exported again. The disks then fill, so
 * it tells the operator what stands in the way. Thread-safe.
 */
final class ExportHold {
  private record Failure(String cause, long since) {}

  private final String kind;
  private final DurableKind<?> stored;
  private final LongSupplier clock;
  private final Map<String, Failure> failures = new HashMap<>();
  private boolean isOn;

  ExportHold(String kind, DurableKind<?> stored, LongSupplier clock) {
    this.kind = kind;
    this.stored = stored;
    this.clock = clock;
  }

  synchronized void set(boolean holds) {
    if (holds != isOn) {
      isOn = holds;
      failures.clear();
      stored.keepUnmarked(holds);
    }
  }

  /**
   * These topics were to be exported again, and those in {@code failed} were not, for its cause.
   */
  synchronized void onTried(List<String> ids, Map<String, String> failed) {
    for (String id : ids) {
      if (isOn && failed.get(id) instanceof String cause) {
        long since = failures.get(id) instanceof Failure first ? first.since() : clock.getAsLong();
        failures.put(id, new Failure(cause, since));
      } else {
        failures.remove(id);
      }
    }
  }

  synchronized List<StuckExport> stuck() {
    return failures.entrySet().stream()
        .map(
            it ->
                new StuckExport(
                    new TopicName(kind, it.getKey()).toString(),
                    new Position(0, 0),
                    "its earlier messages cannot be exported again, so none of its kind expires: "
                        + it.getValue().cause(),
                    Duration.ofNanos(clock.getAsLong() - it.getValue().since())))
        .toList();
  }
}
