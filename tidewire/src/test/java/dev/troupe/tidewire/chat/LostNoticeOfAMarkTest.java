package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Placement;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Presence;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.topics.Position;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W2760. A client that watches marks is told of each, whatever befalls the node that wrote it. */
class LostNoticeOfAMarkTest {
  private final InJvmCluster nodes = new InJvmCluster();

  @TempDir Path folder;

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aWriterThatCannotReadWhoIsPresentTriesAgain() {
    var failures = new AtomicInteger(2);
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      Detour.Change read =
          real ->
              failures.getAndDecrement() > 0
                  ? failedFuture(new StateUnavailableException("No home"))
                  : real.call();
      var chat = new Chat(readingPresenceBy(read, node.awaitReady(PATIENCE)), RestartLimit.DEFAULT);
      Person laptop = watching(chat);
      Position post = postBy(laptop);

      chat.parts().readMarks().mark("ada", "hall", post, null).join();

      assertThat(laptop.next(Notice.Read.class)).isEqualTo(new Notice.Read("hall", "ada", post));
    }
  }

  /** The second mark is the nearer one, so it is told only if the first has been dropped. */
  @Test
  void butNotOnceTheUserHasBeenClosedForItsErasure() {
    var fails = new AtomicBoolean(true);
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      Detour.Change read =
          real ->
              fails.get() ? failedFuture(new StateUnavailableException("No home")) : real.call();
      var chat = new Chat(readingPresenceBy(read, node.awaitReady(PATIENCE)), RestartLimit.DEFAULT);
      Person laptop = watching(chat);
      Position near = postBy(laptop);
      chat.parts().receipts().onMarked("ada", Map.of("hall", postBy(laptop)), null);

      chat.parts().closures().close("ada").join();
      chat.parts().receipts().onMarked("ada", Map.of("hall", near), null);
      fails.set(false);

      assertThat(laptop.next(Notice.Read.class).position()).isEqualTo(near);
    }
  }

  /** W3066. Its node need not have heard of an erasure, which ends all stays too. */
  @Test
  void norForARoomThatTheUserIsNoLongerIn() {
    var tries = new AtomicInteger();
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      Detour.Change read =
          _ -> failedFuture(new StateUnavailableException("Try " + tries.incrementAndGet()));
      var chat = new Chat(readingPresenceBy(read, node.awaitReady(PATIENCE)), RestartLimit.DEFAULT);

      chat.parts().receipts().onMarked("gone", Map.of("hall", new Position(1, 1)), null);

      await().atMost(PATIENCE).during(Duration.ofSeconds(4)).until(() -> tries.get() == 1);
    }
  }

  @Test
  void theMarksOfANodeThatEndsBeforeItHasToldThemAreReadAgain() {
    nodes.init(folder, 4).startAll(it -> it.messages(Chat.MESSAGES.toArray(Class<?>[]::new)));
    nodes.awaitReady(PATIENCE);
    var chats = nodes.subList(0, 3).stream().map(it -> new Chat(it, RestartLimit.DEFAULT)).toList();
    Node doomed = nodes.get(3);
    Node mute =
        Detour.of(
            Node.class,
            readingPresenceBy(_ -> new CompletableFuture<>(), doomed),
            "state",
            real -> withListsThatHang((State) real.call()));
    var writer = new Chat(mute, RestartLimit.DEFAULT).parts().readMarks();
    chats.getFirst().room("hall").start(Placement.NEAR_CALLER).join();
    chats.get(1).enroll("bob", "hall").join();
    Person laptop = watching(chats.getFirst());
    laptop.insist(List.of("hall"), Request.Listen::new);
    Position post = postBy(laptop);
    writer.mark("ada", "hall", post, null).join();
    writer.mark("bob", "hall", post, null).join();

    doomed.close();

    var told = new HashSet<Notice.Read>();
    while (told.size() < 2) {
      told.add(laptop.next(Notice.Read.class));
    }
    assertThat(told)
        .containsOnly(new Notice.Read("hall", "ada", post), new Notice.Read("hall", "bob", post));
  }

  private static Person watching(Chat chat) {
    chat.enroll("ada", "hall").join();
    var person = new Person(chat, "ada");
    await().atMost(PATIENCE).until(() -> person.positions.containsKey("hall"));
    person.insist(List.of("any"), (tag, _) -> new Request.WatchReads(tag));
    return person;
  }

  private static Position postBy(Person person) {
    Notice.Answer answer =
        await()
            .atMost(PATIENCE)
            .until(() -> person.say("hall", "hello"), Notice.Accepted.class::isInstance);
    return ((Notice.Accepted) answer).position();
  }

  private static Node readingPresenceBy(Detour.Change read, Node node) {
    Detour.Change presence = real -> Detour.of(Presence.class, real.call(), "read", read);
    State state = Detour.of(State.class, node.state(), "presence", presence);
    return Detour.of(Node.class, node, "state", _ -> state);
  }

  /** A room's listeners are told only once it is known to be small. */
  private static State withListsThatHang(State state) {
    Detour.Change never = _ -> new CompletableFuture<>();
    return Detour.of(
        State.class,
        state,
        "set",
        real -> Detour.of(SharedSet.class, real.call(), "excerpt", never));
  }
}
