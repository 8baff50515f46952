package dev.troupe.cluster.simulation.processes;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * For how long the application's own code has held up the mail of each name. A message in a mailbox
 * has no deadline, so that time does not count.
 */
final class Holdups {
  private final Map<String, Long> totals = new HashMap<>();

  void add(String name, long nanos) {
    totals.merge(name, nanos, Long::sum);
  }

  /** The total so far for both ends of a message. */
  long of(Send send) {
    return of(send.sender.name) + ofTarget(send);
  }

  long ofTarget(Send send) {
    return switch (send.target) {
      case Target.ByPid(Participant process) -> of(process.name);
      case Target.ByName(String name) -> of(name);
    };
  }

  private long of(@Nullable String name) {
    return totals.getOrDefault(name, 0L);
  }
}
