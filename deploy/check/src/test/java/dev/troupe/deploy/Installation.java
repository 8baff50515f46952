package dev.troupe.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Renders the chart with Helm, and does with its manifests what Kubernetes would. */
final class Installation implements AutoCloseable {
  private static final String NAME = "troupe-node";
  private static final String NAMESPACE = "check";

  private final Release release;
  private final ScaleApi api;
  private final Path hosts;
  private final Map<Integer, Pod> pods = new ConcurrentSkipListMap<>();
  private final Map<Integer, Path> volumes = new HashMap<>();
  private final Map<String, String> secret = new HashMap<>();
  private List<JsonNode> manifests = List.of();
  private int lastAddress;
  private volatile int replicas;

  Installation(Release release) throws Exception {
    this.release = release;
    hosts = release.folder.resolve("hosts");
    api =
        new ScaleApi(
            release.folder,
            "/apis/apps/v1/namespaces/%s/statefulsets/%s/scale".formatted(NAMESPACE, NAME),
            () -> replicas);
  }

  void install(String values) throws Exception {
    render(values, false);
    find("Secret")
        .path("data")
        .forEachEntry(
            (key, value) ->
                secret.put(key, new String(Base64.getDecoder().decode(value.asString()), UTF_8)));
    // With no node to ask, a Job that tried to found the cluster would fail.
    assertThat(jobAfter("pre-rollback").start().waitFor()).as("a rollback's Job").isZero();
    startUpTo(find("StatefulSet").at("/spec/replicas").asInt());
    Pod job = jobAfter("pre-install");
    try {
      await()
          .atMost(Release.PATIENCE)
          .pollInterval(Duration.ofSeconds(2))
          .until(() -> job.start().waitFor() == 0);
    } finally {
      job.kill();
    }
    pods().forEach(Installation::awaitReady);
  }

  /** Runs a pod's first container, which finds this in the label of its zone. */
  Process checkZone(String values, String zone) throws Exception {
    render(values, false);
    ObjectNode spec = (ObjectNode) find("StatefulSet").at("/spec/template/spec").deepCopy();
    assertThat(spec.at("/topologySpreadConstraints/0/whenUnsatisfiable").asString())
        .isEqualTo("DoNotSchedule");
    spec.set("containers", spec.required("initContainers"));
    Path root = Files.createDirectories(release.folder.resolve("zone"));
    return new Pod(release, spec, NAME, zone, "127.77.0.1", root, Map.of(), Map.of()).start();
  }

  /** The Secret stays, as Helm's {@code lookup} would have it. */
  void upgrade(String values) throws Exception {
    render(values, true);
    assertThat(manifests).noneMatch(each -> each.path("kind").asString().equals("Job"));
    for (int ordinal = replicas - 1; ordinal >= 0; ordinal--) {
      assertThat(pod(ordinal).stop()).as("whether it has left").isFalse();
      awaitReady(start(ordinal));
      Thread.sleep(Duration.ofSeconds(find("StatefulSet").at("/spec/minReadySeconds").asInt()));
    }
  }

