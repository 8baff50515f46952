package dev.troupe.tidewire.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** A Poisson process between two times, whose rate surges may multiply. It never reads a clock. */
public final class Arrivals {
  private final RandomGenerator random;
  private final double rate;
  private final double until;
  private final List<Event.Surge> surges;
  private double time;
  private double currentRate;
  private double nextChange;
  private double rampFrom = Double.NEGATIVE_INFINITY;
  private double rampSeconds;

  /** {@code rate} arrivals a second, from {@code from} to {@code until}. */
  public Arrivals(
      RandomGenerator random, double rate, double from, double until, List<Event.Surge> surges) {
    this.random = random;
    this.rate = rate;
    this.until = until;
    this.surges = surges;
    enter(from);
  }

  /** Lets the rate rise evenly from 0, for so many seconds from a time on. */
  public Arrivals withRamp(double from, double seconds) {
    rampFrom = from;
    rampSeconds = seconds;
    return this;
  }

  /** The time of the next arrival, or infinity once there are no more. */
  public double next() {
    while (time < until) {
      double next = time + random.nextExponential() / currentRate;
      if (next >= nextChange) {
        // The process has no memory, so it may start afresh where the rate changes.
        enter(nextChange);
        continue;
      }
      time = next;
      double elapsed = next - rampFrom;
      if (elapsed >= rampSeconds || random.nextDouble() * rampSeconds < elapsed) {
        return next;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  private void enter(double start) {
    time = start;
    currentRate = rate;
    nextChange = until;
    for (Event.Surge surge : surges) {
      if (surge.covers(start)) {
        currentRate *= surge.factor();
        nextChange = Math.min(nextChange, surge.until());
      } else if (surge.at() > start) {
        nextChange = Math.min(nextChange, surge.at());
      }
    }
  }
}
