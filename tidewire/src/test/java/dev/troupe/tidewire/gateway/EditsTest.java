package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Edits, deletions, erasures and a room's own retention, through the protocol and the server API.
 */
@SuppressWarnings("NullAway.Init")
class EditsTest {
  private static final Queue<JsonNode> EXPORTED = new ConcurrentLinkedQueue<>();

  /** The checks of the texts that begin with "slow". */
  private static final Map<String, CompletableFuture<Ruling>> SLOW = new ConcurrentHashMap<>();

  @TempDir static Path folder;

  private static DurableServers servers;
  private static ApiCaller api;

  private static final class Rules implements Hooks {
    @Override
    public CompletableFuture<Boolean> mayDelete(String user, Event.Published<Post> post) {
      return user.equals("moderator") ? completedFuture(true) : Hooks.super.mayDelete(user, post);
    }

    @Override
    public CompletableFuture<Ruling> checkPost(String room, Post post) {
      return post.text().startsWith("slow")
          ? SLOW.computeIfAbsent(post.text(), _ -> new CompletableFuture<>())
          : completedFuture(
              post.text().equals("spam") ? Ruling.refused("No spam") : Ruling.ALLOWED);
    }

    @Override
    public Optional<Exporter<Post>> exporter() {
      return Optional.of(
          events ->
              events.forEach(it -> EXPORTED.add(JsonMapper.shared().readTree(Outbound.event(it)))));
    }
  }

  @BeforeAll
  static void start() throws IOException {
    servers = new DurableServers(folder, new Rules());
    api = servers.api;
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  @Test
  void allReadersAgreeOnAnEditAndADeletion() {
    Talker ada = servers.signIn(1, "ada", "agree");
    Talker bob = servers.signIn(2, "bob", "agree");
    Map<String, String> away = bob.positions();
    long first = ada.say("agree", "frist");
    long second = ada.say("agree", "regret");
    long time = bob.hear("frist").path("time").asLong();

    assertThat(type(edit(ada, "agree", first, "first"))).isEqualTo("accepted");
    assertThat(type(delete(ada, "agree", second))).isEqualTo("done");

    assertThat(bob.first("edited").path("post").asLong()).isEqualTo(first);
    assertThat(bob.first("deleted").at("/posts/0").asLong()).isEqualTo(second);
    assertThat(brief(bob.heard(), "agree"))
        .containsExactly("post frist", "post regret", "edited first", "deleted 1");
    Talker returned = servers.resume(0, "bob", away);
    returned.first("live");
    assertThat(brief(returned.heard(), "agree"))
        .containsExactly("post first", "deleted 0", "edited first", "deleted 1");
    JsonNode page = bob.ask("history", "agree");
    assertThat(page.path("posts")).hasSize(1);
    assertThat(page.at("/posts/0/time").asLong()).isEqualTo(time);
    assertThat(page.at("/posts/0/edited")).isEqualTo(bob.first("edited").path("time"));
    assertThat(texts("agree")).containsExactly("first");
    JsonNode listed = api.call("GET", "/v1/users/bob/conversations").body().at("/conversations/0");
    assertThat(listed.path("unread").asInt()).isEqualTo(1);
    assertThat(listed.at("/last/text").asString()).isEqualTo("first");
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(brief(List.copyOf(EXPORTED), "agree"))
                    .containsSubsequence("edited first", "deleted 1"));
  }

  @Test
  void theHooksDecideWhoMayAndCheckTheNewText() {
    Talker cid = servers.signIn(1, "cid", "rights");
    Talker moderator = servers.signIn(2, "moderator", "rights");
    Talker other = servers.signIn(0, "other", "rights");
    long post = cid.say("rights", "mine");

    assertThat(reason(edit(other, "rights", post, "yours"))).isEqualTo("forbidden");
    assertThat(reason(delete(other, "rights", post))).isEqualTo("forbidden");
    assertThat(reason(edit(moderator, "rights", post, "yours"))).isEqualTo("forbidden");
    assertThat(edit(cid, "rights", post, "spam").path("message").asString()).isEqualTo("No spam");
    assertThat(
            api.call("PUT", "/v1/rooms/rights/posts/" + post, "{'text':'spam','key':'s'}").status())
        .isEqualTo(403);
    assertThat(reason(delete(servers.signIn(0, "stranger"), "rights", post)))
        .isEqualTo("not_in_room");
    assertThat(texts("rights")).containsExactly("mine");

    assertThat(type(delete(moderator, "rights", post))).isEqualTo("done");
    assertThat(type(delete(cid, "rights", post))).isEqualTo("done");
    assertThat(reason(edit(cid, "rights", post, "back"))).isEqualTo("no_such_post");
    assertThat(reason(delete(cid, "rights", post + 1))).isEqualTo("no_such_post");
    assertThat(reason(delete(cid, "rights", post + 99))).isEqualTo("no_such_post");
    assertThat(texts("rights")).isEmpty();
  }

