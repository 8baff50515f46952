package dev.troupe.tidewire.report;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.workload.Event;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The verdict on a run, with the fields of {@code workloads/README.md} and {@code
 * docs/benchmark.md}.
 */
public final class Report {
  private static final double CAPACITY_P99_MILLIS = 10;

  private final Run run;
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final List<String> violations = new ArrayList<>();

  private Report(Run run) {
    this.run = run;
    addTraffic();
    addChecks();
    addLatency();
    addResources();
    addCalm();
    addFaults();
    json.put(
        "within_capacity",
        passed()
            && Totals.millis(run.whole.latency(Totals.MEASURED), 99) <= CAPACITY_P99_MILLIS
            && count(Count.REFUSED) + count(Count.UNCONFIRMED) + count(Count.SIGNALLED) == 0);
    violations.forEach(json.putArray("violations")::add);
    json.put("passed", passed());
  }

  /**
   * Merges and audits the result files anywhere under {@code folders}.
   *
   * @param skew how far the clocks may be apart, if the nodes ran on separate machines
   */
  public static Report of(List<Path> folders, Duration skew) throws IOException {
    return new Report(new Run(folders, skew));
  }

  /** Whether nothing was lost, duplicated or reordered and no promise was broken. */
  public boolean passed() {
    return violations.isEmpty();
  }

  /** The report's one JSON object. */
  public JsonNode json() {
    return json.deepCopy();
  }

