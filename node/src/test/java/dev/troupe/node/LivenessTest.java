package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.fixture.InJvmCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An orchestrator restarts a node that is not live, so a partition must not make it say that. */
class LivenessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Longer than a lease, and than a node waits before it takes a peer for lost. */
  private static final Duration ALONE = Duration.ofSeconds(4);

  @TempDir Path folder;

  @Test
  void aNodeThatReachesNoOtherIsLive() throws IOException {
    var nodes = new InJvmCluster().init(folder, 3).startAll();
    try (var http = HttpClient.newHttpClient()) {
      nodes.awaitReady(PATIENCE);
      URI url =
          URI.create(Files.readString(folder.resolve("n0/data/" + Endpoint.URL_FILE)).strip());
      var probe = HttpRequest.newBuilder(url.resolve("live")).timeout(PATIENCE).build();

      nodes.subList(1, 3).forEach(Node::close);
      await().atMost(PATIENCE).until(() -> nodes.getFirst().cluster().reachable().isEmpty());

      await()
          .during(ALONE)
          .atMost(PATIENCE)
          .failFast(
              () ->
                  assertThat(http.send(probe, BodyHandlers.discarding()).statusCode())
                      .isEqualTo(200))
          .until(() -> true);
    } finally {
      nodes.close();
    }
  }
}
