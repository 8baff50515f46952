package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Builds the example outside the checkout from the release's artifacts, and runs its fat jar. */
class SpringBootCheck {
  private static final int WALLETS = 40;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private final AtomicLong retries = new AtomicLong();
  private final AtomicLong slowestNanos = new AtomicLong();
  private volatile boolean isOver;

  @ParameterizedTest
  @ValueSource(strings = {"4.2.0", "3.5.16"})
  void fiveNodesLoseNothingThroughAKillAndARollingUpgrade(String boot) throws Exception {
    Path project = copyOfTheExample(boot);
    Path first = build(project, "first.jar");
    addFields(project);
    Path second = build(project, "second.jar");

    try (var wallets = new Installation(new Release(folder));
        var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      wallets.install(valuesFor(first));
      assertThat(wallets.pod(0).ask("GET", "clients", "/actuator/health/troupe").orElseThrow())
          .contains("UP");
      assertThat(wallets.pod(0).ask("GET", "clients", "/actuator/prometheus").orElseThrow())
          .contains("troupe_members 5");
      wallets.awaitWell();

      var orders =
          IntStream.range(0, WALLETS)
              .mapToObj(id -> clients.submit(() -> deposit(wallets, id)))
              .toList();
      try {
        await()
            .atMost(Release.PATIENCE)
            .until(() -> read(wallets, WALLETS - 1).path("available").asLong(0) > 0);
        wallets.killAndRestart(1);
        report("Boot " + boot + ", up to the kill's end");
        wallets.upgrade(valuesFor(second));
        report("the upgrade");
      } finally {
        isOver = true;
      }

      long total = 0;
      for (int id = 0; id < WALLETS; id++) {
        total += orders.get(id).get();
        awaitAllCleared(wallets, id, orders.get(id).get());
      }
      IO.println(total + " deposits were each taken and cleared once");
      wallets.awaitWell();
    }
  }

  /** Order n has the sum n. The first wallets are the busiest. Returns the last order. */
  private long deposit(Installation wallets, int id) throws InterruptedException {
    long order = 0;
    while (!isOver) {
      order++;
      long began = System.nanoTime();
      while (ask(wallets, "PUT", "/wallets/" + id + "/deposits/" + order + "?sum=" + order)
          .isEmpty()) {
        assertThat(Duration.ofNanos(System.nanoTime() - began)).isLessThan(Release.PATIENCE);
        retries.incrementAndGet();
        Thread.sleep(20);
      }
      slowestNanos.accumulateAndGet(System.nanoTime() - began, Math::max);
      Thread.sleep(50L * (id + 1));
    }
    return order;
  }

  private static void awaitAllCleared(Installation wallets, int id, long last) {
    await()
        .atMost(Release.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(read(wallets, id).toString())
                    .as("wallet %s", id)
                    .isEqualTo(
                        "{\"available\":%s,\"pending\":0,\"lastOrder\":%s,\"currency\":\"EUR\"}",
                        last * (last + 1) / 2, last));
  }

  private static JsonNode read(Installation wallets, int id) {
    return JsonMapper.shared().readTree(ask(wallets, "GET", "/wallets/" + id).orElse("{}"));
  }

  /** Any pod gets requests, whether it is ready or not. */
  private static Optional<String> ask(Installation wallets, String method, String path) {
    List<Pod> pods = wallets.pods();
    return pods.get(ThreadLocalRandom.current().nextInt(pods.size())).ask(method, "clients", path);
  }

  private void report(String phase) {
    IO.println(
        "%s: %s retries, and the slowest deposit took %s ms"
            .formatted(phase, retries.getAndSet(0), slowestNanos.getAndSet(0) / 1_000_000));
  }

  private static String valuesFor(Path jar) {
    return """
        image: wallets
        replicas: 5
        command: [java, -jar, "%s", --server.address=0.0.0.0]
        readyPath: /actuator/health/readiness
        """
        .formatted(jar);
  }

  private Path copyOfTheExample(String boot) throws Exception {
    Path project = folder.resolve("wallets");
    Release.run("cp", "-R", Release.CHECKOUT.resolve("examples/spring-boot"), project);
    Path pom = project.resolve("pom.xml");
    edit(pom, "(bom</artifactId>\\s*<version>)[^<]*", "$1" + Release.VERSION);
    edit(pom, "(starter-parent</artifactId>\\s*<version>)[^<]*", "$1" + boot);
    edit(
        pom,
        "<build>",
        "<repositories><repository><id>troupe</id><url>%s</url></repository></repositories>$0"
            .formatted(Release.BUILT.resolve("repository").toUri()));
    if (boot.startsWith("3.")) {
      String manual = Files.readString(Release.CHECKOUT.resolve("docs/spring.md"));
      edit(
          pom,
          "<properties>",
          manual.substring(manual.indexOf("<properties>"), manual.indexOf("</properties>")));
    }
    return project;
  }

  /**
   * One to the saved record, and one to the protobuf message that is sent and lies in reminders.
   */
  private static void addFields(Path project) throws IOException {
    Path sources = project.resolve("src/main/java/com/example/wallets");
    edit(
        sources.resolve("Wallet.java"),
        "long lastOrder\\) \\{",
        "long lastOrder, String currency) { Account(long a, long p, long o) { this(a, p, o, \"EUR\"); }");
    edit(project.resolve("src/main/protobuf/wallets.proto"), "sum = 2;", "$0 string note = 3;");
    edit(sources.resolve("WalletController.java"), "setSum\\(sum\\)", "$0.setNote(\"new\")");
  }

  /** Its local repository keeps only what others have published from one run to the next. */
  private Path build(Path project, String jar) throws Exception {
    Path local = Release.CHECKOUT.resolve("target/example-repository");
    Release.run("rm", "-rf", local.resolve("dev/troupe"), project.resolve("target"));
    Release.run(
        System.getProperty("maven.home") + "/bin/mvn",
        "--batch-mode",
        "--quiet",
        "-Dmaven.repo.local=" + local,
        "--file",
        project,
        "package");
    return Files.move(project.resolve("target/wallets.jar"), folder.resolve(jar));
  }

  private static void edit(Path file, String pattern, String replacement) throws IOException {
    String text = Files.readString(file);
    assertThat(text).containsPattern(pattern);
    Files.writeString(file, text.replaceFirst(pattern, replacement));
  }
}
