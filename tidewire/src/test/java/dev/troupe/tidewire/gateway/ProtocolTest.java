package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A stock client against real nodes. Two bystanders must get through every test unharmed. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class ProtocolTest {
  private static final int LAST = Integer.MAX_VALUE;
  private static final List<Long> SAID_BY_BYSTANDER = new ArrayList<>();

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path folder;

  private static Servers servers;
  private static Talker speaker;
  private static Talker listener;

  // These wait out their ten seconds while the other tests run.
  private static Talker stranger;
  private static Socket mute;

  @BeforeAll
  static void start() throws IOException {
    servers = new Servers(folder, 5);
    stranger = Talker.connect(servers.uri(1));
    mute = socket();
    speaker = servers.signIn(0, "speaker", "bystanders");
    listener = servers.signIn(1, "listener", "bystanders");
  }

  @AfterEach
  void bystandersHaveNoticedNothing() {
    String text = "still here " + SAID_BY_BYSTANDER.size();
    SAID_BY_BYSTANDER.add(speaker.say("bystanders", text));
    listener.hear(text);
    assertThat(listener.numbersHeard()).isEqualTo(SAID_BY_BYSTANDER);
    assertThat(listener.heard("gap")).isEmpty();
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @Test
  void membersOnDifferentNodesHearEveryPostOnceAndInOneOrder() {
    var ada = servers.signIn(0, "ada", "hall");
    var bob = servers.signIn(1, "bob", "hall");
    var bobAgain = servers.signIn(2, "bob", "hall");
    for (int i = 0; i < 100; i++) {
      ada.post("hall", "ada " + i);
      bob.post("hall", "bob " + i + " ✓ 🌊");
    }

    for (Talker member : List.of(ada, bob, bobAgain)) {
      await().atMost(PATIENCE).until(() -> member.heard("post").size() == 200);
      assertThat(member.heard("post")).isEqualTo(ada.heard("post"));
    }
    assertThat(ada.heard("post"))
        .filteredOn(post -> post.path("author").asString().equals("bob"))
        .extracting(post -> post.path("text").asString())
        .isEqualTo(IntStream.range(0, 100).mapToObj(i -> "bob " + i + " ✓ 🌊").toList());
  }

  @Test
  void membershipIsListedOutlivesAConnectionAndEndsByLeaving() {
    servers.signIn(1, "cleo", "club").close();
    var cleo = servers.signIn(2, "cleo");
    var dan = servers.signIn(3, "dan", "club");

    assertThat(cleo.first("signed_in"))
        .hasToString(
            "{\"type\":\"signed_in\",\"user\":\"cleo\",\"node\":\"n2\",\"rooms\":[\"club\"],\"time\":%d,\"keys_ms\":60000,\"durable\":true,\"cursor\":\"%s\"}",
            cleo.first("signed_in").required("time").asLong(),
            cleo.first("signed_in").required("cursor").asString());
    assertThat(members(dan, "club")).containsExactlyInAnyOrder("cleo", "dan");
    assertThat(type(cleo.ask("leave", "club"))).isEqualTo("done");
    assertThat(cleo.first("left").path("room").asString()).isEqualTo("club");
    await().atMost(PATIENCE).until(() -> members(dan, "club").equals(List.of("dan")));
    assertThat(cleo.answerTo(cleo.post("club", "hello?")).toString())
        .contains("refused", "not_in_room");
  }

  @Test
  void aClientThatReturnsToAnotherNodeGetsWhatItMissedAndNothingFromBeforeItsJoin() {
    var host = servers.signIn(0, "host", "lounge", "patio");
    host.say("lounge", "secret");
    host.say("patio", "secret");
    var guest = servers.signIn(1, "nomad", "lounge");
    host.say("lounge", "heard");
    guest.hear("heard");
    guest.close();
    servers.signIn(3, "nomad", "patio").close();
    host.say("lounge", "missed");
    host.say("patio", "missed too");

    var back = servers.resume(2, "nomad", guest.positions());
    await().atMost(PATIENCE).until(() -> back.heard("live").size() == 2);
    assertThat(texts(back)).containsExactlyInAnyOrder("missed", "missed too");
    assertThat(back.heard("gap")).isEmpty();

    String epoch = host.positions().getOrDefault("lounge", "").split("-")[0];
    for (String forged :
        List.of(
            epoch + "-0", epoch + "-999999", "0123456789abcdef-0", epoch + "-" + "9".repeat(20))) {
      var spy = servers.resume(2, "nomad", Map.of("lounge", forged));
      spy.first(
          message ->
              type(message).equals("live") && message.path("room").asString().equals("lounge"));
      assertThat(spy.first("gap").path("lost").asBoolean()).isTrue();
      assertThat(texts(spy))
          .as(forged)
          .containsSubsequence("heard", "missed")
          .doesNotContain("secret");
    }
  }

  @Test
  void aPostThatIsSentAgainWithItsKeyIsPublishedOnceFromAnyNode() {
    var phone = servers.signIn(1, "gil", "keys");
    var laptop = servers.signIn(2, "gil", "keys");
    var other = servers.signIn(3, "hana", "keys");

    JsonNode first = phone.post("keys", "once", "k1");
    JsonNode again = laptop.post("keys", "once", "k1");
    other.post("keys", "another user's", "k1");

    assertThat(again.path("position")).isEqualTo(first.path("position"));
    assertThat(again.path("repeat").asBoolean()).isTrue();
    assertThat(phone.hear("another user's").path("key").asString()).isEqualTo("k1");
    assertThat(texts(phone)).containsExactly("once", "another user's");
  }

  @Test
  void badPositionsGetAnErrorAndTheClientMaySignInAgain() {
    String token = servers.tokens.sign("ivy", Talker.TOKEN_LIFE);
    var ivy = Talker.connect(servers.uri(1));
    var mistakes =
        List.of(
            7,
            List.of(),
            Map.of("a", 7),
            Map.of("a", "b"),
            Map.of("", "0123456789abcdef-0"),
            Map.of("a", "0123456789abcdef--1"));
    mistakes.forEach(bad -> ivy.send(Map.of("type", "sign_in", "token", token, "positions", bad)));

    ivy.offer(token).first("signed_in");
    assertThat(ivy.heard("error")).hasSameSizeAs(mistakes);
  }

  @Test
  void theHooksInAJarDecideWhoMayJoin() {
    assertThat(servers.signIn(1, "burglar").ask("join", "vault").toString())
        .contains("refused", "forbidden");
  }

  @Test
  void presenceFollowsAUsersConnections() {
    var watcher = servers.signIn(1, "watcher");
    watcher.send(Map.of("type", "watch", "user", "eve"));
    awaitSessions(watcher, 0);
    var phone = servers.signIn(2, "eve");
    var laptop = servers.signIn(3, "eve");
    awaitSessions(watcher, 2);
    phone.close();
    awaitSessions(watcher, 1);
    laptop.socket().sendClose(1000, "").join();

    assertThat(laptop.closeCode()).isEqualTo(1000);
    awaitSessions(watcher, 0);
  }

  @Test
  void theTokenCommandsTokenSignsIn() {
    String token = servers.run("token", "fay", "--secret", servers.secret.toString());

    JsonNode welcome = Talker.connect(servers.uri(1)).offer(token).first("signed_in");
    assertThat(welcome.path("user").asString()).isEqualTo("fay");
  }

  @Test
  void aBadTokenIsClosed() throws IOException {
    var forger = Tokens.fromFile(Files.writeString(folder.resolve("other"), "x".repeat(32)));
    String[] mine = servers.tokens.sign("mallory", Talker.TOKEN_LIFE).split("\\.");
    String[] theirs = forger.sign("speaker", Talker.TOKEN_LIFE).split("\\.");
    var claims =
        new JWTClaimsSet.Builder().subject("speaker").expirationTime(new Date(Long.MAX_VALUE / 2));

    for (String token :
        List.of(
            "",
            "a.b.c",
            String.join(".", theirs),
            String.join(".", mine[0], theirs[1], mine[2]),
            new PlainJWT(claims.build()).serialize(),
            servers.tokens.sign("speaker", Duration.ofSeconds(-2)))) {
      var mallory = Talker.connect(servers.uri(1)).offer(token);
      assertThat(mallory.closeCode()).as(token).isEqualTo(4001);
      assertThat(mallory.heard()).isEmpty();
    }
  }

  @Test
  void aBadMessageGetsAnErrorAndTheConnectionLivesOn() {
    var clumsy = servers.signIn(1, "clumsy", "sandbox");
    String post = "{'type':'post','id':900,'room':'sandbox','text':%s}";
    var mistakes =
        List.of(
            "",
            "{",
            "null",
            "[]",
            "{} {}",
            "[".repeat(10_000),
            "{'type':'dance'}",
            "{'type':'sign_in','token':'again'}",
            "{'type':'join','room':'sandbox'}",
            "{'type':'join','id':1.5,'room':'sandbox'}",
            "{'type':'join','id':99999999999999999999,'room':'sandbox'}",
            "{'type':'join','id':900,'room':'a\\nb'}",
            "{'type':'watch','user':'" + "x".repeat(65) + "'}",
            post.formatted("7"),
            post.formatted("''"),
            post.formatted("'a','key':7"),
            post.formatted("'a','file':'cat.png'"),
            post.formatted("'a','key':'" + "x".repeat(65) + "'"),
            post.formatted("'a','text':'b'"),
            post.formatted("'\\ud800'"),
            post.formatted("'" + "x".repeat(4001) + "'"));
    mistakes.forEach(mistake -> clumsy.send(mistake.replace('\'', '"')));
    clumsy.say("sandbox", "fine");
    clumsy.hear("fine");

    assertThat(clumsy.heard("error"))
        .hasSameSizeAs(mistakes)
        .allMatch(error -> error.path("reason").asString().equals("invalid"));
    assertThat(clumsy.answerTo(900).path("message").asString()).contains("'room'");
    assertThat(clumsy.heard("post")).hasSize(1);
  }

  @Test
  void nothingIsDoneForAClientThatHasNotSignedIn() {
    var hasty = Talker.connect(servers.uri(1));

    assertThat(type(hasty.answerTo(hasty.post("bystanders", "psst")))).isEqualTo("error");
  }

  @Test
  void anOversizedOrBinaryMessageIsClosed() {
    var whole = servers.signIn(1, "giant");
    var inPieces = servers.signIn(1, "giant");
    var binary = servers.signIn(1, "giant");
    var unused = whole.socket().sendText("x".repeat(5 << 20), true);
    inPieces.socket().sendText("x".repeat(40_000), false).join();
    inPieces.socket().sendText("x".repeat(40_000), false).join();
    binary.socket().sendBinary(ByteBuffer.allocate(8), true).join();

    assertThat(whole.closeCode()).isEqualTo(1009);
    assertThat(inPieces.closeCode()).isEqualTo(1009);
    assertThat(binary.closeCode()).isEqualTo(1003);
  }

  @Test
  void aFloodIsWarnedAndClosedAndOnlyItsAllowanceReachesTheRoom() {
    var member = servers.signIn(2, "patient", "flooded");
    var flooder = servers.signIn(1, "flooder", "flooded");
    long start = System.nanoTime();
    flood(flooder, talker -> talker.post("flooded", "spam"));

    assertThat(flooder.closeCode()).isEqualTo(4003);
    double seconds = (System.nanoTime() - start) / 1e9;
    assertThat(flooder.first("error").path("reason").asString()).isEqualTo("too_fast");
    // The posts that start a room wait for their user's record, so another user's may pass them.
    await().atMost(PATIENCE).until(() -> member.heard("post").size() >= 100);
    member.say("flooded", "peace");
    member.hear("peace");
    assertThat(member.heard("post")).hasSizeBetween(100, (int) (202 + 50 * seconds));
  }

  @Test
  void aFloodOfPingsOrOfEmptyFragmentsIsClosed() {
    var pinger = Talker.connect(servers.uri(1));
    var crumbler = Talker.connect(servers.uri(1));
    flood(pinger, talker -> talker.socket().sendPing(ByteBuffer.allocate(100)).join());
    flood(crumbler, talker -> talker.socket().sendText("", false).join());

    assertThat(pinger.closeCode()).isEqualTo(4003);
    assertThat(crumbler.closeCode()).isEqualTo(4003);
  }

  @Test
  void aClientThatStopsReadingIsClosedWithNoHoleInWhatItGot() {
    var poster = servers.signIn(0, "verbose", "library");
    var sleeper = servers.signIn(1, "reader", "library");
    var sameUserAwake = servers.signIn(1, "reader", "library");
    var watcher = servers.signIn(2, "librarian");
    watcher.send(Map.of("type", "watch", "user", "reader"));
    awaitSessions(watcher, 2);
    sleeper.stopReading();

    var said = new ArrayList<Long>();
    while (said.size() < 2000 && sessions(watcher) == 2) {
      said.add(poster.say("library", "語".repeat(4000)));
    }
    awaitSessions(watcher, 1);
    sleeper.readOn();

    assertThat(sleeper.closeCode()).isIn(4004, Talker.NO_FAREWELL);
    List<Long> got = sleeper.numbersHeard();
    assertThat(got).hasSizeBetween(1, said.size() - 1).isEqualTo(said.subList(0, got.size()));
    await().atMost(PATIENCE).until(() -> sameUserAwake.numbersHeard().equals(said));
  }

  @Test
  void plainHttpGetsAnAnswerAndAClose() throws IOException {
    assertThat(http("GET /ready HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 200");
    assertThat(http("GET /other HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
    assertThat(http("GET /chat HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(http("what is this\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  @Order(LAST - 2)
  void aKilledNodesClientsAreClosedAndItsRoomsComeBackWithEveryPost() {
    // A room starts on the node of its first member.
    var doomed = servers.signIn(4, "doomed", "ship");
    var poster = servers.signIn(0, "captain", "ship");
    var survivor = servers.signIn(2, "survivor", "ship");
    survivor.send(Map.of("type", "watch", "user", "doomed"));
    awaitSessions(survivor, 1);
    var ids = new ArrayList<Long>();
    var posting =
        CompletableFuture.runAsync(
            () ->
                await()
                    .atMost(PATIENCE)
                    .pollInterval(Duration.ofMillis(5))
                    .until(
                        () ->
                            ids.add(poster.post("ship", "post " + ids.size()))
                                && survivor.heard("live").size() > 1
                                && poster.heard("live").size() > 1));
    survivor.hear("post 20");
    servers.node(4).kill();
    posting.join();
    poster.say("ship", "land");
    survivor.hear("land");

    assertThat(doomed.closeCode()).isEqualTo(Talker.NO_FAREWELL);
    awaitSessions(survivor, 0);
    ids.forEach(poster::answerTo);
    assertThat(poster.heard()).filteredOn(message -> message.has("id")).hasSize(ids.size() + 2);
    assertMissesOnlyInGaps(survivor, poster.heard("accepted"));
    assertThat(survivor.heard("gap")).noneMatch(gap -> gap.path("lost").asBoolean());
    assertThat(poster.heard("accepted"))
        .map(answer -> answer.path("number").asLong())
        .isSubsetOf(survivor.numbersHeard());
    var returned = servers.signIn(2, "doomed");
    returned.first("live");
    returned.say("ship", "back");
    survivor.hear("back");
  }

  @Test
  @Order(LAST - 1)
  void aConnectionThatNeverSignsInIsClosed() throws IOException {
    assertThat(stranger.closeCode()).isEqualTo(4002);
    assertThat(mute.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  @Order(LAST)
  void aNodeThatIsToldToStopSendsItsClientsAwayAndNobodyMissesAPost() {
    // The room and the guest's user start on node 3.
    var guest = servers.signIn(3, "guest", "ferry");
    var poster = servers.signIn(0, "pilot", "ferry");
    var stayer = servers.signIn(1, "stayer", "ferry");
    var said = new ArrayList<Long>();
    var stopped = new CompletableFuture<Boolean>();
    var posting =
        CompletableFuture.runAsync(
            () -> {
              while (!stopped.isDone()) {
                said.add(poster.say("ferry", "post " + said.size()));
              }
            },
            Thread::startVirtualThread); // On two cores, connecting needs the common pool's one
    // thread.
    guest.hear("post 20");
    servers.node(3).jvm().terminate();

    assertThat(guest.closeCode()).isEqualTo(1001);
    var back = servers.resume(2, "guest", guest.positions());
    servers.node(3).jvm().awaitExit(PATIENCE);
    stopped.complete(true);
    posting.join();
    said.add(poster.say("ferry", "ashore"));
    back.hear("ashore");
    stayer.hear("ashore");

    assertThat(stayer.numbersHeard()).isEqualTo(said);
    assertThat(Stream.concat(guest.numbersHeard().stream(), back.numbersHeard().stream()))
        .isEqualTo(said);
    assertThat(said.getLast() - said.getFirst()).isEqualTo(said.size() - 1);
    assertThat(List.of(guest, back, stayer, poster))
        .allSatisfy(
            client ->
                assertThat(client.heard())
                    .extracting(Talker::type)
                    .doesNotContain("gap", "interrupted"));
  }

  /** Every accepted post that was not heard has a number between those on either side of a gap. */
  private static void assertMissesOnlyInGaps(Talker member, List<JsonNode> acceptances) {
    var owed =
        new ArrayList<>(acceptances.stream().map(each -> each.path("number").asLong()).toList());
    long last = 0;
    boolean gap = false;
    for (JsonNode message : member.heard()) {
      gap |= type(message).equals("gap");
      if (type(message).equals("post")) {
        long number = message.path("number").asLong();
        long from = gap ? last + 1 : number;
        assertThat(number).isGreaterThan(last);
        owed.removeIf(each -> each >= from && each <= number);
        last = number;
        gap = false;
      }
    }
    assertThat(member.heard("gap")).isNotEmpty();
    assertThat(owed).isEmpty();
  }

  private static void flood(Talker talker, Consumer<Talker> frame) {
    try {
      for (int i = 0; i < 1_000_000 && talker.isOpen(); i++) {
        frame.accept(talker);
      }
    } catch (CompletionException _) {
      // It was closed in the middle of a frame.
    }
  }

  private static List<String> members(Talker asker, String room) {
    return asker.ask("members", room).path("users").valueStream().map(JsonNode::asString).toList();
  }

  private static List<String> texts(Talker talker) {
    return talker.heard("post").stream().map(post -> post.path("text").asString()).toList();
  }

  private static int sessions(Talker watcher) {
    List<JsonNode> news = watcher.heard("presence");
    return news.isEmpty() ? -1 : news.getLast().path("sessions").asInt();
  }

  private static void awaitSessions(Talker watcher, int count) {
    await().atMost(PATIENCE).until(() -> sessions(watcher), sessions -> sessions == count);
  }

  private static String http(String request) throws IOException {
    try (Socket socket = socket()) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static Socket socket() throws IOException {
    var socket = new Socket(servers.uri(1).getHost(), servers.uri(1).getPort());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    return socket;
  }
}
