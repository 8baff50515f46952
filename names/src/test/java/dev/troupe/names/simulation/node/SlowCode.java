package dev.troupe.names.simulation.node;

import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when an entity's code takes seconds. One entity does that rarely, or its mail would never
 * be due.
 */
final class SlowCode {
  /** What can be slow, how rarely, and for how long at most. */
  enum Part {
    HANDLER(300, 8),
    SAVE(30, 8),
    IDLE(30, 4),
    STOP_HOOK(10, 12);

    private final int oneIn;
    private final int seconds;

    Part(int oneIn, int seconds) {
      this.oneIn = oneIn;
      this.seconds = seconds;
    }
  }

  private static final long BETWEEN_TWO = Duration.ofSeconds(40).toNanos();

  private final Simulation simulation;
  private final Map<String, Long> notBefore = new HashMap<>();
  private final Set<String> slowHooks = new HashSet<>();
  private boolean ended;

  SlowCode(Simulation simulation) {
    this.simulation = simulation;
    ended = simulation.random().nextInt(3) == 0;
  }

  /** How long that part takes this time, which is mostly zero. */
  Duration draw(String name, Part part) {
    boolean isOrdered = part == Part.STOP_HOOK && slowHooks.remove(name);
    if (!mayBeSlow(name) || !(isOrdered || simulation.random().nextInt(part.oneIn) == 0)) {
      return Duration.ZERO;
    }
    simulation.count("slow code: " + part);
    notBefore.put(name, simulation.now() + BETWEEN_TWO);
    return Duration.ofMillis(simulation.random().nextInt(500, 1_000 * part.seconds));
  }

  /** Makes the entity's next stop hook slow, or returns false. */
  boolean orderSlowHook(String name) {
    return mayBeSlow(name) && slowHooks.add(name);
  }

  void end() {
    ended = true;
  }

  private boolean mayBeSlow(String name) {
    return !ended && simulation.now() >= notBefore.getOrDefault(name, Long.MIN_VALUE);
  }
}
