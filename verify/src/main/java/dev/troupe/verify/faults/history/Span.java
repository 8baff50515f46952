package dev.troupe.verify.faults.history;

import java.util.stream.Stream;

/** A stretch of a run. */
public record Span(long from, long to) {
  /** Negative if it ends before it begins. */
  public long length() {
    return to - from;
  }

  /** Both ends count. */
  public boolean contains(long time) {
    return from <= time && time <= to;
  }

  /** Whether all of the other lies in this. */
  public boolean covers(Span other) {
    return from <= other.from && other.to <= to;
  }

  /** Whether they have a moment in common. */
  public boolean meets(Span other) {
    return from <= other.to && other.from <= to;
  }

  /** How much they have in common. */
  public long overlap(Span other) {
    return Math.max(0, Math.min(to, other.to) - Math.max(from, other.from));
  }

  /** What lies before and after the other. */
  public Stream<Span> without(Span other) {
    return Stream.of(
            new Span(from, Math.min(to, other.from)), new Span(Math.max(from, other.to), to))
        .filter(rest -> rest.length() > 0);
  }

  @Override
  public String toString() {
    return "%.3f-%.3f s".formatted(from / 1e6, to / 1e6);
  }
}
