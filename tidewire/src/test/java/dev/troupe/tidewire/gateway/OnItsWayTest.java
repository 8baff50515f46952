package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Placement;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.Erasure;
import dev.troupe.tidewire.chat.ErasureProgress;
import dev.troupe.tidewire.chat.Erasures;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nothing that was on its way appears after the answer to a removal or an erasure. */
@SuppressWarnings("NullAway.Init")
class OnItsWayTest {
  private static final Duration STALL = Duration.ofMillis(1400);

  /** By room, the check of its post "slow". */
  private static final Map<String, CompletableFuture<Ruling>> CHECKS = new ConcurrentHashMap<>();

  @TempDir static Path folder;

  private static StallingServers servers;
  private static Chat chat;

  @BeforeAll
  static void start() throws IOException {
    var hooks =
        new Hooks() {
          @Override
          public CompletableFuture<Ruling> checkPost(String room, Post post) {
            return post.text().equals("slow")
                ? CHECKS.computeIfAbsent(room, _ -> new CompletableFuture<>())
                : completedFuture(Ruling.ALLOWED);
          }
        };
    servers = StallingServers.keepingPosts(folder, 5, hooks);
    chat = servers.server(2).chat();
    chat.whenMembersAreListed().join();
  }

  @AfterAll
  static void stop() throws IOException {
    servers.close();
  }

  /** W2490. */
  @Test
  void aPostInACheckIsRefusedOnceItsAuthorIsRemoved() {
    postSlowly(servers.signIn(0, "ada", "checked"), "checked");

    chat.backend().removeMember("ada", "checked", PATIENCE).join();

    assertThat(afterTheCheck("checked", "ada")).isEmpty();
  }

  /** W2490. */
  @Test
  void soIsOneWhoseAuthorHadLeftBeforeTheRemoval() {
    Talker bob = servers.signIn(0, "bob", "left");
    postSlowly(bob, "left");
    assertThat(type(bob.ask("leave", "left"))).isEqualTo("done");

    chat.backend().removeMember("bob", "left", PATIENCE).join();

    assertThat(afterTheCheck("left", "bob")).isEmpty();
  }

  @Test
  void aUsersOwnLeaveTakesNoEarlierPost() {
    Talker cem = servers.signIn(0, "cem", "farewell");
    long id = postSlowly(cem, "farewell");
    assertThat(type(cem.ask("leave", "farewell"))).isEqualTo("done");
    assertThat(type(cem.answerTo(id))).isEqualTo("unconfirmed");

    CHECKS.getOrDefault("farewell", new CompletableFuture<>()).complete(Ruling.ALLOWED);

    await().atMost(PATIENCE).until(() -> texts("farewell").equals(List.of("slow")));
  }

  @Test
  void norDoesALeaveAndAnotherJoin() {
    Talker joe = servers.signIn(0, "joe", "return");
    long id = postSlowly(joe, "return");
    assertThat(type(joe.ask("leave", "return"))).isEqualTo("done");
    assertThat(type(joe.ask("join", "return"))).isEqualTo("done");
    assertThat(type(joe.answerTo(id))).isEqualTo("unconfirmed");

    assertThat(afterTheCheck("return", "joe")).containsExactly("slow");
  }

  /** The edit's standing is old, so its room must read the record for it. */
  @Test
  void anEditWaitsForNoPostsCheckSoThatItUndoesNoLaterOne() {
    Talker kim = servers.signIn(0, "kim", "edited");
    long number = kim.say("edited", "draft");
    postSlowly(kim, "edited");
    var parts = servers.server(0).chat().parts();
    var old =
        new Standing(
            "kim",
            parts.memberships().read("kim").join().asBase(),
            chat.nanoTime() - PATIENCE.toNanos());
    var edit = new Request.Edit(0, "edited", number, "final", null, "k", null);

    var answer = parts.corrections().prepare("kim", edit, 0).join().take(old).join();

    assertThat(answer).isInstanceOf(Notice.Accepted.class);
    assertThat(afterTheCheck("edited", "kim")).containsExactly("final", "slow");
  }

  /** W2490. */
  @Test
  void aPostInAStalledLinkDoesNotAppearAfterTheRemoval() {
    Talker dan = signInBesideTheRoom("dan", "stalled");
    servers.stall(STALL, 0, 1);
    long id = dan.post("stalled", "abuse");
    dan.request("'type':'ping'");

    chat.backend().removeMember("dan", "stalled", PATIENCE).join();
    List<String> atTheAnswer = texts("stalled");

    dan.answerTo(id);
    assertThat(texts("stalled")).isEqualTo(atTheAnswer);
  }

