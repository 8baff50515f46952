package dev.troupe.node.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.cluster.OpenFiles;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class EndpointTest {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final String ADMIN = "a".repeat(32);
  private static final String METRICS = "m".repeat(32);

  @TempDir Path folder;
  private Node node;
  private URI url;

  @BeforeEach
  void start() throws IOException {
    node = builder("data", ADMIN).start().awaitReady(Duration.ofMinutes(1));
    url = URI.create(Files.readString(folder.resolve("data").resolve(Endpoint.URL_FILE)).strip());
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void eachTokenOpensOnlyWhatItIsFor() throws Exception {
    assertThat(url.getHost()).isEqualTo("127.0.0.1");
    for (String open : List.of("live", "ready", "", "page.js", "picture.js")) {
      assertThat(send("GET", open, "").statusCode()).as(open).isEqualTo(200);
    }
    for (String wrong : List.of("", "a", ADMIN + "a", METRICS)) {
      assertThat(send("GET", "api/status", wrong).statusCode()).isEqualTo(401);
      assertThat(send("POST", "api/drain?node=local", wrong).statusCode()).isEqualTo(401);
    }
    assertThat(send("GET", "metrics", "").statusCode()).isEqualTo(401);
    assertThat(send("GET", "metrics", METRICS).statusCode()).isEqualTo(200);
    assertThat(send("GET", "api/picture", ADMIN).body()).contains("\"state\":\"up\"");
  }

  @Test
  void whatTheApplicationWaitsForIsShownUntilItIsOver() throws Exception {
    var obstacle = new AtomicReference<>(Optional.of("its migration"));
    node.reportWaitingFor(obstacle::get);
    assertThat(send("GET", "ready", "").statusCode()).isEqualTo(503);
    assertThat(send("GET", "api/status", ADMIN).body()).contains("for its migration");

    obstacle.set(Optional.empty());
    assertThat(send("GET", "ready", "").statusCode()).isEqualTo(200);
    assertThat(send("GET", "api/status", ADMIN).body()).doesNotContain("its migration");
  }

  /** W1880. */
  @Test
  void aNodeWhoseApplicationsEventLoopIsFrozenIsNeitherLiveNorWell() throws Exception {
    var loops = node.newEventLoops("gateway", 1);
    var thaw = new CompletableFuture<Boolean>();
    try {
      loops.execute(thaw::join);

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> send("GET", "live", "").statusCode() == 503);
      assertThat(send("GET", "api/status", ADMIN).body())
          .contains("has run nothing in [gateway-1]");
    } finally {
      thaw.complete(true);
      var _ = loops.shutdownGracefully();
    }
    await().until(() -> send("GET", "live", "").statusCode() == 200);
  }

  @Test
  void aDrainingNodeIsLiveButNotReady() throws Exception {
    node.drain().join();
    assertThat(send("GET", "ready", "").statusCode()).isEqualTo(503);
    assertThat(send("GET", "live", "").statusCode()).isEqualTo(200);
  }

  @Test
  void metricsCountWhatHappensAlsoAfterACollection() throws Exception {
    var own = new SimpleMeterRegistry();
    node.metrics().bindTo(own);
    assertThat(send("GET", "metrics", METRICS).body()).contains("troupe_crashes_total 0");
    System.gc();

    node.state().flag("open").enable().join();
    assertThat(send("GET", "metrics", METRICS).body())
        .contains("troupe_writes_total{outcome=\"acknowledged\"} 1", "jvm_memory_used_bytes")
        .doesNotContain("NaN");
    assertThat(own.get("troupe.writes").tag("outcome", "acknowledged").functionCounter().count())
        .isEqualTo(1);
  }

  @Test
  void nonsenseIsRefusedAndHarmsNothing() throws Exception {
    for (String bad :
        List.of(
            "top?limit=0", "top?limit=x", "inspect", "get?key=", "get?key=%00", "whereis?name=")) {
      assertThat(send("GET", "api/" + bad, ADMIN).statusCode()).as(bad).isEqualTo(400);
    }
    assertThat(send("GET", "api/drain?node=local", ADMIN).statusCode()).isEqualTo(405);
    assertThat(send("POST", "api/drain?node=n2&pid=local.1", ADMIN).statusCode()).isEqualTo(400);
    assertThat(send("GET", "api/explode", ADMIN).statusCode()).isEqualTo(404);
    assertThat(send("GET", "Token.class", ADMIN).statusCode()).isEqualTo(404);
    assertThat(send("GET", "ready", "").statusCode()).isEqualTo(200);
  }

  /** N61. */
  @Test
  void whereisFindsASingletonAndSaysNothingOfAnUnknownKind() throws Exception {
    var pid = node.singleton("admin", () -> (_, _) -> {}).start().join();

    assertThat(send("GET", "api/whereis?name=admin", ADMIN).body()).contains(pid.toString());
    assertThat(send("GET", "api/whereis?name=room/1", ADMIN).statusCode()).isEqualTo(404);
    assertThat(send("GET", "api/whereis?name=/room/1", ADMIN).statusCode()).isEqualTo(200);
  }

  /** A slot of the process table that is used a million times a second gets there in minutes. */
  @Test
  void aPidMayHaveNineteenDigits() throws Exception {
    assertThat(send("GET", "api/inspect?pid=local." + Long.MAX_VALUE, ADMIN).body())
        .contains("There is no process");
    assertThat(send("GET", "api/inspect?pid=local.9" + "9".repeat(18), ADMIN).body())
        .contains("is not a pid");
  }

  @Test
  void aStrangerWhoNeverFinishesARequestIsDropped() throws Exception {
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.setSoTimeout(25_000);
      socket.getOutputStream().write("GET /live HT".getBytes(UTF_8));
      assertThat(send("GET", "live", "").statusCode()).isEqualTo(200);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void probesAndOperatorsAreAnsweredHoweverManyStrangersHoldConnections() throws Exception {
    var held = new ArrayList<Socket>();
    try {
      while (held.size() < 1_000) {
        held.add(new Socket(url.getHost(), url.getPort()));
        held.getLast().getOutputStream().write("GET /".getBytes(UTF_8));
        if (held.size() % 100 == 0) {
          assertThat(send("GET", "live", "").statusCode()).isEqualTo(200);
          assertThat(send("GET", "api/vitals", ADMIN).statusCode()).isEqualTo(200);
        }
      }
      held.getFirst().setSoTimeout(1_000);
      assertThat(held.getFirst().getInputStream().read()).as("the oldest is closed").isEqualTo(-1);
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  /** W782. A slow machine cannot fail this. */
  @Test
  void aConnectionHasTimeToSpeakHoweverManyFollowIt() throws IOException {
    var held = new ArrayList<Socket>();
    try {
      while (held.size() < OpenFiles.ofThisJvm().forStrangers() + 1) {
        held.add(new Socket());
        held.getLast().setSoTimeout(25_000);
      }
      var address = new InetSocketAddress(url.getHost(), url.getPort());
      long began = System.nanoTime();
      for (Socket socket : held) {
        socket.connect(address);
      }

      assertThat(held.getFirst().getInputStream().read()).isEqualTo(-1);
      assertThat(Duration.ofNanos(System.nanoTime() - began))
          .isGreaterThanOrEqualTo(Duration.ofMillis(200));
    } finally {
      for (Socket socket : held) {
        socket.close();
      }
    }
  }

  /** D783. */
  @Test
  void aRequestHasFewHeadersHoweverShortTheyAre() throws IOException {
    assertThat(exchange("GET /live", "a:\r\n".repeat(199) + "Host: a")).startsWith("HTTP/1.1 200");
    assertThat(exchange("GET /live", "a:\r\n".repeat(200) + "Host: a")).contains(" 431 ");
  }

  @Test
  void aClientThatClosesItsSideAfterTheRequestIsAnswered() throws Exception {
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket.getOutputStream().write("GET /live HTTP/1.0\r\n\r\n".getBytes(UTF_8));
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).endsWith("live\n");
    }
  }

  /** D274. */
  @Test
  void ordinaryHttpIsServedAndALimitIsNamed() throws IOException {
    assertThat(exchange("HEAD /ready", "Host: a")).startsWith("HTTP/1.1 200").endsWith("\r\n\r\n");
    assertThat(exchange("HEAD /api/drain?node=local", "Authorization: Bearer " + ADMIN))
        .startsWith("HTTP/1.1 405");
    assertThat(exchange("GET /metrics", "authorization: bearer  " + METRICS))
        .startsWith("HTTP/1.1 200");
    assertThat(exchange("GET /metrics", "authorization: bearer " + "M".repeat(32)))
        .startsWith("HTTP/1.1 401");
    assertThat(exchange("GET /ready", "Cookie: a=" + "x".repeat(32_000)))
        .startsWith("HTTP/1.1 200");
    assertThat(exchange("GET /ready", "Cookie: a=" + "x".repeat(32_768)))
        .contains(" 431 ", "32768");
    assertThat(exchange("GET /" + "x".repeat(8_192), "Host: a")).contains(" 414 ", "8192");
  }

  /** D275. */
  @Test
  void theUrlHasAsciiDigitsInAnyLocale() throws IOException {
    Locale usual = Locale.getDefault(Locale.Category.FORMAT);
    Locale.setDefault(Locale.Category.FORMAT, Locale.of("ar", "EG"));
    try (Node _ = builder("other", ADMIN).start()) {
      assertThat(Files.readString(folder.resolve("other").resolve(Endpoint.URL_FILE)))
          .matches("http://127.0.0.1:[0-9]+/\n");
    } finally {
      Locale.setDefault(Locale.Category.FORMAT, usual);
    }
  }

  private String exchange(String request, String header) throws IOException {
    var reply = new ByteArrayOutputStream();
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write((request + " HTTP/1.1\r\n" + header + "\r\n\r\n").getBytes(UTF_8));
      socket.getInputStream().transferTo(reply);
    } catch (SocketException _) {
      // A reset follows the reply if a part of the request was left unread.
    }
    return reply.toString(UTF_8);
  }

  @Test
  void aShortTokenOrATakenPortStopsTheStart() {
    assertThatThrownBy(() -> builder("other", "secret").start()).hasMessageContaining("no token");
    assertThatThrownBy(
            () -> builder("other", ADMIN).set("admin.address", url.getAuthority()).start())
        .hasMessageContaining("change 'admin.address'");
  }

  private NodeBuilder builder(String data, String token) throws IOException {
    return Node.builder()
        .unsafeSingleCopy()
        .dataFolder(folder.resolve(data))
        .set("admin.token", Files.writeString(folder.resolve("a"), token).toString())
        .set("metrics.token", Files.writeString(folder.resolve("m"), METRICS).toString());
  }

  private HttpResponse<String> send(String method, String path, String token) throws Exception {
    var request =
        HttpRequest.newBuilder(url.resolve(path))
            .timeout(Duration.ofMinutes(1))
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}
