package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Ruling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** W1550. A check may take its time: it delays only its author, and runs once for each key. */
@SuppressWarnings("NullAway.Init")
class ModerationTest implements Hooks {
  private final Queue<String> checked = new ConcurrentLinkedQueue<>();
  private final CompletableFuture<Boolean> goesOn = new CompletableFuture<>();
  private LoneServer server;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = LoneServer.start(folder, this);
  }

  @AfterEach
  void stop() {
    goesOn.complete(true);
    server.close();
  }

  @Override
  public boolean mayPost(String room, Post post) {
    checked.add(post.text());
    if (post.text().equals("throws") && !goesOn.isDone()) {
      throw new IllegalStateException("A hook's own bug");
    }
    return !post.text().startsWith("blocks") || goesOn.join();
  }

  @Override
  public CompletableFuture<Ruling> checkPost(String room, Post post) {
    Ruling ruling =
        post.text().contains("spam") || room.equals("news")
            ? Ruling.refused("It is \"spam\"")
            : Ruling.ALLOWED;
    return post.text().startsWith("waits")
        ? goesOn.thenApply(_ -> ruling)
        : CompletableFuture.completedFuture(ruling);
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocks", "waits"})
  void aSlowCheckHoldsUpOnlyItsAuthorsLaterPosts(String slow) {
    Talker ada = server.signIn("ada", "hall");
    Talker bob = server.signIn("bob", "hall");
    ada.post("hall", slow);
    ada.post("hall", "second");
    await().atMost(PATIENCE).until(() -> checked.containsAll(List.of(slow, "second")));

    bob.say("hall", "meanwhile");
    goesOn.complete(true);

    bob.hear("second");
    assertThat(bob.heard("post"))
        .map(it -> it.path("text").asString())
        .containsExactly("meanwhile", slow, "second");
  }

  @Test
  void retriesShareOneCheckAndOnePost() {
    Talker ada = server.signIn("ada", "hall");
    IntStream.range(100, 105)
        .forEach(
            id ->
                ada.send(
                    Map.of(
                        "type", "post", "id", id, "room", "hall", "text", "blocks", "key", "k")));
    ada.post("hall", "behind them");
    await().atMost(PATIENCE).until(() -> checked.contains("behind them"));
    goesOn.complete(true);
    ada.hear("behind them");

    assertThat(ada.post("hall", "blocks", "k").path("repeat").asBoolean()).isTrue();
    assertThat(checked).containsOnlyOnce("blocks");
    assertThat(ada.heard("post")).hasSize(2);
  }

  @Test
  void aRefusalHasItsReasonAndIsNotCheckedAgainUnlessTheTextIsAnother() {
    Talker ada = server.signIn("ada", "hall");

    for (int retry = 0; retry < 2; retry++) {
      JsonNode answer = ada.post("hall", "spam", "k");
      assertThat(answer.path("reason").asString()).isEqualTo("forbidden");
      assertThat(answer.path("message").asString()).isEqualTo("It is \"spam\"");
    }

    assertThat(type(ada.post("hall", "ham", "k"))).isEqualTo("accepted");
    assertThat(checked).containsExactly("spam", "ham");
  }

  @Test
  void aKeyThatIsBeingCheckedCarriesNoOtherTextThrough() {
    Talker ada = server.signIn("ada", "hall");
    ada.send(Map.of("type", "post", "id", 100, "room", "hall", "text", "waits", "key", "k"));
    ada.send(Map.of("type", "post", "id", 101, "room", "hall", "text", "spam", "key", "k"));

    await().atMost(PATIENCE).until(() -> checked.containsAll(List.of("waits", "spam")));
    goesOn.complete(true);
    ada.say("hall", "end");

    ada.hear("end");
    assertThat(ada.heard("post"))
        .map(it -> it.path("text").asString())
        .containsExactly("waits", "end");
  }

  @Test
  void aCheckThatFailsRefusesItsPostForNowAndLeavesTheRoomRunning() {
    Talker ada = server.signIn("ada", "hall");
    var room = server.server().chat().room("hall").start().join();

    assertThat(ada.post("hall", "throws", "k").path("reason").asString()).isEqualTo("unavailable");
    goesOn.complete(true);

    assertThat(type(ada.post("hall", "throws", "k"))).isEqualTo("accepted");
    assertThat(server.server().node().isAlive(room)).isTrue();
  }

  @Test
  void whoMayNotPostMayNotSignalEither() {
    Talker ada = server.signIn("ada", "news", "hall");

    assertThat(ada.request("'type':'signal','room':'news','data':1").path("reason").asString())
        .isEqualTo("forbidden");
    assertThat(type(ada.request("'type':'signal','room':'hall','data':1"))).isEqualTo("done");
  }
}
