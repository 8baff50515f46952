package dev.troupe.tidewire.report;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.audit.Traces;
import dev.troupe.tidewire.witness.Breaks;
import dev.troupe.tidewire.witness.Latencies;
import dev.troupe.tidewire.witness.Latencies.Series;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Impact;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The verdict on a run, with the fields of {@code workloads/README.md} and {@code
 * benchmarks/README.md}.
 */
public final class Report {
  /** Beside the report: the numbers of the {@link #roomsToRead}, one to a line. */
  public static final String ROOMS_TO_READ = "rooms-to-read.txt";

  private static final double SIGN_IN_P99_MILLIS = 100;
  private static final double LEAST_SHARE_OF_POSTS = 0.99;

  /** A rate is one that the cluster can keep up only if it has held for so long. */
  private static final int BEST_OF_SECONDS = 5;

  private final Run run;
  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final List<String> violations = new ArrayList<>();
  private int roomsUnread;

  private Report(Run run) {
    this.run = run;
    addTraffic();
    addChecks();
    addTraces();
    addLatency();
    addResources();
    addSockets();
    addCalm();
    addFaults();
    addHotRooms();
    addSurges();
    json.put("above_capacity_in_calm", run.circumstances.aboveCapacity());
    conclude();
  }

  /**
   * Merges and audits the result files anywhere under {@code folders}.
   *
   * @param skew how far the clocks may be apart, if the nodes ran on separate machines
   */
  public static Report of(List<Path> folders, Duration skew) throws IOException {
    return new Report(new Run(folders, skew));
  }

  /**
   * Fails the run if it has accepted fewer posts than an earlier run of the same workload, less 1%.
   * Otherwise a version could improve every figure by refusing posts.
   */
  public void compareWith(JsonNode earlierReport) {
    long before = earlierReport.required("posts").longValue();
    json.put("baseline_posts", before);
    if (count(Count.ACCEPTED) < before * LEAST_SHARE_OF_POSTS) {
      violations.add(
          "Only %d posts were accepted, against the baseline's %d"
              .formatted(count(Count.ACCEPTED), before));
    }
    conclude();
  }

  /** Adds the figures of a run without the events, to set "as in calm" against. */
  public void addControl(Report control) {
    json.set(
        "control",
        control
            .json
            .deepCopy()
            .retain(
                "posts",
                "latency_ms",
                "bystander_p99_ms",
                "worst_second_p99_ms",
                "sign_in_p99_ms",
                "write_p99_ms",
                "cpu_cores_per_node",
                "passed"));
    control.violations.forEach(violation -> violations.add("In the control: " + violation));
    conclude();
  }

  /** Notes whose disks were read back. A room that was asked for and not read fails the run. */
  public void addReading(List<Integer> nodes, int roomsAskedFor) {
    roomsUnread = roomsAskedFor - run.findings.traces().roomsRead();
    ObjectNode entry = json.withObjectProperty("read_back").put("rooms_unread", roomsUnread);
    nodes.forEach(entry.putArray("nodes")::add);
    if (roomsUnread > 0) {
      violations.add("%d rooms could not be read back".formatted(roomsUnread));
    }
    conclude();
  }

  /** Whether every room was read back that was asked for, and none lacks a post. */
  public boolean hasFoundAllPosts() {
    return roomsUnread == 0 && postsGone() == 0;
  }

  /** Fails the run for a reading that fell short without the dead nodes, whatever those have. */
  public void addReadingOfSurvivors(Report alone) {
    json.set("read_back_from_survivors", alone.json.required("read_back"));
    violations.add(
        "The survivors alone lack %d posts, and could not read %d rooms"
            .formatted(alone.postsGone(), alone.roomsUnread));
    conclude();
  }

  private long postsGone() {
    return run.findings.traces().count(Traces.Kind.POSTS_GONE);
  }

  /** Whether nothing was lost, duplicated or reordered and no promise was broken. */
  public boolean passed() {
    return violations.isEmpty();
  }

  /** The durable rooms whose history would tell what became of a loss, a gap or a repeat. */
  public List<Integer> roomsToRead() {
    return run.findings.traces().roomsToRead();
  }

