package dev.troupe.tidewire.witness;

import dev.troupe.tidewire.ledger.Stripes;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Latencies in microseconds, by {@link Series}. Threads seldom share a histogram. */
public final class Latencies {
  private static final int DIGITS = 2;
  private static final long LONGEST = 600_000_000;
  private static final Series[] SERIES = Series.values();

  /** Each latency goes to one series. A room's size is the one that it starts with. */
  public enum Series {
    BELOW_10,
    BELOW_100,
    BELOW_1000,
    FROM_1000,
    /** The same four, for deliveries that are not a bystander's. */
    AFFECTED_BELOW_10,
    AFFECTED_BELOW_100,
    AFFECTED_BELOW_1000,
    AFFECTED_FROM_1000,
    /** In any hot room. Each of those has a histogram of its own as well. */
    HOT,
    /** On separate clocks: back to the poster's node from a room on another. */
    ROUND_TRIP,
    AFFECTED_ROUND_TRIP,
    /** Of posts that fell due while their client was away, or knew that it was cut off. */
    REPLAYED,
    WARM_UP,
    /** Joins and leaves. */
    WRITE,
    /** From a session's start until all its rooms are live, while no event is felt. */
    CALM_SIGN_IN,
    /** The same at any other time. */
    AFFECTED_SIGN_IN,
    /** From the attempt that was accepted until the post is back at its author. */
    ACCEPTED;

    /** The same size of room, affected. */
    public Series affected() {
      return SERIES[ordinal() + AFFECTED_BELOW_10.ordinal()];
    }

    static Series ofSize(int members) {
      return members < 10
          ? BELOW_10
          : members < 100 ? BELOW_100 : members < 1000 ? BELOW_1000 : FROM_1000;
    }
  }

  /** The histograms that are not empty: by series, and by the number of a hot room's event. */
  public record Drained(Map<Series, Histogram> series, Map<Integer, Histogram> hotRooms) {}

  private final Stripes stripes = new Stripes();

  /** For each stripe, one for each series but {@link Series#HOT}, and then for each hot room. */
  private final @Nullable Histogram[][] histograms;

  Latencies(int hotRooms) {
    histograms = new Histogram[Stripes.COUNT][SERIES.length + hotRooms];
  }

  /** A histogram that these can be added to. */
  public static Histogram histogram() {
    return new Histogram(DIGITS);
  }

  /** Adds one latency, from any thread. */
  public void record(Series series, long micros) {
    record(series.ordinal(), micros);
  }

  void recordHot(int hotRoom, long micros) {
    record(SERIES.length + hotRoom, micros);
  }

  private void record(int row, long micros) {
    int stripe = stripes.takeAny();
    Histogram histogram = histograms[stripe][row];
    if (histogram == null) {
      histogram = new Histogram(LONGEST, DIGITS);
      histograms[stripe][row] = histogram;
    }
    histogram.recordValue(Math.clamp(micros, 0, LONGEST));
    stripes.giveBack(stripe);
  }

  /** Takes all that was recorded since the last call. */
  public Drained drain() {
    Drained drained = new Drained(new TreeMap<>(), new TreeMap<>());
    for (int stripe = 0; stripe < Stripes.COUNT; stripe++) {
      stripes.take(stripe);
      for (int row = 0; row < histograms[stripe].length; row++) {
        if (histograms[stripe][row] instanceof Histogram recent && recent.getTotalCount() > 0) {
          Series series = row < SERIES.length ? SERIES[row] : Series.HOT;
          drained.series.computeIfAbsent(series, _ -> histogram()).add(recent);
          if (row >= SERIES.length) {
            drained.hotRooms.computeIfAbsent(row - SERIES.length, _ -> histogram()).add(recent);
          }
          recent.reset();
        }
      }
      stripes.giveBack(stripe);
    }
    return drained;
  }
}