  /** W2883. The signals of some rooms pass node 1. The host marks the answer in each order. */
  @Test
  void norDoesASignal() {
    String[] rooms = IntStream.range(0, 15).mapToObj(it -> "typing" + it).toArray(String[]::new);
    Talker nia = servers.signIn(2, "nia", rooms);
    List.of(rooms).forEach(room -> nia.ask("listen", room));
    Talker max = servers.signIn(0, "max", rooms);
    chat.user("max").start(Placement.NEAR_CALLER).join();
    chat.user("max").moveTo("n3").join();
    servers.stall(STALL, 0, 1);
    for (int at = 0; at < rooms.length; at++) {
      max.send(Map.of("type", "signal", "id", 900 + at, "room", rooms[at], "data", 1));
    }
    max.request("'type':'ping'");

    Stream.of(rooms)
        .map(
            room ->
                chat.backend()
                    .removeMember("max", room, PATIENCE)
                    .thenCompose(_ -> chat.backend().signal(room, "answer", "2")))
        .toList()
        .forEach(CompletableFuture::join);

    IntStream.range(0, rooms.length).forEach(at -> max.answerTo(900 + at));
    for (String room : rooms) {
      Callable<List<String>> authors =
          () -> {
            chat.backend().signal(room, "end", "3").join();
            return nia.heard("signal").stream()
                .filter(it -> it.path("room").asString().equals(room))
                .map(it -> it.path("author").asString())
                .toList();
          };
      List<String> heard = await().atMost(PATIENCE).until(authors, it -> it.contains("end"));
      assertThat(heard.stream().dropWhile("max"::equals)).as(room).doesNotContain("max");
    }
  }

  /** W2490. The room has its disks, and only the remover's node cannot reach it. */
  @Test
  void aRemovalWaitsOutACommitOfARoomThatSeemsToBeAway() {
    signInBesideTheRoom("lea", "beyond");
    var cluster = servers.server(2).node().cluster();
    servers.stall(PATIENCE, 2, 1);
    try {
      await().atMost(PATIENCE).until(() -> cluster.reachable().size() < 4);
      long began = chat.nanoTime();

      chat.backend().removeMember("lea", "beyond", PATIENCE).join();

      assertThat(Duration.ofNanos(chat.nanoTime() - began))
          .isGreaterThan(ChatTiming.STANDING_LASTS.plus(ChatTiming.TO_COMMIT));
    } finally {
      servers.heal();
      await().atMost(PATIENCE).until(() -> cluster.reachable().size() == 4);
    }
  }

  /** W2491. */
  @Test
  void anErasedUserKeepsNoPostThatWasInAStalledLink() {
    Talker eve = signInBesideTheRoom("eve", "secrets");
    servers.stall(STALL, 0, 1);
    eve.post("secrets", "secret");
    eve.request("'type':'ping'");

    erase(new Erasure.OfUser("eve"));

    assertThat(afterAPost(servers.server(0).chat(), "secrets", "host")).isEmpty();
  }

  /** W2491. */
  @Test
  void norOneThatWasInACheckInARoomOfWhichItIsNoMember() {
    Talker fay = servers.signIn(0, "fay", "former");
    postSlowly(fay, "former");
    assertThat(type(fay.ask("leave", "former"))).isEqualTo("done");
    var _ = chat.backend().publish("foreign", new Post("fay", "slow", 0), null);
    await().atMost(PATIENCE).until(() -> CHECKS.containsKey("foreign"));

    erase(new Erasure.OfUser("fay"));

    assertThat(afterTheCheck("former", "fay")).isEmpty();
    assertThat(afterTheCheck("foreign", "fay")).isEmpty();
  }

  /** W2491. A user's second mark waits for a second before it is written. */
  @Test
  void norAMark() {
    Talker gil = servers.signIn(0, "gil", "marked");
    String read = "'type':'read','room':'marked','position':'%s'";
    String first = gil.post("marked", "one", "1").path("position").asString();
    String second = gil.post("marked", "two", "2").path("position").asString();
    assertThat(type(gil.request(read.formatted(first)))).isEqualTo("done");
    gil.send(("{'id':99," + read.formatted(second) + "}").replace('\'', '"'));
    var marks = servers.server(0).chat().parts().readMarks();
    await()
        .atMost(PATIENCE)
        .until(() -> marks.of("gil").join().containsValue(Position.parse(second)));

    erase(new Erasure.OfUser("gil"));

    assertThat(marks.of("gil").join()).isEmpty();
  }