  /** All pods that are too many stop at once. Returns how many of them have left for good. */
  int scale(int count) throws Exception {
    int before = replicas;
    int left = 0;
    startUpTo(count);
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var stops =
          IntStream.range(count, before)
              .mapToObj(ordinal -> threads.submit(pod(ordinal)::stop))
              .toList();
      for (Future<Boolean> stop : stops) {
        left += stop.get() ? 1 : 0;
      }
    }
    pods.keySet().removeIf(ordinal -> ordinal >= count);
    pods().forEach(Installation::awaitReady);
    return left;
  }

  void killAndRestart(int ordinal) throws IOException {
    pod(ordinal).kill();
    awaitReady(start(ordinal));
  }

  void loseVolume(int ordinal) throws IOException {
    volumes.remove(ordinal);
    killAndRestart(ordinal);
  }

  /** Waits until {@code troupe status} asks for no operator, and lists just the pods. */
  void awaitWell() {
    await()
        .atMost(Release.PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .untilAsserted(
            () ->
                assertThat(Release.outputOf(pod(0).exec(List.of("troupe", "status"))))
                    .contains("All is well", NAME + "-" + (replicas - 1))
                    .doesNotContain(NAME + "-" + replicas, "handed over"));
  }

  Pod pod(int ordinal) {
    return Objects.requireNonNull(pods.get(ordinal));
  }

  List<Pod> pods() {
    return List.copyOf(pods.values());
  }

  String secret(String key) {
    return Objects.requireNonNull(secret.get(key));
  }

  @Override
  public void close() {
    pods().forEach(Pod::kill);
    api.close();
  }

  private void render(String values, boolean isUpgrade) throws Exception {
    Path file = Files.writeString(release.folder.resolve("values.yaml"), values);
    Path chart = release.home.resolve("chart");
    String yaml =
        Release.run(
            "helm",
            "template",
            NAME,
            chart,
            "--namespace",
            NAMESPACE,
            "--values",
            file,
            "--is-upgrade=" + isUpgrade);
    Release.run("helm", "lint", "--strict", chart, "--values", file);
    manifests = new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(yaml).readAll();
  }

  private Pod jobAfter(String hook) throws IOException {
    Pod job = podOf(find("Job"), NAME + "-found", "", release.folder.resolve("job"));
    JsonNode source =
        find("Job").at("/spec/template/spec/containers/0/envFrom/0/configMapRef/name");
    manifests.stream()
        .filter(each -> hookOf(each).equals(hook) && each.at("/metadata/name").equals(source))
        .forEach(job::takeEnvironmentFrom);
    return job;
  }

  private static String hookOf(JsonNode manifest) {
    return manifest.at("/metadata/annotations").path("helm.sh/hook").asString("");
  }

  private JsonNode find(String kind) {
    return manifests.stream()
        .filter(each -> each.path("kind").asString().equals(kind) && hookOf(each).isEmpty())
        .findAny()
        .orElseThrow();
  }

  private void startUpTo(int count) throws IOException {
    for (int ordinal = replicas; ordinal < count; ordinal++) {
      start(ordinal);
    }
    replicas = count;
  }

  /** Each start has a new address. */
  private Pod start(int ordinal) throws IOException {
    JsonNode set = find("StatefulSet");
    Path root =
        volumes.computeIfAbsent(
            ordinal, _ -> release.folder.resolve("pod-" + ordinal + "-" + lastAddress));
    pods.put(ordinal, podOf(set, NAME + "-" + ordinal, "zone-" + ordinal % 3, root));
    String domain = set.at("/spec/serviceName").asString() + "." + NAMESPACE + ".svc";
    var lines = pods().stream().map(pod -> pod.address + " " + pod.name + "." + domain).toList();
    Files.move(
        Files.write(hosts.resolveSibling("hosts.new"), lines),
        hosts,
        StandardCopyOption.ATOMIC_MOVE);
    pod(ordinal).start();
    return pod(ordinal);
  }

  private Pod podOf(JsonNode owner, String name, String zone, Path root) throws IOException {
    var config = new HashMap<String, String>();
    find("ConfigMap").path("data").forEachEntry((key, value) -> config.put(key, value.asString()));
    return new Pod(
        release,
        owner.at("/spec/template/spec"),
        name,
        zone,
        "127.77.0." + ++lastAddress,
        root,
        Map.of("config", config, "secrets", secret, "kubernetes", api.files),
        Map.of(
            "KUBERNETES_URL",
            api.url(),
            "JAVA_TOOL_OPTIONS",
            "-XX:MaxRAM=1g -XX:ActiveProcessorCount=2 -Djdk.net.hosts.file=" + hosts));
  }

  private static void awaitReady(Pod pod) {
    await(pod.name)
        .atMost(Release.PATIENCE)
        .until(
            () ->
                Stream.of("startupProbe", "livenessProbe", "readinessProbe").allMatch(pod::passes));
  }
}