  /** The report's one JSON object. */
  public JsonNode json() {
    return json.deepCopy();
  }

  /**
   * Writes {@code report.json}, {@code report.html} and what traces a failure, and returns the
   * page.
   */
  public Path writeTo(Path folder) throws IOException {
    Files.createDirectories(folder);
    if (!roomsToRead().isEmpty()) {
      Files.write(
          folder.resolve(ROOMS_TO_READ), roomsToRead().stream().map(String::valueOf).toList());
    }
    if (run.findings.traces().roomsRead() > 0) {
      Files.write(folder.resolve("traces.txt"), run.findings.traces().lines());
    }
    if (!run.findings.violations().isEmpty()) {
      Files.write(folder.resolve("violations.txt"), run.findings.cases());
    }
    Files.writeString(folder.resolve("report.json"), json.toPrettyString() + "\n");
    return Files.writeString(folder.resolve("report.html"), new Page(run, json).html());
  }

  private void conclude() {
    Double p99 = p99(run.whole, Totals.MEASURED);
    Double signIn = p99(run.whole, EnumSet.of(Series.CALM_SIGN_IN));
    long trouble = count(Count.REFUSED) + count(Count.UNCONFIRMED) + count(Count.FAILED) + missed();
    json.remove(List.of("within_capacity", "violations", "passed"));
    json.put(
        "within_capacity",
        passed()
            && p99 != null
            && p99 <= Run.CAPACITY_P99_MILLIS
            && signIn != null
            && signIn <= SIGN_IN_P99_MILLIS
            && trouble + count(Count.GAPS) == 0);
    violations.forEach(json.putArray("violations")::add);
    json.put("passed", passed());
  }

  private long lost() {
    return count(Count.LOST) + breaks(Breaks.Totals::lost);
  }

  private long missed() {
    return lost() + count(Count.SIGNALLED) + count(Count.UNPROMISED);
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
    json.put("lost", lost())
        .put("duplicated", count(Count.DUPLICATED) + breaks(Breaks.Totals::duplicated))
        .put("reordered", count(Count.REORDERED) + breaks(Breaks.Totals::reordered))
        .put("corrupted", breaks(Breaks.Totals::corrupted))
        .put("signalled", count(Count.SIGNALLED))
        .put("missed", missed())
        .put("unaudited", count(Count.UNAUDITED))
        .put("replayed", run.whole.replayed())
        .put("gaps", count(Count.GAPS))
        .put("suspensions", count(Count.SUSPENSIONS))
        .put("refused", count(Count.REFUSED))
        .put("unconfirmed", count(Count.UNCONFIRMED))
        .put("failed", count(Count.FAILED))
        .put("slow_posters_refused", count(Count.SLOW_POSTERS_REFUSED))
        .put("bystanders_refused", count(Count.BYSTANDERS_REFUSED))
        .put("bystanders_failed", count(Count.BYSTANDERS_FAILED))
        .put("overflows", run.whole.overflows());
    run.checksNotMade().forEach(json.putArray("checks_not_made")::add);
    if (!run.unexplainedOverflows().isEmpty()) {
      violations.add(
          "No event or overload explains a mailbox's overflow in the seconds "
              + run.unexplainedOverflows());
    }
    run.lastOfEach(Result.Stopping.class).forEach(end -> violations.addAll(end.failures()));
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
    if (!run.missingClients().isEmpty()) {
      violations.add("These client processes did not run to the end: " + run.missingClients());
    }
  }

  private void addTraces() {
    Traces traces = run.findings.traces();
    if (traces.roomsRead() > 0 || !roomsToRead().isEmpty()) {
      ObjectNode entry =
          json.putObject("read_back")
              .put("rooms", traces.roomsRead())
              .put("rooms_unread", roomsToRead().size());
      for (Traces.Kind kind : Traces.Kind.values()) {
        entry.put(kind.label(), traces.count(kind));
      }
    }
  }

