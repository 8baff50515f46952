package dev.troupe.node.metrics;

import dev.troupe.process.runtime.Engine;
import dev.troupe.process.spi.Observer;
import io.micrometer.observation.ObservationRegistry;
import org.jspecify.annotations.Nullable;

/** Turns on what has been asked for of timers and traces. */
public final class Observers {
  private Observers() {}

  /** Call it before the engine's first process is spawned. */
  public static void install(
      Engine engine, boolean timers, @Nullable ObservationRegistry registry) {
    Observer traces = registry == null ? null : new Traces(registry, engine);
    if (timers) {
      engine.observeWith(new Timers(traces));
    } else if (traces != null) {
      engine.observeWith(traces);
    }
  }
}
