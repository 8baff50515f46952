package dev.troupe.tidewire.report;

import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import org.HdrHistogram.Histogram;

/** Some samples added up: those of a second, of a node or of a whole run. */
public final class Totals {
  /** The deliveries that the headline latency is of. */
  static final Set<Series> MEASURED = EnumSet.range(Series.BELOW_10, Series.AFFECTED_HOT);

  /** The deliveries that no fault should be felt by. A hot room has a target of its own. */
  static final Set<Series> BYSTANDERS = EnumSet.range(Series.BELOW_10, Series.FROM_1000);

  private static final Set<Series> TIMED = EnumSet.range(Series.BELOW_10, Series.WARM_UP);

  private final Map<Series, Histogram> latencies = new EnumMap<>(Series.class);
  private int samples;
  private long untimed;
  private long localHops;
  private long crossingHops;
  private long failedPosts;
  private double cpuSeconds;
  private double residentMb;
  private double heapMb;
  private double mostResidentMb;

  /** Adds one. */
  public void add(Result.Sample sample) {
    for (Series series : sample.latencies().keySet()) {
      latencies.computeIfAbsent(series, _ -> Latencies.histogram()).add(sample.latency(series));
    }
    samples++;
    untimed += sample.untimed();
    localHops += sample.localHops();
    crossingHops += sample.crossingHops();
    failedPosts += sample.failedPosts();
    cpuSeconds += sample.usage().cpuSeconds();
    residentMb += sample.usage().residentMb();
    heapMb += sample.usage().heapMb();
    mostResidentMb = Math.max(mostResidentMb, sample.usage().residentMb());
  }

  /** One second in words, for someone who watches a run. */
  public String describe() {
    Histogram timed = latency(TIMED);
    return "%,10d deliveries  p99 %8.2f ms  max %8.1f ms  %5d posts failed  %.2f cores and %.0f MB a node"
        .formatted(
            allDeliveries(),
            millis(timed, 99),
            millis(timed, 100),
            failedPosts,
            cores(),
            residentMb());
  }

  static double millis(Histogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) / 1000.0;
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
    return latency(EnumSet.range(Series.BELOW_10, Series.ROUND_TRIP)).getTotalCount() + untimed;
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

  long failedPosts() {
    return failedPosts;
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
