package dev.troupe.tidewire.demo;

import dev.troupe.node.Node;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.Tokens;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.json.JsonMapper;

/** What {@code bin/tidewire serve} runs, with a {@link NodeReport} on each line of its output. */
final class DemoNode {
  private static final Duration BETWEEN_REPORTS = Duration.ofMillis(200);
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(JsonWriteFeature.ESCAPE_NON_ASCII).build();

  private DemoNode() {}

  /** Takes the node's settings, the secret, and any rooms to start here. */
  static void main(String[] arguments) throws InterruptedException {
    Server server =
        Server.start(
            Node.builder().file(Path.of(arguments[0])),
            Tokens.fromFile(Path.of(arguments[1])),
            new InetSocketAddress("127.0.0.1", 0),
            Limits.DEFAULT);
    List<String> unstarted = List.of(arguments).subList(2, arguments.length);
    while (!System.out.checkError()) {
      if (server.node().isReady()) {
        unstarted.forEach(room -> server.chat().room(room).start());
        unstarted = List.of();
      }
      System.out.println(JSON.writeValueAsString(report(server)));
      Thread.sleep(BETWEEN_REPORTS);
    }
    Runtime.getRuntime().halt(1); // Nobody reads any more, so the demo has been killed.
  }

  private static NodeReport report(Server server) {
    return new NodeReport(
        server.node().portrait().join(), server.gateway().uri(), server.gateway().clientCount());
  }
}
