package dev.troupe.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.fixture.InJvmCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** O6: an order holds a thread for as long as it waits, also once its client has given up. */
class RetriedOrdersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  private final InJvmCluster nodes = new InJvmCluster();
  private final HttpClient http = HttpClient.newHttpClient();

  @TempDir Path folder;

  /** Only two of three nodes start, on blank disks, so an order to found a cluster waits. */
  @BeforeEach
  void startTwoOfThree() {
    nodes.init(folder, 3);
    for (String name : List.of("n0", "n1")) {
      nodes.add(
          nodes
              .builder(name)
              .dataFolder(folder.resolve(name).resolve("blank"))
              .onFailure(_ -> {})
              .start());
    }
  }

  @AfterEach
  void stop() {
    http.shutdownNow();
    nodes.close();
  }

  @Test
  void aNodeThatIsFullOfOrdersIsStillScrapedAskedAndGivenOtherOrders() throws IOException {
    repeatUntilRefused("api/found?nodes=3", 65, "running already");

    assertThat(status("GET", "metrics")).isEqualTo(200);
    assertThat(status("GET", "api/status")).isEqualTo(200);
    assertThat(status("POST", "api/confirm")).isEqualTo(200);
  }

  @Test
  void aNodeThatIsFullOfRelayedOrdersStillAnswersOtherNodes() throws IOException {
    await().atMost(PATIENCE).until(() -> status("GET", "api/vitals?node=n1") == 200);

    repeatUntilRefused("api/found?nodes=3&node=n1", 17, "is busy");

    assertThat(status("GET", "api/vitals?node=n1")).isEqualTo(200);
    assertThat(status("GET", "api/top?node=n1")).isEqualTo(200);
    assertThat(status("POST", "api/confirm?node=n1")).isEqualTo(200);
  }

  private void repeatUntilRefused(String order, int times, String refusal) throws IOException {
    var first = new CompletableFuture<String>();
    for (int i = 0; i < times; i++) {
      var _ = send("POST", order).thenAccept(reply -> first.complete(reply.body()));
    }
    assertThat(first).succeedsWithin(PATIENCE).asString().contains(refusal);
  }

  private int status(String method, String path) throws IOException {
    return send(method, path).join().statusCode();
  }

  private CompletableFuture<HttpResponse<String>> send(String method, String path)
      throws IOException {
    Path own = folder.resolve("n0");
    URI url = URI.create(Files.readString(own.resolve("blank").resolve(Endpoint.URL_FILE)).strip());
    var request =
        HttpRequest.newBuilder(url.resolve(path))
            .timeout(PATIENCE)
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", "Bearer " + Token.read(own.resolve("admin.token")).reveal());
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
