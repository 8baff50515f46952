package dev.troupe.benchmarks;

import java.util.Map;

/** One measurement, which runs in a JVM of its own and checks every answer that it counts. */
@FunctionalInterface
interface Measurement {
  /** Returns its figure under {@code key}, and any others that help to read it. */
  Map<String, Number> take(String key) throws Exception;
}
