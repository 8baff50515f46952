package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;

/** A read, and which writes it had to show. */
record Reading(Entry<?> entry, String source, long began, Weather weather, long clockError) {
  /** Whether the write was made in time to be seen at all. */
  boolean maySee(Attempt write) {
    return !write.isRefused() && write.start().time() <= entry.time() + clockError;
  }

  /**
   * Whether the write was acknowledged, and the replicas have had their time to converge since. An
   * agreed read gives them none.
   */
  boolean mustSee(Attempt write) {
    if (!write.isAcknowledged() || write.span().to() > began) {
      return false;
    }
    if (source.equals("agreed") && write.span().to() + clockError <= began) {
      return true;
    }
    if (source.equals("subscription")) {
      // A subscriber hears nothing while it is cut off, and changes replica after a second.
      var lately = new Span(began - 6 * RunClock.SECOND, began);
      return weather.isWhole(lately)
          && weather.settled(Math.max(write.span().to(), lately.from()))
              <= began - 2 * RunClock.SECOND;
    }
    return weather.settled(write.span().to()) <= began
        || weather.survivorsConverged(write.span(), new Span(began, entry.time()));
  }

  @Override
  public String toString() {
    return entry.toString();
  }
}
