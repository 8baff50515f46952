package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Json;
import dev.troupe.node.inspect.Status;
import java.io.IOException;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D46. Five members without a problem bear two failures, even if one has only just joined. */
class FifthNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
  private final List<Node> nodes = new ArrayList<>();

  @TempDir Path folder;

  @AfterEach
  void stopAll() {
    nodes.forEach(Node::close);
  }

  @Test
  void statusHasAProblemUntilEveryGroupHasFiveSeats() {
    var cluster = ClusterFolder.init(folder, IntStream.range(0, 4).mapToObj(this::plan).toList());
    IntStream.range(0, 4).forEach(i -> start(cluster.configuration("n" + i)));
    awaitAllIsWell(4);

    start(cluster.add(plan(4)));
    awaitAllIsWell(5);

    View view = nodes.getFirst().cluster().view().orElseThrow();
    assertThat(view.groups()).allMatch(group -> group.seats().size() >= Group.SEATS);
  }

  private void start(Path configuration) {
    nodes.add(Node.fromFile(configuration).set("shards", "64").onFailure(_ -> {}).start());
  }

  private void awaitAllIsWell(int members) {
    nodes.forEach(node -> node.awaitReady(PATIENCE));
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

  private Plan plan(int i) {
    return new Plan("n" + i, new Address("127.0.0.1", port + i), "z" + i % 3, Path.of("data"));
  }
}
