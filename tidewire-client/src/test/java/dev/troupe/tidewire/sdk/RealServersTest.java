package dev.troupe.tidewire.sdk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.JsonPrimitive;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.Tokens;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import okhttp3.OkHttpClient;
import org.awaitility.Awaitility;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The client with its own thread and sockets, on three servers that keep posts on disk. */
@SuppressWarnings("NullAway.Init")
class RealServersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  private static final class Heard implements Listener {
    final Queue<Post> posts = new ConcurrentLinkedQueue<>();
    final Queue<String> others = new ConcurrentLinkedQueue<>();

    List<String> texts() {
      return posts.stream().map(Post::text).toList();
    }

    void await(String notice) {
      Awaitility.await().atMost(PATIENCE).until(() -> others.contains(notice));
    }

    @Override
    public void onPost(Post post) {
      posts.add(post);
      if (post.text().equals("7")) {
        throw new IllegalStateException("A listener's own bug");
      }
    }

    @Override
    public void onGap(String room, String reason, boolean lost) {
      others.add(lost ? "lost" : "gap");
    }

    @Override
    public void onSignedIn(String user, String node, List<String> rooms) {
      others.add("on " + node);
    }

    @Override
    public void onPresence(String user, long sessions) {
      others.add(user + " has " + sessions);
    }

    @Override
    public void onSignal(String room, String author, JsonElement data) {
      others.add(author + " signals " + data);
    }

    @Override
    public void onRead(String room, Mark mark) {
      others.add(mark.user() + " has read " + mark.through());
    }