  /** W2491. */
  @Test
  void norAConnectionOnANodeThatIsCutOff() {
    Talker hal = servers.signIn(4, "hal", "cut");
    servers.stall(Duration.ofSeconds(8), 4, 0, 1, 2, 3);

    erase(new Erasure.OfUser("hal"));

    assertThat(hal.isOpen()).isFalse();
    assertThat(hal.closeCode()).isEqualTo(4007);
    await().atMost(PATIENCE).until(() -> servers.server(4).chat().takesClients());
  }

  /** W2491. */
  @Test
  void norAMembershipThoughItJoinsAgainAndAgain() {
    String[] rooms = IntStream.range(0, 20).mapToObj(it -> "again" + it).toArray(String[]::new);
    Talker ian = servers.signIn(0, "ian", rooms);

    eraseBeside(List.of(ian), new Erasure.OfUser("ian"));

    assertThat(chat.roomsOf("ian").join()).isEmpty();
  }

  /** W2492. */
  @Test
  void membersWhoJoinAgainAreRemovedOnceAndTheRoomsErasureEnds() {
    List<Talker> crowd =
        IntStream.range(0, 20).mapToObj(it -> servers.signIn(it % 4, "u" + it, "lobby")).toList();

    eraseBeside(crowd, new Erasure.OfRoom("lobby"));

    assertThat(crowd).allSatisfy(it -> assertThat(it.heard("left")).hasSize(1));
  }

  /** W2491. */
  @Test
  void anErasedRoomGetsNoPostThatWasInACheck() {
    var _ = chat.backend().publish("doomed", new Post("bot", "slow", 0), null);
    await().atMost(PATIENCE).until(() -> CHECKS.containsKey("doomed"));

    erase(new Erasure.OfRoom("doomed"));

    assertThat(afterTheCheck("doomed", "bot")).isEmpty();
  }

  /** The user is on node 0, and the room on node 1. Its clerk is on neither. */
  private static Talker signInBesideTheRoom(String user, String room) {
    servers.server(1).chat().room(room).start(Placement.NEAR_CALLER).join();
    Talker talker = servers.signIn(0, user, room);
    chat.user(user).start(Placement.NEAR_CALLER).join();
    chat.user(user).moveTo("n3").join();
    return talker;
  }

  private static long postSlowly(Talker author, String room) {
    long id = author.post(room, "slow");
    await().atMost(PATIENCE).until(() -> CHECKS.containsKey(room));
    return id;
  }

  /** An author's posts are settled in order, so the slow one has been once the last is. */
  private static List<String> afterTheCheck(String room, String author) {
    CHECKS.getOrDefault(room, new CompletableFuture<>()).complete(Ruling.ALLOWED);
    return afterAPost(chat, room, author);
  }

  private static List<String> afterAPost(Chat through, String room, String author) {
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              through.backend().publish(room, new Post(author, "last", 0), "last").join();
              return texts(room).contains("last");
            });
    return texts(room).stream().filter(it -> !it.equals("last")).toList();
  }

  private static List<String> texts(String room) {
    return chat.history(room, null, 50, null).join().messages().stream()
        .map(it -> it.message().text())
        .toList();
  }

  /** Each client joins again whenever it is told that it has left. */
  private static void eraseBeside(List<Talker> clients, Erasure what) {
    clients.forEach(
        client ->
            client.onEach(
                "left",
                left ->
                    client.trySend(
                        Map.of("type", "join", "id", 1000, "room", left.path("room").asString()))));
    erase(what);
  }

  private static void erase(Erasure what) {
    var tag = new long[] {Erasures.NO_TAG};
    await()
        .atMost(PATIENCE)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .ignoreExceptions()
        .until(
            () -> {
              ErasureProgress progress = chat.erasures().ask(what, tag[0]).join();
              if (progress instanceof ErasureProgress.NeedsTag(long next)) {
                tag[0] = next;
              }
              return progress instanceof ErasureProgress.Done;
            });
  }
}