  /** Writes {@code report.json} and {@code report.html}, and returns the page. */
  public Path writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("report.json"), json.toPrettyString() + "\n");
    return Files.writeString(folder.resolve("report.html"), new Page(run, json).html());
  }

  private void addTraffic() {
    long messages = run.whole.messages();
    json.put("system", "troupe")
        .put("nodes", run.workload.nodes())
        .put("processes", sum(Result.Ready.class, Result.Ready::processes))
        .put("offered_per_node_s", Math.round(run.workload.messagesPerNode()))
        .put(
            "messages_per_node_s",
            Math.round(messages / run.workload.duration() / run.workload.nodes()))
        .put("cross_share", round(run.whole.crossingHops() / Math.max(1.0, messages)))
        .put("posts", count(Count.ACCEPTED))
        .put("deliveries", run.whole.deliveries());
  }

  private void addChecks() {
    json.put("lost", count(Count.LOST) + breaks(Breaks.Totals::lost))
        .put("duplicated", count(Count.DUPLICATED) + breaks(Breaks.Totals::duplicated))
        .put("reordered", count(Count.REORDERED) + breaks(Breaks.Totals::reordered))
        .put("corrupted", breaks(Breaks.Totals::corrupted))
        .put("signalled", count(Count.SIGNALLED))
        .put("refused", count(Count.REFUSED))
        .put("unconfirmed", count(Count.UNCONFIRMED));
    run.lastOfEach(Result.Sample.class).stream()
        .flatMap(sample -> sample.breaks().examples().stream())
        .limit(5)
        .forEach(example -> violations.add("P1: " + example));
    violations.addAll(run.findings.violations());
    run.lastOfEach(Result.Finished.class).forEach(end -> violations.addAll(end.violations()));
    List<String> downs = run.unplannedNodeDowns();
    json.put("unplanned_node_downs", downs.size());
    if (!downs.isEmpty()) {
      violations.add(
          "No event explains that %s (%d times)".formatted(downs.getFirst(), downs.size()));
    }
    if (!run.missingNodes().isEmpty()) {
      violations.add("These nodes did not run to the end: " + run.missingNodes());
    }
  }

  private void addLatency() {
    json.set("latency_ms", percentiles(run.whole.latency(Totals.MEASURED)));
    json.put(
        "worst_node_p99_ms",
        run.byNode.values().stream()
            .mapToDouble(node -> p99(node, Totals.MEASURED))
            .max()
            .orElse(0));
    ObjectNode bySize = json.putObject("p99_ms_by_room_size");
    for (Series series : EnumSet.range(Series.BELOW_10, Series.HOT)) {
      Histogram latency = run.whole.latency(EnumSet.of(series, series.affected()));
      if (latency.getTotalCount() > 0) {
        bySize.put(series.name().toLowerCase(Locale.ROOT), Totals.millis(latency, 99));
      }
    }
    if (run.hasSeparateClocks()) {
      json.set("round_trip_ms", percentiles(run.whole.latency(EnumSet.of(Series.ROUND_TRIP))));
    }
    json.put("bystander_p99_ms", p99(run.whole, Totals.BYSTANDERS));
    json.put(
        "worst_second_p99_ms",
        run.bySecond.subMap(0, (int) Math.ceil(run.workload.duration())).values().stream()
            .mapToDouble(second -> p99(second, Totals.BYSTANDERS))
            .max()
            .orElse(0));
  }

  private void addResources() {
    json.put("cpu_cores_per_node", round(run.measured.cores()))
        .put("rss_mb_per_node", Math.round(run.measured.residentMb()))
        .put("peak_rss_mb", Math.round(run.whole.mostResidentMb()))
        .put(
            "heap_bytes_per_process",
            sum(Result.Finished.class, Result.Finished::liveHeapBytes)
                / Math.max(1, sum(Result.Finished.class, Result.Finished::processes)))
        .put(
            "setup_s",
            round(
                run.lastOfEach(Result.Ready.class).stream()
                    .mapToDouble(Result.Ready::setupSeconds)
                    .max()
                    .orElse(0)))
        .put(
            "writes_acknowledged",
            sum(Result.Sample.class, last -> last.state().writesAcknowledged()))
        .put("joins_and_leaves", count(Count.CHANGES))
        .put("write_p99_ms", p99(run.whole, EnumSet.of(Series.WRITE)));
    if (run.whole.mostResidentMb() > run.workload.memoryMibPerNode().orElse(Integer.MAX_VALUE)) {
      violations.add(
          "A node took more than 'memory_mib_per_node': %.0f MiB"
              .formatted(run.whole.mostResidentMb()));
    }
    if (!run.workload.events(Event.NameRace.class).isEmpty()) {
      json.put("names_won", count(Count.HOLDS));
    }
  }

  /** The seconds before the first event, which the figures for a whole run would bury. */
  private void addCalm() {
    double until = run.workload.events().stream().mapToDouble(Event::at).min().orElse(0);
    if (until < 2) {
      return;
    }
    Totals calm = new Totals();
    run.starts.stream()
        .flatMap(start -> start.all(Result.Sample.class))
        .filter(sample -> sample.second() >= 0 && sample.second() + 2 <= until)
        .forEach(calm::add);
    ObjectNode entry = json.putObject("calm");
    entry.set("latency_ms", percentiles(calm.latency(Totals.MEASURED)));
    if (run.hasSeparateClocks()) {
      entry.set("round_trip_ms", percentiles(calm.latency(EnumSet.of(Series.ROUND_TRIP))));
    }
    entry
        .put("cpu_cores_per_node", round(calm.cores()))
        .put("heap_mb_per_node", Math.round(calm.heapMb()));
  }

  /** Each timing is given for each fault, and at the top level for the worst of them. */
  private void addFaults() {
    if (run.workload.events().isEmpty()) {
      return;
    }
    Map<Timing, String> fields =
        Map.of(
            Timing.LAST_SIGNAL, "last_signal_s",
            Timing.RECOVERY, "recovery_s",
            Timing.SESSIONS_BACK, "sessions_back_s",
            Timing.CONVERGED, "converged_s");
    EnumSet.allOf(Timing.class).forEach(timing -> json.putNull(fields.get(timing)));
    json.put("merge_bytes", sum(Result.Sample.class, last -> last.state().mergeBytes()))
        .put("written_bytes", sum(Result.Sample.class, last -> last.state().writtenBytes()));
    run.lastOfEach(Result.Drained.class).stream()
        .mapToDouble(Result.Drained::seconds)
        .max()
        .ifPresent(seconds -> json.put("drain_s", round(seconds)));
    ArrayNode faults = json.putArray("faults");
    for (Event fault : run.workload.events(Event.Fault.class)) {
      ObjectNode entry = faults.addObject().put("kind", fault.kind()).put("at_s", fault.at());
      for (Timing timing : Timing.values()) {
        String field = fields.get(timing);
        run.findings
            .timing(fault, timing)
            .map(Report::round)
            .ifPresent(
                seconds -> {
                  entry.put(field, seconds);
                  json.put(field, Math.max(seconds, json.path(field).doubleValue(0)));
                });
      }
    }
  }

  private long count(Count what) {
    return run.findings.count(what);
  }

  private long breaks(ToLongFunction<Breaks.Totals> figure) {
    return sum(Result.Sample.class, last -> figure.applyAsLong(last.breaks()));
  }

  private <R extends Result> long sum(Class<R> kind, ToLongFunction<R> figure) {
    return run.lastOfEach(kind).stream().mapToLong(figure).sum();
  }

  private static double p99(Totals totals, Set<Series> series) {
    return Totals.millis(totals.latency(series), 99);
  }

  private static ObjectNode percentiles(Histogram latency) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("p50", Totals.millis(latency, 50))
        .put("p99", Totals.millis(latency, 99))
        .put("p999", Totals.millis(latency, 99.9))
        .put("max", Totals.millis(latency, 100));
  }

  private static double round(double value) {
    return BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_UP).doubleValue();
  }
}
