package dev.troupe.verify.fuzz;

import static dev.troupe.cluster.simulation.Violation.check;
import static dev.troupe.verify.fuzz.Client.bytes;

import dev.troupe.node.Node;
import dev.troupe.node.admin.Endpoint;
import dev.troupe.node.admin.Token;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.state.Kind;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The admin endpoint of a real node, which has a few processes, names and keys to look at. */
final class AdminPort implements Port {
  /** The input is all that a stranger sends. */
  private static final int STRANGER = 0;

  /** The input is the command and query of an operator's request. */
  private static final int GET = 1;

  private static final int POST = 2;

  private final Token token = Token.generate();
  private final Node node;
  private final URI url;
  private final Pid<String> process;

  AdminPort(Path folder) throws IOException {
    token.write(folder.resolve("token"));
    node =
        Node.builder()
            .unsafeSingleCopy()
            .dataFolder(folder.resolve("data"))
            .set("admin.token", folder.resolve("token").toString())
            .start()
            .awaitReady(Duration.ofMinutes(1));
    url = URI.create(Files.readString(folder.resolve("data").resolve(Endpoint.URL_FILE)).strip());
    node.supervise(DynamicSupervisorSpec.<String, String>of("workers", _ -> (_, _) -> {}));
    process = node.spawn((_, _) -> {});
    node.name("desk", String.class).register(process).join();
    node.state().set("set", String.class).add("element").join();
    node.state().map("map", String.class, Kind.counter()).at("key").increment().join();
    node.state().presence("presence", String.class).track(process, "here").join();
  }

  @Override
  public List<byte[]> seeds() {
    var seeds = new ArrayList<byte[]>();
    Stream.of("/live", "/ready", "/", "/page.js", "/page.css", "/metrics", "/api/status")
        .map(path -> "GET " + path + " HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer b\r\n\r\n")
        .forEach(request -> seeds.add(Port.input(STRANGER, bytes(request))));
    Stream.of(
            "Content-Length: 2\r\nExpect: 100-continue\r\n\r\nabGET /live HTTP/1.0\r\n\r\n",
            "Transfer-Encoding: chunked\r\n\r\n2;a=b\r\nab\r\n0\r\nTrailer: c\r\n\r\n")
        .forEach(rest -> seeds.add(Port.input(STRANGER, bytes("POST / HTTP/1.1\r\n" + rest))));
    String pid = "pid=local." + process.number();
    Stream.of(
            "vitals",
            "status?node=local",
            "picture",
            "top?by=mailbox&limit=5",
            "top?by=restarts",
            "tree",
            "tree?" + pid,
            "inspect?" + pid,
            "whereis?name=desk",
            "get?key=set&limit=1",
            "get?key=map",
            "get?key=pre%73ence",
            "risk?nodes=n2,local")
        .forEach(command -> seeds.add(Port.input(GET, bytes(command))));
    Stream.of(
            "drain?node=local",
            "down?nodes=n2&confirm=n2",
            "revive?name=kind/id",
            "revive-here?name=kind",
            "confirm",
            "found?nodes=local")
        .forEach(command -> seeds.add(Port.input(POST, bytes(command))));
    return seeds;
  }

  @Override
  public void feed(int mode, byte[] bytes) throws IOException {
    try (var client = new Client(url.getHost(), url.getPort())) {
      if (mode == GET || mode == POST) {
        client.send(bytes(mode == GET ? "GET /api/" : "POST /api/")).send(bytes);
        client.send(bytes(" HTTP/1.1\r\nAuthorization: Bearer " + token.reveal() + "\r\n\r\n"));
      } else {
        client.send(bytes);
      }
      String answer = client.finish();
      check(!answer.startsWith("HTTP/1.1 500"), "the endpoint has failed: %s", answer);
      boolean tellsData = answer.startsWith("HTTP/1.1 200") && answer.contains("application/json;");
      check(mode == GET || mode == POST || !tellsData, "a stranger was told: %s", answer);
    }
  }

  @Override
  public void checkHealth() throws IOException {
    for (String path : List.of("/live", "/ready")) {
      try (var client = new Client(url.getHost(), url.getPort())) {
        String answer = client.send(bytes("GET " + path + " HTTP/1.1\r\n\r\n")).finish();
        check(answer.startsWith("HTTP/1.1 200"), "%s answers %s", path, answer);
      }
    }
  }

  @Override
  public void close() {
    node.close();
  }
}
