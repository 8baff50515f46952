package dev.troupe.benchmarks;

import dev.troupe.testkit.cluster.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** {@code bin/micro [KEY...]}: takes the measurements, and prints one JSON object last. */
public final class Micro {
  private static final Map<String, Measurement> MEASUREMENTS = new LinkedHashMap<>();

  static {
    MEASUREMENTS.put("idle_process_bytes", ProcessCosts::idleBytes);
    MEASUREMENTS.put("spawns_per_s", ProcessCosts::spawnRate);
    MEASUREMENTS.put("local_round_trip_us", RoundTrip::local);
    MEASUREMENTS.put("remote_round_trip_us", RoundTrip::remote);
    MEASUREMENTS.put("remote_one_way_per_s", RemoteOneWay::take);
    MEASUREMENTS.put("durable_writes_per_s", DurableWrites::take);
    MEASUREMENTS.put("presence_us", ReturningCrowd::take);
    MEASUREMENTS.put("saves_per_s", Saves::take);
    MEASUREMENTS.put("seat_commit_us", SeatCommits::take);
    MEASUREMENTS.put("keys_to_joiner_s", KeysToJoiner::take);
    MEASUREMENTS.put("registrations_per_s", Registrations::rate);
    MEASUREMENTS.put("replica_bytes_per_name", Registrations::replicaBytes);
    MEASUREMENTS.put("named_message_by_name_ns", SendByName::take);
    MEASUREMENTS.put("idle_cpu_percent", ProcessCosts::idleCpu);
  }

  /** The same as the Pekko peer gets. */
  private static final List<String> JVM_OPTIONS =
      List.of("-Xms4g", "-Xmx4g", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages");

  private static final String HERE = "--in-this-jvm";

  private Micro() {}

  /** Takes the measurements named, or all. */
  public static void main(String[] arguments) throws Exception {
    if (arguments.length == 2 && arguments[0].equals(HERE)) {
      System.out.println(fields(measurement(arguments[1]).take(arguments[1])));
      System.exit(0);
    }
    List<String> keys =
        arguments.length == 0 ? List.copyOf(MEASUREMENTS.keySet()) : List.of(arguments);
    keys.forEach(Micro::measurement);
    List<String> results = new ArrayList<>();
    for (String key : keys) {
      results.add(takeInFreshJvm(key));
      System.err.println(results.getLast());
    }
    System.out.println("{\"system\": \"troupe\", " + String.join(", ", results) + "}");
  }

  private static Measurement measurement(String key) {
    Measurement measurement = MEASUREMENTS.get(key);
    if (measurement == null) {
      System.err.println(
          "Usage: bin/micro [KEY...], where a key is one of " + MEASUREMENTS.keySet());
      System.exit(2);
      throw new AssertionError();
    }
    return measurement;
  }

  private static String takeInFreshJvm(String key) throws IOException, InterruptedException {
    String extra = System.getenv().getOrDefault("JAVA_OPTS", "").strip();
    JavaCommand command =
        JavaCommand.of(Micro.class, HERE, key)
            .withJvmOptions(JVM_OPTIONS.toArray(String[]::new))
            .withJvmOptions(extra.isEmpty() ? new String[0] : extra.split("\\s+"));
    Process jvm =
        new ProcessBuilder(command.words()).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try {
      if (!jvm.waitFor(10, TimeUnit.MINUTES) || jvm.exitValue() != 0) {
        throw new IllegalStateException("Measuring " + key + " failed; see above");
      }
      return new String(jvm.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .toList()
          .getLast();
    } finally {
      jvm.destroyForcibly();
    }
  }

  private static String fields(Map<String, Number> figures) {
    return figures.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .map(figure -> "\"" + figure.getKey() + "\": " + rounded(figure.getValue()))
        .collect(Collectors.joining(", "));
  }

  private static Number rounded(Number figure) {
    return figure instanceof Double value ? (Number) (Math.round(value * 1000) / 1000.0) : figure;
  }
}
