package dev.troupe.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Pid;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.util.Version;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a node meets in launchers, containers and under a manager of certificates. */
class DeploymentsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;

  /** R270. */
  @Test
  void theApplicationsCodeHasTheContextLoaderOfWhoeverStartedTheNode() throws Exception {
    Map<String, ClassLoader> seen = new ConcurrentHashMap<>();
    Consumer<String> look =
        where -> seen.put(where, Thread.currentThread().getContextClassLoader());
    try (var loader = new URLClassLoader(new URL[0]);
        Node node = startUnder(loader).awaitReady(PATIENCE)) {
      node.<String>spawn((_, where) -> look.accept(where)).send("handler");
      node.<String>keepAlive(
              "kind",
              _ -> {
                look.accept("factory");
                return (_, where) -> look.accept(where);
              })
          .get("id")
          .send("entity");
      await().atMost(PATIENCE).until(() -> seen.size() == 3);

      assertThat(seen.values()).containsOnly(loader);
    }
  }

  /** It reads the chart: Kubernetes must not roll the pods, or something must ask for status. */
  @Test
  void theChartWaitsForStatusBetweenTwoRestarts() throws Exception {
    var chart = new StringBuilder();
    try (var templates = Files.newDirectoryStream(Path.of("../deploy/chart/templates"))) {
      for (Path template : templates) {
        chart.append(Files.readString(template));
      }
    }

    assertThat(chart).containsPattern("type: OnDelete|troupe,? status|/api/status");
  }

  /** D2607. It reads the chart, since only Kubernetes' scheduler could show the effect. */
  @Test
  void theChartLetsAZoneHaveItsShareOfPodsWhileAnotherHasNone() throws Exception {
    assertThat(Files.readString(Path.of("../deploy/chart/templates/nodes.yaml")))
        .containsPattern("maxSkew: .*replicas.*zones.*\\s+minDomains")
        .containsPattern("maxSkew: 1\\s+whenUnsatisfiable: ScheduleAnyway");
  }

  /** D742. It runs the chart's hook, beside stand-ins for Kubernetes and the node. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"\"replicas\":6|status --wait 9", "\"replicas\":4|drain chat-4", "''|''"})
  void aPodWaitsForStatusUnlessItLeavesOrAllStop(String spec, String command) throws Exception {
    String config = Files.readString(Path.of("../deploy/chart/templates/config.yaml"));
    String hook = config.split("before-stop.sh: \\|", 2)[1].replaceAll("\\{\\{.*?}}", "9");
    String standIns =
        "cat() { :; }; curl() { echo '{\"spec\":{%s}}'; }; troupe() { echo \"$@\"; }"
            .formatted(spec);
    var shell =
        new ProcessBuilder(
            "sh",
            "-c",
            standIns
                + hook.replace(
                    "exec troupe drain \"$TROUPE_NODE_NAME\"",
                    "troupe drain \"$TROUPE_NODE_NAME\"; exit"));
    shell.environment().putAll(Map.of("KUBERNETES_URL", "unused", "TROUPE_NODE_NAME", "chat-4"));

    assertThat(shell.redirectErrorStream(true).start().inputReader().readAllAsString().strip())
        .isEqualTo(command);
  }

  /** D271. */
  @Test
  void aPathThatRocksDbWouldMisspellIsRefusedAtTheStart() {
    assertThatThrownBy(() -> Node.builder().set("data", folder + "/\uD83D\uDE00").start().close())
        .hasMessageContaining("character");
  }

  /** D271. */
  @Test
  void soIsAFolderThroughWhichItsNativeCodeCannotBeLoaded() throws Exception {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            DirectMemoryTest.Starter.class.getName());
    command.environment().put("ROCKSDB_SHAREDLIB_DIR", folder.resolve("missing").toString());

    assertThat(command.redirectErrorStream(true).start().inputReader().readAllAsString())
        .contains("cannot start", "ROCKSDB_SHAREDLIB_DIR", "java.io.tmpdir");
  }

  /** D272. The second node trusts only the new authority. */
  @Test
  void aRunningNodeUsesTheCertificatesThatReplaceItsOwn() throws Exception {
    var cluster = new InJvmCluster().init(folder.resolve("old"), 3);
    new InJvmCluster().at(cluster::addressOf).init(folder.resolve("new"), 3);
    try (Node running = cluster.builder("n0").start()) {
      for (String name : List.of("n0", "n1")) {
        for (String file : List.of("ca.pem", name + ".pem", name + ".key")) {
          Files.copy(
              folder.resolve("new", name, file),
              folder.resolve("old", name, file),
              REPLACE_EXISTING);
        }
      }
      try (Node later = cluster.builder("n1").start()) {
        await()
            .atMost(PATIENCE)
            .untilAsserted(
                () ->
                    assertThat(running.cluster().reachable())
                        .anyMatch(member -> member.id().equals(later.id())));
      }
    }
  }

  @Test
  void aMissingModuleOrAnOldNettyIsNamedWithItsCure() {
    assertThatThrownBy(() -> Prerequisites.checkModules(name -> !name.equals("jdk.jfr")))
        .hasMessageEndingWith("--add-modules jdk.jfr");
    assertThatThrownBy(() -> Prerequisites.checkNetty(Map.of("netty-transport", "4.1.130.Final")))
        .hasMessageContainingAll("4.1.130.Final", Prerequisites.TESTED_NETTY, "netty.version");
    assertThat(Version.identify().values())
        .extracting(Version::artifactVersion)
        .containsOnly(Prerequisites.TESTED_NETTY);
  }

  @Test
  void theAlertsAndTheDashboardAskOnlyForMetersThatExist() throws Exception {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    try (Node node =
        new InJvmCluster().init(folder, 3).builder("n0").set("metrics.timers", "true").start()) {
      node.metrics().bindTo(registry);
      node.<Pid<String>>spawn((_, caller) -> caller.send("timed"))
          .<String>call(caller -> caller, Duration.ofMinutes(1));
      for (String file : List.of("alerts.yaml", "dashboard.json")) {
        assertThat(metersIn(Files.readString(Path.of("../deploy/monitoring", file))))
            .isNotEmpty()
            .isSubsetOf(metersIn(registry.scrape()));
      }
    }
  }

  private static List<String> metersIn(String text) {
    return Pattern.compile("troupe_\\w+").matcher(text).results().map(MatchResult::group).toList();
  }

  private static Node startUnder(ClassLoader loader) {
    ClassLoader usual = Thread.currentThread().getContextClassLoader();
    Thread.currentThread().setContextClassLoader(loader);
    try {
      return Node.start();
    } finally {
      Thread.currentThread().setContextClassLoader(usual);
    }
  }
}