  /** T2435. */
  @Test
  void theNumberOfAnEarlierEditIsThatOfNoPost() {
    Talker dora = servers.signIn(0, "dora", "twice");
    long post = dora.say("twice", "first");
    edit(dora, "twice", post, "second");
    edit(dora, "twice", post, "third");

    assertThat(reason(delete(dora, "twice", post + 1))).isEqualTo("no_such_post");
    assertThat(texts("twice")).containsExactly("third");
  }

  @Test
  void aMemberWhoMayNotReadAPostGetsNoEditOfIt() {
    Talker dan = servers.signIn(1, "dan", "late");
    long post = dan.say("late", "before");
    Talker live = servers.signIn(2, "live", "late");
    Talker gone = servers.signIn(2, "gone", "late");
    Map<String, String> away = gone.positions();

    edit(dan, "late", post, "private");
    gone.ask("leave", "late");

    assertThat(live.first("deleted").path("posts")).isEmpty();
    Talker returned = servers.resume(0, "gone", away);
    returned.first("left");
    assertThat(brief(returned.heard(), "late")).containsExactly("deleted 0");
    assertThat(live.heard().toString()).doesNotContain("private");
    assertThat(reason(delete(servers.signIn(0, "moderator", "late"), "late", post)))
        .isEqualTo("no_such_post");
  }

  @Test
  void aRetriedEditUndoesNoLaterOne() {
    String path =
        "/v1/rooms/keys/posts/" + Position.parse(servers.post("keys", "eve", "one")).offset();
    var first = api.call("PUT", path, "{'text':'two','data':{'n':2},'key':'a'}");
    api.callWithTag("PUT", path, "{'text':'three','key':'b'}");

    var again = api.call("PUT", path, "{'text':'two','data':{'n':2},'key':'a'}");

    assertThat(again.text("position")).isEqualTo(first.text("position"));
    assertThat(again.text("repeat")).isEqualTo("true");
    JsonNode post = api.call("GET", "/v1/rooms/keys/posts").body().at("/posts/0");
    assertThat(post.path("text").asString()).isEqualTo("three");
    assertThat(post.path("author").asString()).isEqualTo("eve");
    assertThat(post.has("data")).isFalse();
    assertThat(api.call("DELETE", path).status()).isEqualTo(204);
    assertThat(api.call("PUT", path, "{'text':'four','key':'c'}").status()).isEqualTo(404);
  }

  @Test
  void anEditWhoseAuthorIsRemovedDuringItsCheckHasNoEffect() {
    Talker fay = servers.signIn(1, "fay", "banned");
    long post = fay.say("banned", "harmless");
    fay.send(
        Map.of(
            "type",
            "edit",
            "id",
            900,
            "room",
            "banned",
            "number",
            post,
            "text",
            "slow edit",
            "key",
            "k"));
    await().atMost(PATIENCE).until(() -> SLOW.containsKey("slow edit"));

    api.erase("/v1/rooms/banned/members/fay");
    pass("slow edit");

    assertThat(type(fay.answerTo(900))).isEqualTo("refused");
    assertThat(texts("banned")).containsExactly("harmless");
  }

  @Test
  void anErasedUserLosesItsPostsEverywhereAndOthersKeepTheirs() {
    Talker gil = servers.signIn(1, "gil", "home", "former");
    Talker witness = servers.signIn(2, "witness", "home");
    witness.say("home", "stays");
    edit(gil, "home", gil.say("home", "draft"), "edited");
    IntStream.range(0, 120).forEach(it -> gil.post("home", "many"));
    gil.say("former", "long ago");
    gil.ask("leave", "former");
    servers.post("foreign", "gil", "through the API");
    gil.post("home", "slow post");
    await().atMost(PATIENCE).until(() -> SLOW.containsKey("slow post"));

    api.erase("/v1/users/gil");
    pass("slow post");

    witness.say("home", "later");
    assertThat(texts("home")).containsExactly("stays", "later");
    assertThat(
            api.call(
                    "GET",
                    "/v1/rooms/home/posts?limit=1&before="
                        + witness.hear("later").path("position").asString())
                .body()
                .at("/posts/0/text")
                .asString())
        .isEqualTo("stays");
    assertThat(texts("former")).isEmpty();
    assertThat(texts("foreign")).isEmpty();
    assertThat(witness.heard("deleted").stream().mapToInt(it -> it.path("posts").size()).sum())
        .isEqualTo(witness.heard("post").size() - 2);
    assertThat(gil.closeCode()).isEqualTo(4007);
    assertThat(servers.chat().roomsOf("gil").join()).isEmpty();
  }