  private void addLatency() {
    json.set("latency_ms", percentiles(run.whole.latency(Totals.MEASURED)));
    json.put("worst_node_p99_ms", worstP99(run.byNode.values(), Totals.MEASURED));
    ObjectNode bySize = json.putObject("p99_ms_by_room_size");
    for (Series series : EnumSet.range(Series.BELOW_10, Series.FROM_1000)) {
      Double p99 = p99(run.whole, EnumSet.of(series, series.affected()));
      bySize.put(series.name().toLowerCase(Locale.ROOT), p99);
    }
    bySize.put("hot", p99(run.whole, EnumSet.of(Series.HOT)));
    if (run.hasSeparateClocks()) {
      json.set("round_trip_ms", percentiles(run.whole.latency(Totals.ROUND_TRIPS)));
    }
    json.put("accepted_p99_ms", p99(run.whole, EnumSet.of(Series.ACCEPTED)));
    json.set("replay_ms", percentiles(run.whole.latency(EnumSet.of(Series.REPLAYED))));
    json.put("sign_in_p99_ms", p99(run.whole, Totals.SIGN_INS))
        .put("calm_sign_in_p99_ms", p99(run.whole, EnumSet.of(Series.CALM_SIGN_IN)))
        .put("bystander_p99_ms", p99(run.whole, Totals.BYSTANDERS))
        .put(
            "worst_second_p99_ms",
            worstP99(seconds(0, run.workload.duration()), Totals.BYSTANDERS));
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
            "outside_heap_mb_per_node",
            sum(Result.Finished.class, Result.Finished::bytesOutsideHeap)
                    / Math.max(1, run.ofNodes().filter(NodeResults::hasFinished).count())
                >> 20)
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

  private void addSockets() {
    List<Result.Connected> processes = run.lastOfEach(Result.Connected.class);
    if (processes.isEmpty()) {
      return;
    }
    long clients = sum(Result.Connected.class, Result.Connected::clients);
    long heap =
        sum(Result.Ready.class, Result.Ready::liveHeapBytes)
            - sum(Result.Listening.class, Result.Listening::liveHeapBytes);
    long deliveries = run.whole.deliveries();
    ObjectNode entry =
        json.putObject("sockets")
            .put("connections", clients)
            .put("max_open_files", run.lastOfEach(Result.Listening.class).getFirst().maxOpenFiles())
            .put("deliveries_per_s", Math.round(deliveries / run.workload.duration()))
            .put(
                "cpu_us_per_delivery",
                round(run.measured.cpuSeconds() * 1e6 / Math.max(1, deliveries)))
            .put("heap_bytes_per_connection", heap / clients)
            .put("client_cores", round(run.clients.cpuSeconds() / run.workload.duration()))
            .put("failed_connects", sum(Result.Connected.class, Result.Connected::failures));
    Result.Connected.rates(processes).forEach(entry.putArray("connects_per_s")::add);
  }

