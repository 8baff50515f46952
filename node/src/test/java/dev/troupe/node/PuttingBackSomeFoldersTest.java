package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Json;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.node.inspect.Status;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * D5: putting back folders as the guide allows loses no write, and {@code status} warns of putting
 * back more.
 */
class PuttingBackSomeFoldersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final List<String> ALL = List.of("n0", "n1", "n2", "n3", "n4");
  private static final List<String> KEYS =
      IntStream.range(0, 200).mapToObj(i -> "order/" + i).toList();

  private final InJvmCluster cluster = new InJvmCluster().inZones(3);
  private final Map<String, Node> nodes = new TreeMap<>();

  @TempDir Path folder;

  @BeforeEach
  void backUpAndThenWrite() throws IOException {
    cluster.init(folder, 5);
    restart(ALL, List.of());
    stopAll();
    for (String name : ALL) {
      copy(folder.resolve(name).resolve("data"), folder.resolve(name).resolve("backup"));
    }
    assertThat(restart(ALL, List.of()).warnings()).isEmpty();
    KEYS.forEach(key -> witness().state().flag(key).enable().retrying(PATIENCE).join());
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void twoAtATimeLoseNothing() throws IOException {
    assertThat(Files.readString(Path.of("../docs/operations.md")).replaceAll("\\s+", " "))
        .contains("put back at most two at a time")
        .doesNotContain("Putting back some does no harm");

    restart(ALL, List.of("n0", "n1"));
    Status status = restart(List.of("n2", "n3"), List.of("n2", "n3"));

    assertThat(lostWrites()).isEmpty();
    assertThat(status.warnings()).noneMatch(warning -> warning.contains("MAY BE LOST"));
  }

  @Test
  void threeAtOnceLoseOnlyWhatTheyAloneHadAndStatusSaysSo() {
    List<String> restored = List.of("n0", "n1", "n2");

    Status status = restart(ALL, restored);

    assertThat(lostWrites()).allMatch(key -> restored.containsAll(witness().state().homes(key)));
    assertThat(status.warnings())
        .filteredOn(warning -> warning.contains("MAY BE LOST"))
        .singleElement()
        .asString()
        .contains("n0, n1, n2");
  }

  /** S10. It counts as another disk, until the horizon has passed that. */
  @Test
  void aStoreThatWasMovedAwayIsStaleWhenItComesBack() throws IOException {
    Path store = folder.resolve("n0/data/state");
    Objects.requireNonNull(nodes.get("n0")).close();
    Files.move(store, folder.resolve("n0/state"));
    restart(List.of("n0"), List.of());
    await().atMost(PATIENCE).until(() -> status().warnings().isEmpty());
    assertThat(lostWrites()).isEmpty();

    Objects.requireNonNull(nodes.get("n0")).close();
    Files.move(store, folder.resolve("n0/newer-state"));
    Files.move(folder.resolve("n0/state"), store);
    Status status = restart(List.of("n0"), List.of());

    assertThat(status.warnings()).anyMatch(it -> it.startsWith("n0 has set aside a store"));
    try (Stream<Path> files = Files.list(store.getParent())) {
      Path stale =
          files
              .filter(it -> it.getFileName().toString().startsWith("state.stale-"))
              .findAny()
              .orElseThrow();
      assertThat(lostWrites()).isEmpty();

      Files.move(stale, folder.resolve("deleted")); // D2570.
    }
    assertThat(status().warnings()).noneMatch(it -> it.contains("has set aside a store"));
  }

  /** S10. No node runs that has heard of the newer stores. With three, the list stays. */
  @Test
  void aFolderWhoseStoreAloneWasRolledBackEmptiedOrMovedAwayCountsAsAnotherDisk()
      throws IOException {
    await().until(() -> status().problems().isEmpty());
    stopAll();
    for (String name : List.of("n0", "n1", "n2")) {
      Files.move(folder.resolve(name + "/data/state"), folder.resolve(name + "/state"));
    }
    Files.move(folder.resolve("n0/backup/state"), folder.resolve("n0/data/state"));
    Files.createDirectory(folder.resolve("n1/data/state"));

    Status status = restart(ALL, List.of());

    assertThat(status.removed()).map(id -> id.substring(0, 2)).containsExactly("n0", "n1", "n2");
    assertThat(lostWrites())
        .allMatch(key -> List.of("n0", "n1", "n2").containsAll(witness().state().homes(key)));
  }

  /** D5. They are from before the horizon, and have the only copies that are left. */
  @Test
  void threeStaleFoldersKeepWhatTheyHadAndTheWarningStaysUntilItIsAccepted() throws IOException {
    List<String> three = List.of("n0", "n1", "n2");
    stopAll();
    for (String name : three) {
      Files.move(folder.resolve(name + "/backup"), folder.resolve(name + "/older"));
      copy(folder.resolve(name + "/data"), folder.resolve(name + "/backup"));
    }
    restart(ALL, List.of());
    Objects.requireNonNull(nodes.get("n3")).close();
    Files.move(folder.resolve("n3/data/state"), folder.resolve("n3/state"));
    restart(List.of("n3"), List.of());
    await().atMost(PATIENCE).until(() -> status().removed().isEmpty());

    assertThat(restart(ALL, three).warnings()).anyMatch(it -> it.startsWith("n0 has set aside"));
    assertThat(lostWrites()).isEmpty();
    assertThat(restart(ALL, three).warnings()).anyMatch(it -> it.contains("MAY BE LOST"));

    request("accept-loss", "POST").close();

    await().until(() -> status().warnings().stream().noneMatch(it -> it.contains("MAY BE LOST")));
  }

  /** D21. */
  @Test
  void threeDamagedStoresAtOnceGiveTheSameWarningAsThreeOldFolders() throws IOException {
    stopAll();
    for (String name : List.of("n0", "n1", "n2")) {
      Files.delete(folder.resolve(name).resolve("data/state/CURRENT"));
    }

    assertThat(restart(ALL, List.of()).warnings())
        .singleElement()
        .asString()
        .contains("MAY BE LOST", "n0, n1, n2");
  }

  /** D45. The backup has none of the keys, and nobody moves the sixth folder away. */
  @Test
  void aRestoreHoldsBesideANodeThatJoinedAfterTheBackup() throws IOException {
    cluster.initJoiner();
    restart(List.of("n5"), List.of());
    await()
        .atMost(PATIENCE)
        .until(() -> KEYS.stream().anyMatch(key -> witness().state().homes(key).contains("n5")));
    await().atMost(PATIENCE).until(() -> status().problems().isEmpty());
    stopAll();
    nodes.clear();
    for (String name : ALL) {
      Path home = folder.resolve(name);
      Files.move(home.resolve("data"), home.resolve("newer"));
      Files.move(home.resolve("backup"), home.resolve("data"));
      renameCluster(name);
      builder(name).markRestored();
    }

    Node newer = builder("n5").start();
    try (newer) {
      restart(ALL, List.of());
      assertThatThrownBy(() -> newer.awaitReady(Duration.ofSeconds(3)))
          .hasMessageContaining("is not ready");
      assertThat(lostWrites()).hasSameSizeAs(KEYS);
    }

    renameCluster("n5");
    assertThatThrownBy(builder("n5")::start).hasMessageContaining("bin/troupe restore");
    Files.move(folder.resolve("n5/data"), folder.resolve("n5/newer"));
    restart(List.of("n5"), List.of());
    assertThat(lostWrites()).hasSameSizeAs(KEYS);
  }

  private void renameCluster(String node) throws IOException {
    Path file = cluster.settingsOf(node);
    Files.writeString(file, Files.readString(file).replaceAll("(?m)^cluster = .*", "$0-restored"));
  }

  private NodeBuilder builder(String name) {
    return cluster.builder(name).set("shards", "64").onFailure(_ -> {});
  }

  /** Returns the first status whose only problem, if any, is that shards wait after a loss. */
  private Status restart(List<String> names, List<String> fromBackup) {
    names.stream().filter(nodes::containsKey).map(nodes::get).forEach(Node::close);
    for (String name : names) {
      nodes.put(
          name,
          builder(name)
              .dataFolder(
                  folder.resolve(name).resolve(fromBackup.contains(name) ? "backup" : "data"))
              .start());
    }
    nodes.values().forEach(node -> node.awaitReady(PATIENCE));
    Status status =
        await()
            .atMost(PATIENCE)
            .until(
                this::status,
                it -> it.problems().stream().allMatch(each -> each.contains("shards are stopped")));
    assertThat(status.problems().isEmpty())
        .as("%s", status)
        .isEqualTo(status.warnings().stream().noneMatch(it -> it.contains("MAY BE LOST")));
    return status;
  }

  private List<String> lostWrites() {
    return KEYS.stream().filter(key -> !witness().state().flag(key).read().join()).toList();
  }

  private Node witness() {
    return Objects.requireNonNull(nodes.get("n4"));
  }

  private Status status() throws IOException {
    try (var body = request("status", "GET")) {
      return Json.MAPPER.readValue(body, Status.class);
    }
  }

  private InputStream request(String command, String method) throws IOException {
    String url = Files.readString(folder.resolve("n4/data").resolve(Endpoint.URL_FILE)).strip();
    var request =
        (HttpURLConnection)
            URI.create(url + "api/" + command).toURL().openConnection(Proxy.NO_PROXY);
    request.setRequestMethod(method);
    String token = Files.readString(folder.resolve("admin.token")).strip();
    request.setRequestProperty("Authorization", "Bearer " + token);
    return request.getInputStream();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
