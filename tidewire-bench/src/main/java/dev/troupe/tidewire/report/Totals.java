package dev.troupe.tidewire.report;

import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Some samples added up: those of a second, of a node or of a whole run. */
public final class Totals {
  /** The deliveries that the headline latency is of. */
  static final Set<Series> MEASURED = EnumSet.range(Series.BELOW_10, Series.HOT);

  /** The deliveries that no fault should be felt by. A hot room has a target of its own. */
  static final Set<Series> BYSTANDERS =
      EnumSet.of(
          Series.BELOW_10,
          Series.BELOW_100,
          Series.BELOW_1000,
          Series.FROM_1000,
          Series.ROUND_TRIP);

  static final Set<Series> ROUND_TRIPS = EnumSet.of(Series.ROUND_TRIP, Series.AFFECTED_ROUND_TRIP);
  static final Set<Series> SIGN_INS = EnumSet.of(Series.CALM_SIGN_IN, Series.AFFECTED_SIGN_IN);
  private static final Set<Series> TIMED = EnumSet.range(Series.BELOW_10, Series.WARM_UP);

  private final Map<Integer, Histogram> hotRooms = new HashMap<>();
  private final Map<Series, Histogram> latencies = new EnumMap<>(Series.class);
  private int samples;
  private long untimed;
  private long localHops;
  private long crossingHops;
  private long replayed;
  private long setbacks;
  private long overflows;
  private double mostBusy;
  private double cpuSeconds;
  private double residentMb;
  private double heapMb;
  private double mostResidentMb;

  /** Adds a client process's sample, whose use of the machine is not the nodes'. */
  public void addDeliveries(Result.Sample sample) {
    add(sample.latencies(), latencies);
    add(sample.hotRooms(), hotRooms);

    untimed += sample.untimed();
    localHops += sample.localHops();
    crossingHops += sample.crossingHops();
    replayed += sample.replayed();
    setbacks += sample.setbacks();
  }

  /** Adds a node's sample. */
  public void add(Result.Sample sample) {
    addDeliveries(sample);
    samples++;
    overflows += sample.overflows();
    mostBusy = Math.max(mostBusy, sample.usage().busyShare());
    cpuSeconds += sample.usage().cpuSeconds();
    residentMb += sample.usage().residentMb();
    heapMb += sample.usage().heapMb();
    mostResidentMb = Math.max(mostResidentMb, sample.usage().residentMb());
  }

  /** One second in words, for someone who watches a run. */
  public String describe() {
    return "%s  %.2f cores and %.0f MB a node"
        .formatted(describeDeliveries(), cores(), residentMb());
  }

  /** The same, without what the nodes have used. */
  public String describeDeliveries() {
    Histogram timed = latency(TIMED);
    return "%,10d deliveries  p99 %8.2f ms  max %8.1f ms  %5d posts set back%s"
        .formatted(
            allDeliveries(),
            millis(timed, 99),
            millis(timed, 100),
            setbacks,
            setbacks == 0
                ? ""
                : ", p99 of the accepted %.1f ms"
                    .formatted(millis(latency(EnumSet.of(Series.ACCEPTED)), 99)));
  }

  /** The latencies that the headline figures are of, in microseconds. */
  public Histogram measuredLatency() {
    return latency(MEASURED);
  }

  static double millis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1000.0;
  }

  /** The same, or null for a series without deliveries, which meets no target. */
  static @Nullable Double millisOrNull(Histogram histogram, double percentile) {
    return histogram.getTotalCount() == 0 ? null : millis(histogram, percentile);
  }

  private static <K> void add(Map<K, String> encoded, Map<K, Histogram> sums) {
    encoded.forEach(
        (key, text) ->
            sums.computeIfAbsent(key, _ -> Latencies.histogram()).add(Result.Sample.decode(text)));
  }

  Histogram hotRoom(int number) {
    return hotRooms.getOrDefault(number, Latencies.histogram());
  }

  Histogram timed() {
    return latency(TIMED);
  }

  Histogram latency(Set<Series> wanted) {
    Histogram sum = Latencies.histogram();
    wanted.stream()
        .filter(latencies::containsKey)
        .forEach(series -> sum.add(latencies.get(series)));
    return sum;
  }

  /** Of posts that were due after the warm-up. */
  long deliveries() {
    return latency(EnumSet.range(Series.BELOW_10, Series.REPLAYED)).getTotalCount() + untimed;
  }

  /** The posts that have come back to their authors. */
  long accepted() {
    return latency(EnumSet.of(Series.ACCEPTED)).getTotalCount();
  }

  long allDeliveries() {
    return timed().getTotalCount() + untimed;
  }

  long messages() {
    return deliveries() + localHops + crossingHops;
  }

  long crossingHops() {
    return crossingHops;
  }

  long replayed() {
    return replayed;
  }

  long setbacks() {
    return setbacks;
  }

  long overflows() {
    return overflows;
  }

  /** The share of their time for which the busiest node's cores were busy. */
  double mostBusy() {
    return mostBusy;
  }

  double cpuSeconds() {
    return cpuSeconds;
  }

  double cores() {
    return cpuSeconds / Math.max(1, samples);
  }

  double residentMb() {
    return residentMb / Math.max(1, samples);
  }

  double heapMb() {
    return heapMb / Math.max(1, samples);
  }

  double mostResidentMb() {
    return mostResidentMb;
  }
}
