package dev.troupe.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs the container of a rendered pod as a plain process. Its mounts become folders, and "every
 * interface" becomes an address of its own on loopback. Nothing else is changed.
 */
final class Pod {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final String name;
  final String address;
  private final Release release;
  private final JsonNode container;
  private final Path root;
  private final Map<String, String> environment = new LinkedHashMap<>();
  private @Nullable Process process;

  /**
   * @param root has the pod's volume, so a successor that gets the same keeps the data
   * @param volumes the files of the other volumes, by their names
   * @param overrides of the environment, which lead to what stands in for DNS and Kubernetes
   */
  Pod(
      Release release,
      JsonNode spec,
      String name,
      String zone,
      String address,
      Path root,
      Map<String, Map<String, String>> volumes,
      Map<String, String> overrides)
      throws IOException {
    this.release = release;
    this.name = name;
    this.address = address;
    this.root = root;
    container = spec.at("/containers/0");
    for (JsonNode mount : container.path("volumeMounts")) {
      Path folder = Files.createDirectories(Path.of(root + mount.path("mountPath").asString()));
      for (var file : volumes.getOrDefault(mount.path("name").asString(), Map.of()).entrySet()) {
        Path path = folder.resolve(file.getKey());
        Files.deleteIfExists(path);
        Files.setPosixFilePermissions(
            Files.writeString(path, localize(file.getValue())),
            PosixFilePermissions.fromString("r--r-----"));
      }
    }
    var fields =
        Map.of("metadata.name", name, "metadata.labels['topology.kubernetes.io/zone']", zone);
    for (JsonNode variable : container.path("env")) {
      environment.put(
          variable.path("name").asString(),
          variable.has("value")
              ? expand(variable.path("value"))
              : Objects.requireNonNull(
                  fields.get(variable.at("/valueFrom/fieldRef/fieldPath").asString())));
    }
    environment.putAll(overrides);
  }

  void takeEnvironmentFrom(JsonNode configMap) {
    configMap.path("data").forEachEntry((key, value) -> environment.put(key, value.asString()));
  }

  Process start() throws IOException {
    process =
        exec(expandAll(container.path("command")))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(root.resolve("log").toFile()))
            .start();
    return process;
  }

  /**
   * As the kubelet does it: the hook, and then SIGTERM. Returns whether the node has left for good.
   */
  boolean stop() throws Exception {
    String said =
        Release.outputOf(exec(expandAll(container.at("/lifecycle/preStop/exec/command"))));
    Objects.requireNonNull(process).destroy();
    assertThat(process.waitFor(Release.PATIENCE)).as("the end of %s", root).isTrue();
    return said.contains("has left");
  }

  void kill() {
    if (process != null) {
      process.destroyForcibly().onExit().join();
    }
  }

  boolean passes(String probe) {
    assertThat(Objects.requireNonNull(process).isAlive()).as("%s runs", root).isTrue();
    JsonNode request = container.path(probe).path("httpGet");
    return ask("GET", request.path("port").asString(), request.path("path").asString()).isPresent();
  }

  /** The body of the answer, if there is one and it is a success. */
  Optional<String> ask(String method, String port, String path) {
    var request =
        HttpRequest.newBuilder(uri("http", port, path))
            .timeout(Duration.ofSeconds(30))
            .method(method, HttpRequest.BodyPublishers.noBody());
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .handle(
            (answer, _) ->
                Optional.ofNullable(answer)
                    .filter(it -> it.statusCode() == 200)
                    .map(HttpResponse::body))
        .join();
  }

  URI uri(String scheme, String port, String path) {
    JsonNode named =
        container
            .path("ports")
            .valueStream()
            .filter(each -> each.path("name").asString().equals(port))
            .findAny()
            .orElseThrow();
    return URI.create(scheme + "://" + address + ":" + named.path("containerPort") + path);
  }

  /** As with {@code kubectl exec}. */
  ProcessBuilder exec(List<String> words) {
    ProcessBuilder command = release.command(words);
    command.environment().putAll(environment);
    return command;
  }

  private List<String> expandAll(JsonNode words) {
    return words.valueStream().map(this::expand).toList();
  }

  private String expand(JsonNode value) {
    String text = localize(value.asString());
    for (var variable : environment.entrySet()) {
      text = text.replace("$(" + variable.getKey() + ")", variable.getValue());
    }
    return text;
  }

  private String localize(String text) {
    return text.replaceAll("/(etc|var/lib)/troupe", root + "$0").replace("0.0.0.0", address);
  }
}
