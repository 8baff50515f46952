package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Json;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.node.inspect.Status;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D46. Five members without a problem bear two failures, even if one has only just joined. */
class FifthNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @Test
  void statusHasAProblemUntilEveryGroupHasFiveSeats() {
    nodes.inZones(3).init(folder, 4).names().forEach(this::start);
    awaitAllIsWell(4);

    start(nodes.initJoiner());
    awaitAllIsWell(5);

    View view = nodes.getFirst().cluster().view().orElseThrow();
    assertThat(view.groups()).allMatch(group -> group.seats().size() >= Group.SEATS);
  }

  /** D2571. */
  @Test
  void soItHasUntilTheGroupsAreSpreadOverANewZone() {
    nodes.inZones(2).init(folder, 5).names().forEach(this::start);
    awaitAllIsWell(5);

    start(nodes.inZones(3).initJoiner());
    awaitAllIsWell(6);

    View view = nodes.getFirst().cluster().view().orElseThrow();
    assertThat(view.groups())
        .allSatisfy(
            group ->
                assertThat(group.places())
                    .contains("n5")
                    .filteredOn(List.of("n0", "n2", "n4")::contains)
                    .hasSize(2));
  }

  private void start(String name) {
    nodes.add(nodes.builder(name).set("shards", "64").onFailure(_ -> {}).start());
  }

  private void awaitAllIsWell(int members) {
    nodes.awaitReady(PATIENCE);
    await()
        .atMost(PATIENCE)
        .until(() -> nodes.getFirst().cluster().view().orElseThrow().members().size() == members);
    await()
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> status().problems().isEmpty());
  }

  private Status status() throws IOException {
    String url = Files.readString(folder.resolve("n0/data").resolve(Endpoint.URL_FILE)).strip();
    var request = URI.create(url + "api/status").toURL().openConnection(Proxy.NO_PROXY);
    String token = Files.readString(folder.resolve("admin.token")).strip();
    request.setRequestProperty("Authorization", "Bearer " + token);
    try (var body = request.getInputStream()) {
      return Json.MAPPER.readValue(body, Status.class);
    }
  }
}
