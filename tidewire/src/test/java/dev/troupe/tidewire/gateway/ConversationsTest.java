package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Person;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.conversation.Conversation;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Times, read marks and lists of conversations, through the protocol and the server API. */
@SuppressWarnings("NullAway.Init")
class ConversationsTest {
  private static final Set<String> BARRED = new ConcurrentSkipListSet<>(Set.of("snoop"));

  @TempDir static Path folder;

  private static DurableServers servers;
  private static ApiCaller api;

  @BeforeAll
  static void start() throws IOException {
    servers =
        new DurableServers(
            folder,
            new Hooks() {
              @Override
              public CompletableFuture<Boolean> mayList(
                  String user, String room, boolean isMember) {
                return CompletableFuture.completedFuture(isMember && !BARRED.contains(user));
              }
            });
    api = servers.api;
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @Test
  void aPostHasOneTimeLiveInTheHistoryAndInTheList() {
    Talker ada = servers.signIn(1, "timed", "clock");
    long before = System.currentTimeMillis();
    ada.say("clock", "tick");

    long time = ada.hear("tick").path("time").asLong();

    assertThat(time).isBetween(before - 5000, System.currentTimeMillis() + 5000);
    assertThat(ada.ask("history", "clock").at("/posts/0/time").asLong()).isEqualTo(time);
    assertThat(list(ada, "").at("/conversations/0/last/time").asLong()).isEqualTo(time);
  }

  @Test
  void theListGoesByTheLastPostAndCountsWhatFollowsTheMarkAndTheJoin() throws InterruptedException {
    servers.post("early", "bob", "before the join");
    Talker ada = servers.signIn(1, "ada", "early", "busy", "calm", "empty");
    String first = servers.post("busy", "bob", "one");
    servers.post("calm", "bob", "hush");
    Thread.sleep(500); // The nodes of two rooms agree on the time only to within a round trip.
    servers.post("busy", "bob", "two");
    servers.post("busy", "bob", "three");
    assertThat(type(read(ada, "busy", first))).isEqualTo("done");

    JsonNode all = list(servers.signIn(2, "ada"), "");

    assertThat(brief(all))
        .startsWith("busy 2 three")
        .endsWith("empty 0 ")
        .contains("calm 1 hush", "early 0 ");
    assertThat(all.at("/conversations/0/read").asString()).isEqualTo(first);
    assertThat(all.has("next")).isFalse();
    assertThat(api.call("GET", "/v1/users/ada/conversations").body().path("conversations"))
        .isEqualTo(all.path("conversations"));
    var paged = new ArrayList<String>();
    for (String after = ""; paged.size() < 4; ) {
      JsonNode page = list(ada, ",'limit':1" + after);
      paged.addAll(brief(page));
      after = ",'after':'" + page.path("next").asString("") + "'";
    }
    assertThat(paged).isEqualTo(brief(all));
  }

  @Test
  void longPostsShortenAPageAndLoseNoRoom() {
    List<String> rooms = IntStream.range(0, 15).mapToObj(it -> "long" + it).toList();
    rooms.forEach(room -> servers.chat().enroll("verbose", room).join());
    rooms.forEach(room -> servers.post(room, "bob", "x".repeat(4000)));

    var first = api.call("GET", "/v1/users/verbose/conversations");
    var second = api.call("GET", "/v1/users/verbose/conversations?after=" + first.text("next"));

    var listed = new ArrayList<>(first.body().path("conversations").valueStream().toList());
    listed.addAll(second.body().path("conversations").valueStream().toList());
    assertThat(listed)
        .map(it -> it.path("room").asString())
        .containsExactlyInAnyOrderElementsOf(rooms);
  }

  @Test
  void aMarkNeverGoesBackWhicheverDeviceIsLast() {
    List<Talker> devices =
        IntStream.range(0, 3).mapToObj(it -> servers.signIn(it, "many", "race")).toList();
    List<String> positions =
        IntStream.range(0, 6).mapToObj(it -> servers.post("race", "bob", "p" + it)).toList();

    CompletableFuture.allOf(
            IntStream.range(0, 3)
                .mapToObj(
                    it ->
                        CompletableFuture.runAsync(
                            () ->
                                assertThat(
                                        type(read(devices.get(it), "race", positions.get(4 - it))))
                                    .isEqualTo("done"),
                            Thread::startVirtualThread))
                .toArray(CompletableFuture[]::new))
        .join();
    assertThat(type(read(devices.get(2), "race", positions.getFirst()))).isEqualTo("done");

    assertThat(devices)
        .allSatisfy(device -> assertThat(brief(list(device, ""))).containsExactly("race 1 p5"));
  }

  @Test
  void aMarkIsToldOnlyToThoseWhoHaveAskedForIt() {
    Talker phone = servers.signIn(0, "cy", "pair");
    Talker laptop = servers.signIn(1, "cy");
    Talker older = servers.signIn(2, "cy");
    Talker friend = servers.signIn(2, "dee", "pair");
    Talker olderFriend = servers.signIn(1, "dee");
    for (Talker each : List.of(phone, laptop, older, friend, olderFriend)) {
      each.first("live");
      each.ask("listen", "pair");
    }
    List.of(phone, laptop, friend).forEach(each -> each.request("'type':'watch_reads'"));
    String position = servers.post("pair", "dee", "hello");

    read(phone, "pair", position);

    for (Talker told : List.of(laptop, friend)) {
      assertThat(told.first("read").toString().replace('"', '\''))
          .isEqualTo(
              "{'type':'read','room':'pair','user':'cy','number':%d,'through':'%s'}"
                  .formatted(Position.parse(position).offset(), position));
    }
    phone.request("'type':'signal','room':'pair','data':1");
    for (Talker untold : List.of(phone, older, olderFriend)) {
      untold.first("signal");
      assertThat(untold.heard("read")).isEmpty();
      assertThat(untold.heard("signal")).hasSize(1);
    }
    JsonNode reads = friend.ask("reads", "pair").path("reads");
    assertThat(reads)
        .singleElement()
        .satisfies(it -> assertThat(it.path("through").asString()).isEqualTo(position));
    assertThat(api.call("GET", "/v1/rooms/pair/reads").body().path("reads")).isEqualTo(reads);
  }

  @Test
  void whoMayNotListTheMembersSeesNoneOfTheirMarks() {
    Talker shy = servers.signIn(0, "shy", "masked");
    Talker snoop = servers.signIn(1, "snoop", "masked");
    Talker host = servers.signIn(1, "host", "masked");
    for (Talker each : List.of(snoop, host)) {
      each.ask("listen", "masked");
      each.request("'type':'watch_reads'");
    }

    read(shy, "masked", servers.post("masked", "host", "hello"));

    host.first("read");
    shy.request("'type':'signal','room':'masked','data':1");
    snoop.first("signal");
    assertThat(reason(snoop.ask("reads", "masked"))).isEqualTo("forbidden");
    assertThat(snoop.heard("read")).isEmpty();
  }

  /** W2529. */
  @Test
  void norDoesOneWhoHasLostThatRight() throws InterruptedException {
    Talker reader = servers.signIn(0, "reader", "veiled");
    Talker former = servers.signIn(1, "former", "veiled");
    Talker trusted = servers.signIn(1, "trusted", "veiled");
    for (Talker each : List.of(former, trusted)) {
      each.ask("listen", "veiled");
      insist(each, "'type':'watch_reads'");
    }
    read(reader, "veiled", servers.post("veiled", "bob", "one"));
    former.first("read");

    BARRED.add("former");
    Thread.sleep(2000); // For so long the last answer stands.
    String second = servers.post("veiled", "bob", "two");
    read(reader, "veiled", second);

    Predicate<JsonNode> isSecond = it -> it.path("through").asString().equals(second);
    await().atMost(PATIENCE).until(() -> trusted.heard("read").stream().anyMatch(isSecond));
    reader.request("'type':'signal','room':'veiled','data':1");
    former.first("signal");
    assertThat(former.heard("read")).noneMatch(isSecond);
  }

  /** W2528. Only the sessions that are present are told. */
  @Test
  void aSessionIsPresentOnceItsWatchOfMarksIsDone() {
    for (int device = 0; device < 10; device++) {
      var eager = new Person(servers.chat(), "eager" + device);

      eager.send(new Request.WatchReads(1));

      eager.next(Notice.Done.class);
      assertThat(servers.chat().presenceOf(eager.user()).read().join())
          .containsKey(eager.session());
    }
  }

  /** W2526. As on a node that was paused, the session has the request before the news. */
  @Test
  void aListHasARoomThatItsSessionHasYetToHearOf() {
    var late = new Person(servers.chat(), "late", "old");
    await().atMost(PATIENCE).until(() -> late.positions.containsKey("old"));
    var pause = new CompletableFuture<Boolean>();
    late.reading = pause;
    servers.post("old", "bob", "hold on");
    await().atMost(PATIENCE).until(() -> pause.getNumberOfDependents() > 0);

    late.send(new Request.ListConversations(1, null, 10));
    assertThat(api.call("PUT", "/v1/rooms/new/members/late").status()).isEqualTo(204);
    servers.post("new", "bob", "welcome");
    pause.complete(true);

    assertThat(late.next(Notice.Conversations.class).conversations())
        .map(Conversation::room)
        .containsExactlyInAnyOrder("old", "new");
  }

  /** W2527. */
  @Test
  void aListShowsAMarkFromBeforeTheJoinAndCountsFromTheJoin() {
    String early = servers.post("chronicle", "bob", "long ago");
    servers.post("chronicle", "bob", "later");
    api.call("PUT", "/v1/rooms/chronicle/members/scholar?history=all");
    servers.post("chronicle", "bob", "today");
    Talker scholar = servers.signIn(1, "scholar");
    assertThat(type(read(scholar, "chronicle", early))).isEqualTo("done");

    JsonNode page = list(scholar, "");

    assertThat(page.at("/conversations/0/read").asString("")).isEqualTo(early);
    assertThat(brief(page)).containsExactly("chronicle 1 today");
  }

  @Test
  void aLargeRoomIsListedInPagesAndKeepsItsMarksPrivate() {
    List<String> crowd =
        IntStream.range(0, Chat.MAX_SHARING_READS).mapToObj(it -> "fan" + it).toList();
    crowd.stream()
        .map(user -> servers.chat().enroll(user, "arena"))
        .toList()
        .forEach(CompletableFuture::join);
    Talker star = servers.signIn(1, "star", "arena");
    star.ask("listen", "arena");
    star.request("'type':'watch_reads'");
    Talker fan = servers.signIn(2, "fan7");
    fan.first("live");

    assertThat(type(read(fan, "arena", servers.post("arena", "star", "hi")))).isEqualTo("done");
    var listed = new ArrayList<String>();
    for (boolean more = true; more; ) {
      String after = listed.isEmpty() ? "" : ",'after':'" + listed.getLast() + "'";
      JsonNode page = star.request("'type':'members','room':'arena','limit':30" + after);
      assertThat(page.path("users").size()).isLessThanOrEqualTo(30);
      assertThat(page.path("total").asInt()).isEqualTo(crowd.size() + 1);
      page.path("users").forEach(user -> listed.add(user.asString()));
      more = page.path("more").asBoolean();
    }

    assertThat(listed).hasSize(crowd.size() + 1).containsAll(crowd).contains("star");
    assertThat(api.call("GET", "/v1/rooms/arena/members").body().path("users"))
        .map(JsonNode::asString)
        .isEqualTo(listed);
    assertThat(
            api.call("GET", "/v1/rooms/arena/members?after=" + listed.get(99)).body().path("users"))
        .map(JsonNode::asString)
        .containsExactly(listed.getLast());
    assertThat(reason(star.ask("reads", "arena"))).isEqualTo("too_many_members");
    assertThat(api.call("GET", "/v1/rooms/arena/reads").text("reason"))
        .isEqualTo("too_many_members");
    assertThat(star.heard("read")).isEmpty();
  }

  @Test
  void aMemberWhoIsAddedWithTheHistoryReadsItButHasNothingUnread() {
    servers.post("annals", "bob", "long ago");
    assertThat(api.call("PUT", "/v1/rooms/annals/members/heir?history=all").status())
        .isEqualTo(204);
    assertThat(api.call("PUT", "/v1/rooms/annals/members/guest").status()).isEqualTo(204);
    assertThat(api.call("PUT", "/v1/rooms/annals/members/guest?history=some").status())
        .isEqualTo(400);
    Talker heir = servers.signIn(1, "heir");
    Talker guest = servers.signIn(2, "guest");
    List.of(heir, guest).forEach(each -> each.first("live"));

    assertThat(heir.ask("history", "annals").at("/posts/0/text").asString()).isEqualTo("long ago");
    assertThat(brief(list(heir, ""))).containsExactly("annals 0 long ago");
    assertThat(guest.ask("history", "annals").path("posts")).isEmpty();
    assertThat(brief(list(guest, ""))).containsExactly("annals 0 ");
  }

  @Test
  void aStrangerAPositionFromTheFutureAndNonsenseAreRefused() {
    Talker eve = servers.signIn(1, "eve", "own");
    String position = servers.post("own", "bob", "hello");
    String future = new Position(Position.parse(position).epoch(), Long.MAX_VALUE).toString();
    String theirs = servers.post("theirs", "bob", "secret");

    assertThat(reason(read(eve, "own", future))).isEqualTo("invalid_position");
    assertThat(reason(read(eve, "theirs", theirs))).isEqualTo("not_in_room");
    assertThat(reason(eve.ask("reads", "theirs"))).isEqualTo("not_in_room");
    assertThat(reason(read(eve, "own", "7"))).isEqualTo("invalid");
    for (String bad :
        List.of("'limit':0", "'limit':101", "'after':'x'", "'after':'1.%'", "'after':3")) {
      assertThat(reason(eve.request("'type':'conversations'," + bad))).isEqualTo("invalid");
    }
    assertThat(put("own", "eve", future).text("reason")).isEqualTo("invalid_position");
    assertThat(put("theirs", "eve", theirs).text("reason")).isEqualTo("not_in_room");
    assertThat(brief(list(eve, ""))).containsExactly("own 1 hello");
    assertThat(put("own", "eve", position).status()).isEqualTo(204);
    assertThat(brief(list(eve, ""))).containsExactly("own 0 hello");
  }

  @Test
  void withPostsInMemoryTheListIsRefusedAndMarksWork() throws IOException {
    try (var lone = LoneServer.start(Files.createDirectory(folder.resolve("lone")), Hooks.none())) {
      Talker ada = lone.signIn("ada", "hall");
      ada.say("hall", "hello");

      assertThat(type(read(ada, "hall", ada.hear("hello").path("position").asString())))
          .isEqualTo("done");
      assertThat(reason(ada.request("'type':'conversations'"))).isEqualTo("not_durable");
    }
  }

  private static ApiCaller.Response put(String room, String user, String position) {
    return api.call(
        "PUT", "/v1/rooms/" + room + "/reads/" + user, "{'position':'" + position + "'}");
  }

  private static JsonNode read(Talker who, String room, String position) {
    return insist(who, "'type':'read','room':'%s','position':'%s'".formatted(room, position));
  }

  private static JsonNode list(Talker who, String moreFields) {
    return insist(who, "'type':'conversations'" + moreFields);
  }

  /** As a client must. */
  private static JsonNode insist(Talker who, String fields) {
    return await()
        .atMost(PATIENCE)
        .until(
            () -> who.request(fields),
            it -> !List.of("overloaded", "unavailable", "timeout").contains(reason(it)));
  }

  private static String reason(JsonNode answer) {
    return answer.path("reason").asString("");
  }

  private static List<String> brief(JsonNode page) {
    return page.required("conversations")
        .valueStream()
        .map(
            it ->
                it.path("room").asString()
                    + " "
                    + it.path("unread")
                    + " "
                    + it.at("/last/text").asString(""))
        .toList();
  }
}