  private void addCalm() {
    if (run.workload.events().isEmpty() || run.workload.calmUntil() < 2) {
      return;
    }
    Totals calm = run.calm;
    ObjectNode entry = json.putObject("calm");
    entry.set("latency_ms", percentiles(calm.latency(Totals.MEASURED)));
    if (run.hasSeparateClocks()) {
      entry.set("round_trip_ms", percentiles(calm.latency(Totals.ROUND_TRIPS)));
    }
    entry
        .put("write_p99_ms", p99(calm, EnumSet.of(Series.WRITE)))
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
            Timing.ALL_LIVE, "all_live_after_s",
            Timing.CONVERGED, "converged_s");
    Set<Timing> timings = EnumSet.copyOf(fields.keySet());
    timings.forEach(timing -> json.putNull(fields.get(timing)));
    json.put("secondary_signals", count(Count.SECONDARY_SIGNALS));
    json.put("merge_bytes", sum(Result.Sample.class, last -> last.state().mergeBytes()))
        .put("written_bytes", sum(Result.Sample.class, last -> last.state().writtenBytes()));
    run.lastOfEach(Result.Drained.class).stream()
        .mapToDouble(Result.Drained::seconds)
        .max()
        .ifPresent(seconds -> json.put("drain_s", round(seconds)));
    ArrayNode bySecond = json.putArray("bystander_p99_ms_by_second");
    for (int second = 0; second < run.workload.duration(); second++) {
      bySecond.add(worstP99(seconds(second, second + 1), Totals.BYSTANDERS));
    }
    ArrayNode faults = json.putArray("faults");
    for (Event fault : run.workload.events(Event.Fault.class)) {
      ObjectNode entry = faults.addObject().put("kind", fault.kind()).put("at_s", fault.at());
      Collection<Totals> felt = seconds(fault.at(), Impact.feltUntil(fault));
      var aftermath = new Aftermath(run, fault);
      entry
          .put("worst_second_p99_ms", worstP99(felt, Totals.BYSTANDERS))
          .put("bystanders_back_s", aftermath.bystandersBack())
          .put("calm_after_s", aftermath.calmAfterItsEnd())
          .put("later_write_p99_ms", aftermath.writeP99())
          .put("later_accepted_share", aftermath.leastAcceptedShare());
      for (Timing timing : timings) {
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

  private void addHotRooms() {
    List<Event.HotRoom> events = run.workload.events(Event.HotRoom.class);
    for (int number = 0; number < events.size(); number++) {
      Event.HotRoom event = events.get(number);
      Histogram others = Latencies.histogram();
      seconds(event.at(), event.until()).forEach(it -> others.add(it.latency(Totals.BYSTANDERS)));
      json.withArrayProperty("hot_rooms")
          .addObject()
          .put("at_s", event.at())
          .put("members", event.members())
          .put(
              "joined_s", run.findings.timing(event, Timing.JOINED).map(Report::round).orElse(null))
          .put("timed_deliveries", run.whole.hotRoom(number).getTotalCount())
          .put("bystander_p99_ms", Totals.millisOrNull(others, 99))
          .put("p99_ms", Totals.millisOrNull(run.whole.hotRoom(number), 99));
    }
  }

  private void addSurges() {
    for (Event.Surge event : run.workload.events(Event.Surge.class)) {
      Collection<Totals> seconds = seconds(event.at(), event.until());
      long messages = seconds.stream().mapToLong(Totals::messages).sum();
      Histogram accepted = Latencies.histogram();
      seconds.forEach(it -> accepted.add(it.latency(EnumSet.of(Series.ACCEPTED))));
      json.withArrayProperty("surges")
          .addObject()
          .put("at_s", event.at())
          .put("messages_per_node_s", messages / Math.max(1, seconds.size()) / run.workload.nodes())
          .put("accepted_per_s", acceptedPerSecond(event.at(), event.until()))
          .put("best_accepted_per_s", bestAcceptedPerSecond())
          .put("accepted_p99_ms", Totals.millisOrNull(accepted, 99))
          .put("calm_after_s", new Aftermath(run, event).calmAfterItsEnd());
    }
  }

  private long bestAcceptedPerSecond() {
    return IntStream.rangeClosed(0, Math.max(0, (int) run.workload.duration() - BEST_OF_SECONDS))
        .mapToLong(second -> acceptedPerSecond(second, second + BEST_OF_SECONDS))
        .max()
        .orElseThrow();
  }

  /** A post belongs to the second in which its author's first client got it. */
  private long acceptedPerSecond(double from, double until) {
    long accepted = seconds(from, until).stream().mapToLong(Totals::accepted).sum();
    return accepted / ((int) Math.ceil(Math.min(until, run.workload.duration())) - (int) from);
  }

  private Collection<Totals> seconds(double from, double until) {
    int end = (int) Math.ceil(Math.min(until, run.workload.duration()));
    return run.bySecond.subMap((int) from, end).values();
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

  private static @Nullable Double p99(Totals totals, Set<Series> series) {
    return Totals.millisOrNull(totals.latency(series), 99);
  }

  private static @Nullable Double worstP99(Collection<Totals> parts, Set<Series> series) {
    return parts.stream()
        .flatMap(part -> Stream.ofNullable(p99(part, series)))
        .max(Double::compare)
        .orElse(null);
  }

  private static ObjectNode percentiles(Histogram latency) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("p50", Totals.millisOrNull(latency, 50))
        .put("p99", Totals.millisOrNull(latency, 99))
        .put("p999", Totals.millisOrNull(latency, 99.9))
        .put("max", Totals.millisOrNull(latency, 100));
  }

  private static double round(double value) {
    return BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_UP).doubleValue();
  }
}
