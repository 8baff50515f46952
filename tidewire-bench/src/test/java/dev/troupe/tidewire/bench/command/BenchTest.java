package dev.troupe.tidewire.bench.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.troupe.suite.Cores;
import dev.troupe.testkit.cluster.NeedsPrivateNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The published workloads, scaled down, on real nodes. Each node has two cores. A failed test keeps
 * its logs.
 */
@Execution(ExecutionMode.CONCURRENT)
@Cores(12)
class BenchTest {
  private final Path folder;

  BenchTest(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @ValueSource(strings = {"steady", "scattered", "tidewire"})
  void withoutFaultsEveryPostIsDelivered(String workload) {
    Invocation run = bench(workload);
    assertThat(run.report().propertyNames())
        .contains(
            "system", "nodes", "processes", "cross_share", "cpu_cores_per_node", "rss_mb_per_node")
        .contains("setup_s", "heap_bytes_per_process", "writes_acknowledged", "write_p99_ms");
    assertThat(run.number("/messages_per_node_s")).isCloseTo(1000, withinPercentage(35));
    assertThat(run.number("/signalled")).isZero();
    assertThat(run.number("/missed")).isZero();
    assertThat(run.number("/failed")).isZero();
    assertThat(run.number("/sign_in_p99_ms")).isPositive();
    assertThat(run.number("/latency_ms/p50")).isPositive();
    assertThat(folder.resolve("report.html")).content().contains("<svg").doesNotContain("http");
  }

  @Test
  @NeedsPrivateNetwork
  void aDeadNodesRoomsAndSessionsComeBack() {
    Invocation run = bench("node-death");
    assertThat(run.number("/last_signal_s")).isBetween(2.0, 5.0);
    assertThat(run.number("/recovery_s")).isBetween(2.0, 5.0);
    assertThat(run.number("/sessions_back_s")).isGreaterThan(3);
    assertThat(run.number("/replayed")).isPositive();
    assertThat(run.number("/missed")).isLessThan(run.number("/replayed") / 10);
    assertThat(run.number("/unaudited")).isZero();
    assertThat(run.number("/failed")).isZero();
  }

  @Test
  @Cores(6)
  void aNodeThatLosesCoresKeepsItsClients() {
    Invocation run = bench("starved");
    assertThat(run.err()).contains("degraded [n2]", "restored [n2]");
    assertThat(run.report().required("sessions_back_s").isNull()).isTrue();
    assertThat(run.number("/missed")).isZero();
    assertThat(folder.resolve("n0/log")).content().contains("Past memberships have ended");
  }

  @Test
  void slowReceiversHoldUpNobodyElse() {
    Invocation run = bench("slow-receivers");
    assertThat(run.number("/latency_ms/max")).isGreaterThan(2000);
    assertThat(run.number("/signalled")).isZero();
  }

  @Test
  @NeedsPrivateNetwork
  @Cores(14)
  void aPartitionIsSignalledAndMended() {
    Invocation run = bench("partition");
    assertThat(run.number("/suspensions")).isPositive();
    assertThat(run.number("/missed")).isLessThan(run.number("/replayed") / 10);
    assertThat(run.number("/failed")).isLessThan(run.number("/posts") / 100);
    assertThat(run.number("/names_won")).isPositive();
    assertThat(run.number("/converged_s")).isPositive().isLessThanOrEqualTo(3);
    assertThat(folder.resolve("report.html")).content().contains(">partition<", ">name_race<");
  }

  @Test
  @NeedsPrivateNetwork
  @Cores(10)
  void everyKindOfEventMayOverlap() {
    Invocation run = bench("every-event");
    assertThat(run.report().required("faults")).hasSize(6);
    assertThat(run.number("/p99_ms_by_room_size/hot")).isPositive();
  }

  @Test
  @NeedsPrivateNetwork
  @Cores(8)
  void aLargeRoomComesBackAfterACutAndItsJoinsAreTriedAgain() {
    Invocation run = bench("stadium");

    assertThat(run.number("/overflows")).isZero();
    assertThat(run.number("/hot_rooms/0/p99_ms")).isPositive();
    assertThat(run.number("/hot_rooms/1/joined_s")).isGreaterThan(5);
  }

  @Test
  void aMistakeIsNamedBeforeAnythingStarts() throws IOException {
    Path file =
        Files.writeString(folder.resolve("bad.json"), "{\"seed\": 1, \"nodes\": 3, \"rate\": 9}");
    assertRefused(Invocation.of("bench", file), "Unknown field 'rate'");
    assertRefused(Invocation.of("bench", folder.resolve("none.json")), "Cannot read");
    assertRefused(Invocation.of("bench", small("steady"), "--rate=-1"), "above 0");
    assertRefused(Invocation.of("bench", small("steady"), "--cpus=3-"), "not a list of cores");
    assertRefused(Invocation.of("bench", small("steady"), "--out", folder), "is not empty");
    assertRefused(Invocation.of("bench", small("steady"), "--baseline", file), "report.json");
    assertRefused(Invocation.of("merge", folder), "no .results file");
  }

  static Path small(String workload) {
    return Path.of("..", "workloads", "small", workload + ".json").toAbsolutePath();
  }

  private Invocation bench(String workload) {
    Invocation run =
        Invocation.of(
            "bench",
            small(workload),
            "--out",
            folder,
            "-J" + Invocation.QUICK_COMPILER,
            "-J-Xmx256m");
    assertThat(run.status()).as(run.err() + run.out()).isZero();
    return run;
  }

  private static void assertRefused(Invocation invocation, String complaint) {
    assertThat(invocation.status()).isEqualTo(2);
    assertThat(invocation.err()).hasLineCount(1).contains(complaint);
  }
}
