package dev.troupe.tidewire.gateway;

import static dev.troupe.tidewire.gateway.Talker.PATIENCE;
import static dev.troupe.tidewire.gateway.Talker.type;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.ChatTiming;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.chat.Rejections;
import dev.troupe.tidewire.chat.Request;
import dev.troupe.tidewire.chat.room.Room;
import dev.troupe.tidewire.chat.room.Standing;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node does that has found something out, and is held up before it acts on that. */
@SuppressWarnings("NullAway.Init")
class LateStandingTest {
  private static final Receipt REFUSED = new Receipt.Rejected(Rejections.UNAVAILABLE);

  @TempDir static Path folder;

  private static DurableServers servers;
  private static Chat chat;

  @BeforeAll
  static void start() throws IOException {
    servers = new DurableServers(folder, Hooks.none());
    chat = servers.chat();
  }

  @AfterAll
  static void stop() {
    servers.close();
  }

  /** W2490. */
  @Test
  void aRoomThatHasMovedSinceTheRemovalRefusesThePostToo() {
    Standing standing = join("ada", "moved");
    chat.backend().removeMember("ada", "moved", PATIENCE).join();
    String owner = chat.room("moved").reach().join().node().name();
    chat.room("moved").moveTo(owner.equals("n0") ? "n1" : "n0").join();

    assertThat(post(standing, "moved")).isEqualTo(REFUSED);
  }

  /** W2490. */
  @Test
  void aLaterStayDoesNotBringAPostBack() {
    Standing standing = join("bob", "again");
    chat.backend().removeMember("bob", "again", PATIENCE).join();
    Standing later = join("bob", "again");

    assertThat(post(standing, "again")).isEqualTo(REFUSED);
    assertThat(post(later, "again")).isInstanceOf(Receipt.Accepted.class);
  }

  @Test
  void aMembersPostPassesHoweverOldItsStandingIs() {
    Standing now = join("cem", "old");
    var old = new Standing("cem", now.version(), now.foundAt() - PATIENCE.toNanos());

    assertThat(post(old, "old")).isInstanceOf(Receipt.Accepted.class);
  }

  /** W2881. */
  @Test
  void aDeletionThatWasOnItsWayIsRefusedAfterItsSendersRemoval() {
    Standing standing = join("fay", "notes");
    long number = Position.parse(servers.post("notes", "fay", "evidence")).offset();
    var step =
        chat.parts().corrections().prepare("fay", new Request.Delete(0, "notes", number), 0).join();
    chat.backend().removeMember("fay", "notes", PATIENCE).join();

    assertThat(step.take(standing).join()).isInstanceOf(Notice.Refused.class);
    assertThat(chat.history("notes", null, 1, null).join().messages()).hasSize(1);
  }

  /**
   * W1854. The first edit is one that its sender gave up before the second, and that a proxy has
   * held.
   */
  @Test
  void anEditThatWasGivenUpUndoesNoLaterOne() {
    String position = servers.post("drafts", "gil", "one");
    String post = "/v1/rooms/drafts/posts/" + Position.parse(position).offset();
    String held = "{'text':'two','key':'a','after':'" + position + "'}";
    servers.api.call("PUT", post, "{'text':'three','key':'b','after':'" + position + "'}");

    servers.api.call("PUT", post, held);

    assertThat(servers.api.call("GET", "/v1/rooms/drafts/posts").body().findValuesAsString("text"))
        .containsExactly("three");
  }

  /** W2499. */
  @Test
  void aUserWhoLeftAndWasThenRemovedGetsAGapForAPostThatWasEditedLater() {
    Talker eve = servers.signIn(1, "eve", "staff");
    Map<String, String> positions = eve.positions();
    servers.post("staff", "boss", "Hello");
    long number = Position.parse(servers.post("staff", "boss", "The code is 1111")).offset();
    assertThat(type(eve.ask("leave", "staff"))).isEqualTo("done");
    chat.backend().removeMember("eve", "staff", PATIENCE).join();
    servers.api.call(
        "PUT", "/v1/rooms/staff/posts/" + number, "{'text':'The code is 2222','key':'k'}");

    Talker again = servers.resume(2, "eve", positions);

    again.first("left");
    assertThat(again.heard("post")).map(it -> it.path("text").asString()).containsExactly("Hello");
    assertThat(again.heard("gap")).anyMatch(it -> it.path("lost").asBoolean());
  }

  /** W2493. */
  @Test
  void aClosingThatWasHeldUpSparesALaterConnection() {
    var close = chat.parts().closers().prepare("dan").join();
    long began = chat.nanoTime();
    servers.api.erase("/v1/users/dan");
    assertThat(chat.nanoTime() - began).isGreaterThan(ChatTiming.STANDS_BY_FOR.toNanos());
    Talker dan = servers.signIn(1, "dan");

    assertThat(close.get()).failsWithin(PATIENCE);

    assertThat(type(dan.ask("join", "anew"))).isEqualTo("done");
  }

  private static Standing join(String user, String room) {
    chat.backend().addMember(user, room, PATIENCE).join();
    return new Standing(
        user, chat.parts().memberships().read(user).join().asBase(), chat.nanoTime());
  }

  private static Receipt post(Standing standing, String room) {
    var post = new Post(standing.user(), "late", 0);
    return chat.parts()
        .rooms()
        .get(room)
        .submit(null, ticket -> Room.Publish.of(post, standing, ticket))
        .join();
  }
}
