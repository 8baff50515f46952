package dev.troupe.tidewire.report;

import dev.troupe.tidewire.workload.Event;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** A report as one HTML page that needs no script and no other file. */
record Page(Run run, JsonNode report) {
  String html() throws IOException {
    try (InputStream template =
        Objects.requireNonNull(Page.class.getResourceAsStream("page.html"))) {
      boolean passed = report.path("passed").booleanValue();
      return new String(template.readAllBytes(), StandardCharsets.UTF_8)
          .replace("{verdict}", passed ? "passed" : "failed")
          .replace("{subtitle}", subtitle())
          .replace("{figures}", figures())
          .replace("{charts}", charts())
          .replace("{violations}", violations())
          .replace("{workload}", escape(run.starts.getFirst().started().workload()))
          .replace("{report}", escape(report.toPrettyString()));
    }
  }

  private String subtitle() {
    return String.format(
        Locale.ROOT,
        "%d nodes, %,d processes, %,d messages a node a second offered for %.0f s",
        run.workload.nodes(),
        report.path("processes").longValue(),
        report.path("offered_per_node_s").longValue(),
        run.workload.duration());
  }

  private String figures() {
    return figure("/latency_ms/p99", "p99, ms")
        + figure("/messages_per_node_s", "messages a node a second")
        + figure("/deliveries", "deliveries checked")
        + figure("/lost", "lost")
        + figure("/missed", "missed")
        + figure("/replayed", "replayed")
        + figure("/gaps", "gaps")
        + figure("/failed", "posts failed")
        + figure("/refused", "posts refused")
        + figure("/sign_in_p99_ms", "sign-in p99, ms")
        + figure("/cpu_cores_per_node", "cores a node")
        + figure("/heap_bytes_per_process", "heap bytes a process")
        + figure("/outside_heap_mb_per_node", "MB a node outside the heap")
        + figure("/worst_second_p99_ms", "bystander p99 in the worst second, ms")
        + figure("/last_signal_s", "last signal, s")
        + figure("/recovery_s", "recovery, s")
        + figure("/sessions_back_s", "sessions back, s")
        + figure("/converged_s", "converged, s");
  }

  private String figure(String pointer, String label) {
    JsonNode value = report.at(pointer);
    String format = value.isIntegralNumber() ? "%,.0f" : "%,.2f";
    return value.isNumber()
        ? "<div><b>%s</b>%s</div>"
            .formatted(String.format(Locale.ROOT, format, value.doubleValue()), label)
        : "";
  }

  private String violations() {
    return report.path("violations").values().stream()
        .map(violation -> "<li>" + escape(violation.stringValue()) + "</li>")
        .collect(Collectors.joining());
  }

  private String charts() {
    if (run.bySecond.isEmpty()) {
      return "";
    }
    List<Chart> charts =
        List.of(
            new Chart("Delivery latency, ms", true, run.bySecond)
                .line("p99", second -> Totals.millis(second.timed(), 99))
                .line("max", second -> Totals.millis(second.timed(), 100))
                .line(
                    "bystander p99", second -> Totals.millis(second.latency(Totals.BYSTANDERS), 99))
                .line("p50", second -> Totals.millis(second.timed(), 50)),
            new Chart("Throughput of the cluster, a second", false, run.bySecond)
                .line("deliveries", Totals::allDeliveries)
                .line("posts refused or unconfirmed", Totals::setbacks),
            new Chart("Memory of a node, MB", false, run.bySecond)
                .line("resident, mean", Totals::residentMb)
                .line("resident, largest", Totals::mostResidentMb)
                .line("heap after the last collection, mean", Totals::heapMb),
            new Chart("Cores of a node", false, run.bySecond).line("mean", Totals::cores));
    List<Event> events = run.workload.events();
    String lanes = events.isEmpty() ? "" : new Chart("Events", false, run.bySecond).lanes(events);
    return lanes + charts.stream().map(chart -> chart.html(events)).collect(Collectors.joining());
  }

  private static String escape(String text) {
    return text.replace("&", "&amp;").replace("<", "&lt;");
  }
}
