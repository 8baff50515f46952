package dev.troupe.tidewire.witness;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Latencies in microseconds, by {@link Series}. Threads seldom share a histogram. */
public final class Latencies {
  private static final int STRIPES = 16;
  private static final int DIGITS = 2;
  private static final long LONGEST = 600_000_000;
  private static final Series[] SERIES = Series.values();

  /** Each latency goes to one series. A room's size is the one that it starts with. */
  public enum Series {
    BELOW_10,
    BELOW_100,
    BELOW_1000,
    FROM_1000,
    HOT,
    /** The same five, with a hop on a faulty node, in a room that broke, or to a slow session. */
    AFFECTED_BELOW_10,
    AFFECTED_BELOW_100,
    AFFECTED_BELOW_1000,
    AFFECTED_FROM_1000,
    AFFECTED_HOT,
    /** On separate clocks: back to the poster's node from a room on another. */
    ROUND_TRIP,
    WARM_UP,
    /** Joins and leaves. */
    WRITE;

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

  private final AtomicReferenceArray<Recorder> recorders =
      new AtomicReferenceArray<>(SERIES.length * STRIPES);

  /** A histogram that these can be added to. */
  public static Histogram histogram() {
    return new Histogram(DIGITS);
  }

  /** Adds one latency, from any thread. */
  public void record(Series series, long micros) {
    int index = series.ordinal() * STRIPES + (int) Thread.currentThread().threadId() % STRIPES;
    Recorder recorder = recorders.get(index);
    if (recorder == null) {
      recorders.compareAndSet(index, null, new Recorder(LONGEST, DIGITS));
      recorder = recorders.get(index);
    }
    recorder.recordValue(Math.clamp(micros, 0, LONGEST));
  }

  /** Takes all that was recorded since the last call. */
  public Map<Series, Histogram> drain() {
    Map<Series, Histogram> drained = new TreeMap<>();
    for (int index = 0; index < recorders.length(); index++) {
      Recorder recorder = recorders.get(index);
      if (recorder != null) {
        drained
            .computeIfAbsent(SERIES[index / STRIPES], _ -> histogram())
            .add(recorder.getIntervalHistogram());
      }
    }
    drained.values().removeIf(histogram -> histogram.getTotalCount() == 0);
    return drained;
  }
}
