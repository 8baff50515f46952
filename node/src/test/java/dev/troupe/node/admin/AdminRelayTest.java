package dev.troupe.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.node.ClusterFolder;
import dev.troupe.node.Node;
import dev.troupe.state.Kind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminRelayTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path folder;

  @Test
  void anAnswerTooLargeForAFrameIsRefusedAndStopsNoNode() throws Exception {
    var cluster = ClusterFolder.init(folder, List.of(plan("near"), plan("far")));
    try (Node near = start(cluster, "near");
        Node far = start(cluster, "far")) {
      near.awaitReady(PATIENCE);
      var pages =
          far.awaitReady(PATIENCE).state().map("pages", Long.class, Kind.register(String.class));
      for (long page = 0; page < 14; page++) {
        pages.at(page).set("\0".repeat(1_000_000)).join(); // Six bytes each in JSON.
      }

      assertThat(askNear("get?node=far&key=pages")).contains("too large to pass on");
      assertThat(askNear("vitals?node=far")).contains("UP");
    }
  }

  private String askNear(String question) throws IOException, InterruptedException {
    Path own = folder.resolve("near");
    URI url = URI.create(Files.readString(own.resolve("data").resolve(Endpoint.URL_FILE)).strip());
    var request =
        HttpRequest.newBuilder(url.resolve("api/" + question))
            .timeout(PATIENCE)
            .header("Authorization", "Bearer " + Token.read(own.resolve("admin.token")).reveal());
    try (var http = HttpClient.newHttpClient()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private static Node start(ClusterFolder cluster, String name) {
    return Node.fromFile(cluster.configuration(name)).unsafeSingleCopy().onFailure(_ -> {}).start();
  }

  private static ClusterFolder.Plan plan(String name) throws IOException {
    try (var free = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      var address = new Address("127.0.0.1", free.getLocalPort());
      return new ClusterFolder.Plan(name, address, name, Path.of("data"));
    }
  }
}