  @Test
  void oneAuthorsPostsOrAllOfThemGoWhileTheMembersStay() {
    Talker hal = servers.signIn(1, "hal", "noisy");
    Map<String, String> away = hal.positions();
    servers.post("noisy", "bot", "noise");
    hal.say("noisy", "signal");

    api.erase("/v1/rooms/noisy/posts?author=bot");
    assertThat(texts("noisy")).containsExactly("signal");
    api.erase("/v1/rooms/noisy/posts");
    hal.say("noisy", "anew");

    assertThat(texts("noisy")).containsExactly("anew");
    hal.first("erased");
    Talker returned = servers.resume(0, "hal", away);
    returned.first("live");
    assertThat(returned.first("gap").path("lost").asBoolean()).isTrue();
    assertThat(brief(returned.heard(), "noisy")).containsExactly("erased ", "post anew");
  }

  @Test
  void anErasedRoomHasNoPostsMembersOrLimits() {
    Talker ivy = servers.signIn(1, "ivy", "doomed");
    ivy.say("doomed", "last words");
    String limits = "{'seconds':86400,'bytes':5000000000}";
    api.insist("PUT", "/v1/rooms/doomed/retention", limits);
    assertThat(api.call("GET", "/v1/rooms/doomed/retention").body().toString())
        .isEqualTo(limits.replace('\'', '"'));

    api.erase("/v1/rooms/doomed");

    ivy.first("left");
    assertThat(texts("doomed")).isEmpty();
    assertThat(api.call("GET", "/v1/rooms/doomed/members").text("total")).isEqualTo("0");
    assertThat(api.call("GET", "/v1/rooms/doomed/retention").body()).isEmpty();
  }

  @Test
  void mistakesEraseNothing() {
    servers.post("safe", "bob", "kept");
    Talker joy = servers.signIn(1, "joy", "safe");

    assertThat(
            List.of(
                "/posts/",
                "/posts/-1",
                "/posts/1e3",
                "/posts?autor=bob",
                "/posts?author=",
                "?author=bob"))
        .map(rest -> api.call("DELETE", "/v1/rooms/safe" + rest).status())
        .containsOnly(400);
    assertThat(
            List.of(
                "{'seconds':0}",
                "{'bytes':1}",
                "{'seconds':'1'}",
                "{'seconds':1.5}",
                "{'days':1}",
                "{'seconds':9223372036854775807}",
                ""))
        .map(body -> api.call("PUT", "/v1/rooms/safe/retention", body).status())
        .containsOnly(400);
    assertThat(
            List.of(
                "'number':'1','text':'a'",
                "'text':'a'",
                "'number':1",
                "'number':1,'text':'a','txet':1"))
        .map(fields -> reason(joy.request("'type':'edit','room':'safe','key':'k'," + fields)))
        .containsOnly("invalid");
    assertThat(texts("safe")).containsExactly("kept");
  }

  private static void pass(String text) {
    SLOW.computeIfAbsent(text, _ -> new CompletableFuture<>()).complete(Ruling.ALLOWED);
  }

  private static JsonNode edit(Talker talker, String room, long number, String text) {
    return talker.request(
        "'type':'edit','room':'%s','number':%d,'text':'%s','key':'%s'"
            .formatted(room, number, text, UUID.randomUUID()));
  }

  private static JsonNode delete(Talker talker, String room, long number) {
    return talker.request("'type':'delete','room':'%s','number':%d".formatted(room, number));
  }

  private static String reason(JsonNode answer) {
    return answer.path("reason").asString(answer.toString());
  }

  private static List<String> texts(String room) {
    return api.call("GET", "/v1/rooms/" + room + "/posts?limit=200")
        .body()
        .path("posts")
        .valueStream()
        .map(it -> it.path("text").asString())
        .toList();
  }

  private static List<String> brief(List<JsonNode> notices, String room) {
    return notices.stream()
        .filter(it -> it.has("time") && it.path("room").asString("").equals(room))
        .map(
            it ->
                type(it)
                    + " "
                    + (it.has("posts") ? it.path("posts").size() : it.path("text").asString("")))
        .toList();
  }
}
