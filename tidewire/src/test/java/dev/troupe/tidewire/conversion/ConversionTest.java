package dev.troupe.tidewire.conversion;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.state.Kind;
import dev.troupe.state.State;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.conversion.EarlierUser.Note;
import dev.troupe.tidewire.conversion.EarlierUser.Notes;
import dev.troupe.tidewire.conversion.EarlierUser.Span;
import dev.troupe.tidewire.conversion.Progress.Stage;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The keys and notes are written here as earlier formats wrote them. */
class ConversionTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final Position JOINED = new Position(1, 10);

  /** The first start has done that stage's first page, and has died before it has stored that. */
  @ParameterizedTest
  @EnumSource(Stage.class)
  void oneThatWasCutShortEndsAsWholeAsAnyOther(Stage last, @TempDir Path folder) {
    try (Node node = start(Node.builder().unsafeSingleCopy().set("data", folder.toString()))) {
      storeEarlierUsers(node);
      var memberships =
          new Memberships(
              node,
              KeepAliveOptions.DEFAULT,
              _ -> false,
              () -> CompletableFuture.completedFuture(null));
      memberships.start();
      var pages = new Pages(node.state(), new EarlierStore(node), memberships, Chat::isName);
      Progress at = Progress.NONE;
      while (at.stage() != last) {
        at = pages.doNext(at).join();
      }
      node.state().register(Conversion.PROGRESS, Progress.class).set(at).join();
      pages.doNext(at).join();
    }

    try (Node node = start(Node.builder().unsafeSingleCopy().set("data", folder.toString()))) {
      assertConverted(node, new Chat(node, RestartLimit.DEFAULT));
    }
  }

  @Test
  void nothingIsReadOrChangedBeforeItHasEnded() {
    try (Node node = start(Node.builder().unsafeSingleCopy())) {
      storeEarlierUsers(node);
      var chat = new Chat(node, RestartLimit.DEFAULT);

      CompletableFuture<Void> early = chat.enroll("ada", "new");

      assertThat(early).succeedsWithin(PATIENCE);
      assertThat(chat.roomsOf("ada").join()).containsOnlyKeys("hall", "new");
    }
  }

  /** W1461. */
  @Test
  void aNodeIsNotReadyBeforeItHasLookedForEarlierMemberships() {
    try (Node node = start(Node.builder().unsafeSingleCopy())) {
      storeEarlierUsers(node);

      assertThat(new Conversion(node).obstacle()).isPresent();
    }
  }

  @Test
  void itWaitsForANodeThatIsAwayAndNamesIt(@TempDir Path folder) {
    try (var cluster = new InJvmCluster().init(folder, 4)) {
      cluster
          .startAll(it -> it.messages(Chat.MESSAGES.toArray(Class<?>[]::new)))
          .awaitReady(PATIENCE);
      storeEarlierUsers(cluster.getFirst());
      cluster.removeLast().close();
      var conversion = new Conversion(cluster.getLast());
      var memberships =
          new Memberships(
              cluster.getLast(), KeepAliveOptions.DEFAULT, _ -> false, conversion::whenUsable);
      memberships.start();
      conversion.start(memberships, Chat::isName);
      List<Chat> chats = new ArrayList<>();
      cluster.subList(0, 2).forEach(node -> chats.add(new Chat(node, RestartLimit.DEFAULT)));

      await()
          .atMost(PATIENCE)
          .untilAsserted(() -> assertThat(conversion.obstacle().orElse("")).contains("down n3"));
      assertThat(chats.getFirst().roomsOf("ada")).failsWithin(PATIENCE);
      assertThat(chats).noneMatch(Chat::takesClients).noneMatch(Chat::hasStarted);

      cluster.add(start(cluster.builder("n3")));
      chats.add(new Chat(cluster.getLast(), RestartLimit.DEFAULT));

      assertConverted(cluster.getLast(), chats.getLast());
      await().atMost(PATIENCE).until(() -> chats.stream().allMatch(Chat::takesClients));
      await().atMost(PATIENCE).until(() -> conversion.obstacle().isEmpty());
    }
  }

  private static Node start(NodeBuilder builder) {
    return builder.messages(Chat.MESSAGES.toArray(Class<?>[]::new)).start().awaitReady(PATIENCE);
  }

  private static void storeEarlierUsers(Node node) {
    State state = node.state();
    state.register("members-are-listed-in", String.class).set(node.clusterName()).join();
    for (String user : List.of("ada", "leaver")) {
      state
          .map("rooms/" + user, String.class, Kind.set(Position.class))
          .at("hall")
          .add(JOINED)
          .join();
    }
    state.set("members/hall", String.class).addAll(List.of("ada", "leaver", "stranger")).join();
    state.set("rooms/early", String.class).add("hall").join();
    for (String user : List.of("ada", "former")) {
      var span = new Span("attic", JOINED, new Position(1, 20), 5, false, false);
      state.set("left/" + user, Span.class).add(span).join();
    }
    note(node, "leaver", new Note(null, true, 1, null));
    note(node, "joiner", new Note(JOINED, true, 1, null));
    state.counter("rooms/of-another-program").add(7).join();
  }

  private static void note(Node node, String user, Note note) {
    notesOn(node).promise(user).join().commit(new Notes(Map.of("hall", note))).join();
  }

  private static RecordStore<Notes> notesOn(Node node) {
    return node.recordStore("user", Notes.class, Notes.NONE);
  }

  private static void assertConverted(Node node, Chat chat) {
    assertThat(chat.whenMembersAreListed()).succeedsWithin(PATIENCE);
    assertThat(chat.roomsOf("ada").join()).isEqualTo(Map.of("hall", JOINED));
    assertThat(chat.roomsOf("joiner").join()).isEqualTo(Map.of("hall", JOINED));
    assertThat(chat.roomsOf("early").join()).isEqualTo(Map.of("hall", Stay.LONG_AGO));
    assertThat(chat.roomsOf("leaver").join()).isEmpty();
    assertThat(chat.backend().listMembers("hall").join().users())
        .containsExactlyInAnyOrder("ada", "joiner", "early");
    for (String user : List.of("ada", "former")) {
      Stays stays = node.recordStore("stays", Stays.class, Stays.NONE).promise(user).join().value();
      assertThat(stays.ended())
          .containsExactly(new EndedStay("attic", JOINED, new Position(1, 20), 2, false));
      assertThat(stays.forgotten()).isZero();
    }
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(() -> assertNothingOldIsLeft(node));
  }

  private static void assertNothingOldIsLeft(Node node) {
    assertThat(node.state().keys("rooms/", 9).join().items())
        .containsExactly("rooms/of-another-program");
    assertThat(node.state().keys("left/", 9).join().items()).isEmpty();
    assertThat(notesOn(node).read("joiner").join())
        .isInstanceOfSatisfying(
            RecordRead.Settled.class, it -> assertThat(it.value()).isEqualTo(Notes.NONE));
  }
}