    @Override
    public void onClosed(Ending ending) {
      others.add("closed " + ending.reason());
    }
  }

  private final List<Server> servers = new CopyOnWriteArrayList<>();
  private final List<Tidewire> clients = new ArrayList<>();
  private InJvmCluster cluster;
  private Tokens tokens;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    tokens = Tokens.fromFile(Files.writeString(folder.resolve("secret"), "s".repeat(32)));
    cluster = new InJvmCluster().init(folder.resolve("cluster"), 3);
    IntStream.range(0, 3).forEach(node -> servers.add(serve(node)));
    servers.forEach(server -> server.node().awaitReady(PATIENCE));
  }

  @AfterEach
  void stop() {
    clients.forEach(Tidewire::close);
    servers.parallelStream().forEach(Server::close);
  }

  @Test
  void postsComeOnceAndInOrderThroughTheLossOfTheirNodeAndFromASnapshot() {
    var heard = new Heard();
    Tidewire ada = connect("ada", heard, null, 0);
    Tidewire bob = connect("bob", new Heard(), null, 0);
    List.of(ada, bob).forEach(each -> each.join("hall").join());
    List<String> texts = IntStream.range(0, 60).mapToObj(Integer::toString).toList();

    var posted = texts.stream().map(text -> bob.post("hall", text)).toList();
    posted.get(10).join();
    servers.getFirst().close();
    servers.set(0, serve(0));
    posted.forEach(CompletableFuture::join);

    Awaitility.await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(heard.texts()).isEqualTo(texts));
    assertThat(heard.others)
        .doesNotContain("lost")
        .filteredOn("on n0"::equals)
        .hasSizeGreaterThan(1);
    ada.close();
    heard.await("closed closed");
    bob.post("hall", "while away").join();
    var later = new Heard();
    connect("ada", later, ada.snapshot(), 1);
    Awaitility.await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(later.texts()).containsExactly("while away"));
    assertThat(failureOf(ada.join("attic")).reason()).isEqualTo("closed");
  }

  @Test
  void everyRequestAndNoticeHasItsFields() {
    var heard = new Heard();
    Tidewire ada = connect("ada", heard, null, 1);
    Tidewire bob = connect("bob", new Heard(), null, 2);
    ada.watchReads();
    String room = "żółw 🐢";
    ada.listen(room);
    ada.watch("bob");
    List.of(ada, bob).forEach(each -> each.join(room).join());
    JsonElement data = JsonParser.parseString("{\"id\":12345678901234567890,\"none\":null}");

    Accepted accepted = ada.post(room, new Draft("<b>", data, "first")).join();

    Post post = bob.history(room, null, 10).join().posts().getFirst();
    assertThat(post)
        .isEqualTo(
            new Post(
                room,
                accepted.number(),
                accepted.position(),
                post.time(),
                "ada",
                "<b>",
                data,
                "first",
                null));
    assertThat(String.valueOf(post.data())).isEqualTo(data.toString());
    assertThat(bob.conversations(null, 10).join())
        .isEqualTo(
            new Conversations(List.of(new Conversation(room, 1, post.time(), null, post)), null));
    Awaitility.await()
        .atMost(PATIENCE)
        .until(
            () ->
                bob.signal(room, new JsonPrimitive(1)).join()
                    && heard.others.contains("bob signals 1"));
    bob.read(room, post.position()).join();
    heard.await("bob has read " + post.position());
    heard.await("bob has 1");
    assertThat(ada.reads(room).join())
        .containsExactly(new Mark("bob", post.number(), post.position()));
    assertThat(ada.members(room, null, 1).join())
        .returns(2L, Members::total)
        .returns(true, Members::more);
    assertThat(failureOf(ada.post(room, "spam")))
        .hasMessage("No spam")
        .returns(false, RequestException::mayTakeEffect);
    bob.leave(room).join();
    assertThat(failureOf(bob.post(room, "hello")).reason()).isEqualTo("not_in_room");
  }

  /** W2550. */
  @Test
  void theLargestDataThatTheServerTakesComesInEveryMessage() {
    var heard = new Heard();
    Tidewire ada = connect("ada", heard, null, 0);
    ada.join("hall").join();
    JsonElement deepest = new JsonPrimitive(1);
    for (int level = 1; level < 500; level++) {
      var outer = new JsonArray();
      outer.add(deepest);
      deepest = outer;
    }
    List<JsonElement> extremes =
        List.of(
            deepest,
            new JsonPrimitive(new BigInteger("9".repeat(1000))),
            new JsonPrimitive(BigInteger.TEN.pow(70)),
            new JsonPrimitive(new BigDecimal("-1." + "7".repeat(980) + "E-999999999")));

    for (JsonElement data : extremes) {
      heard.posts.clear();
      ada.post("hall", new Draft(null, data, null)).join();
      Awaitility.await().atMost(PATIENCE).until(() -> !heard.posts.isEmpty());

      assertThat(
              Stream.of(
                  heard.posts.element(),
                  ada.history("hall", null, 1).join().posts().getFirst(),
                  ada.conversations(null, 1).join().conversations().getFirst().last()))
          .extracting(post -> String.valueOf(post.data()))
          .containsOnly(data.toString());
    }
  }

  /** W2553. */
  @Test
  void whatJsonOrUnicodeCannotSayIsRefusedAtOnce() {
    Tidewire ada = connect("ada", new Heard(), null, 0);
    ada.join("hall").join();

    for (Draft draft :
        List.of(
            new Draft(null, new JsonPrimitive(Double.NaN), null),
            new Draft("half a turtle: " + "🐢".charAt(0), null, null))) {
      assertThat(failureOf(ada.post("hall", draft)))
          .returns("invalid", RequestException::reason)
          .returns(false, RequestException::mayTakeEffect);
    }
    assertThat(ada.history("hall", null, 10).join().posts()).isEmpty();
  }

  /** W2554. */
  @Test
  void clientsThatShareAnHttpClientTakeNoneOfItsPlaces() {
    var shared = new OkHttpClient();
    shared.dispatcher().setMaxRequests(1);

    for (String user : List.of("ada", "bob")) {
      var heard = new Heard();
      clients.add(optionsOf(user, 0).http(shared).connect(heard));
      heard.await("on n0");
    }
    assertThat(shared.dispatcher().runningCallsCount()).isZero();
  }

  private Server serve(int node) {
    var hooks =
        new Hooks() {
          @Override
          public CompletableFuture<Ruling> checkPost(
              String room, dev.troupe.tidewire.chat.Post post) {
            return CompletableFuture.completedFuture(
                post.text().equals("spam") ? Ruling.refused("No spam") : Ruling.ALLOWED);
          }
        };
    return Server.start(
        cluster.builder("n" + node),
        tokens,
        new InetSocketAddress("127.0.0.1", 0),
        Limits.DEFAULT,
        it -> new Chat(it, Server.RESTARTS, Duration.ofHours(1), hooks));
  }

  private Tidewire connect(String user, Listener listener, @Nullable String snapshot, int node) {
    Tidewire client = optionsOf(user, node).resume(snapshot).connect(listener);
    clients.add(client);
    return client;
  }

  private Options optionsOf(String user, int node) {
    return Tidewire.options()
        .url(() -> CompletableFuture.completedFuture(servers.get(node).gateway().uri().toString()))
        .token(tokens.sign(user, Duration.ofHours(1)))
        .patience(PATIENCE);
  }

  private static RequestException failureOf(CompletableFuture<?> request) {
    return (RequestException) Objects.requireNonNull(catchThrowable(request::join).getCause());
  }
}
