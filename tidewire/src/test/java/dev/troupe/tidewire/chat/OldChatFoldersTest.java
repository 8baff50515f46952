package dev.troupe.tidewire.chat;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Three nodes of an earlier build were stopped after the story in {@code chat-folders/write.mjs}.
 */
class OldChatFoldersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** Format 7 kept nothing of a stay that ended by a removal, which is W1221. */
  @ParameterizedTest
  @CsvSource({"3cbd999b, troupe-ff065f09, false", "b09d7e51, troupe-923e0aae, true"})
  void theirMembershipsAreConvertedWhole(
      String commit, String cluster, boolean keptRemovals, @TempDir Path folder)
      throws IOException {
    unpack(commit, folder);
    try (var nodes = new InJvmCluster()) {
      String[] addresses =
          IntStream.range(0, 3)
              .mapToObj(it -> nodes.addressOf(it).toString())
              .toArray(String[]::new);
      for (int index = 0; index < 3; index++) {
        nodes.add(
            Node.builder()
                .name("n" + index)
                .cluster(cluster)
                .address(addresses[index])
                .seeds(addresses)
                .dataFolder(folder.resolve("n" + index + "/data"))
                .insecurePlaintext()
                .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
                .start());
      }
      nodes.awaitReady(PATIENCE);
      List<Chat> chats =
          nodes.stream()
              .map(it -> new Chat(it, RestartLimit.DEFAULT, Chat.KEEP_POSTS, Hooks.none()))
              .toList();
      await().atMost(PATIENCE).until(() -> chats.stream().allMatch(Chat::hasStarted));
      Chat chat = chats.getLast();
      assertThat(chat.whenMembersAreListed()).succeedsWithin(PATIENCE);

      assertThat(chat.roomsOf("ada").join()).containsOnlyKeys("hall");
      assertThat(chat.roomsOf("bob").join()).containsOnlyKeys("hall");
      assertThat(chat.roomsOf("eve").join()).isEmpty();
      assertThat(chat.backend().listMembers("hall").join().users()).containsOnly("ada", "bob");
      assertThat(chat.backend().listMembers("attic").join().users()).isEmpty();

      Stays bob = chat.parts().memberships().read("bob").join();
      EndedStay left = bob.ended().getFirst();
      assertThat(left.room()).isEqualTo("attic");
      assertThat(requireNonNull(left.until()).offset()).isEqualTo(left.from().offset() + 1);
      assertThat(bob.forgotten() == 0).isEqualTo(keptRemovals);
      assertThat(chat.parts().memberships().read("eve").join().ended())
          .hasSize(keptRemovals ? 1 : 0)
          .allMatch(EndedStay::isRemoval);
      checkThatEveHearsOfHerLoss(nodes.getLast(), chat, keptRemovals);
    }
  }

  @Test
  @KnownBug("W1221")
  void theEarlierOneForgetsNoStayEither(@TempDir Path folder) throws IOException {
    theirMembershipsAreConvertedWhole("3cbd999b", "troupe-ff065f09", true, folder);
  }

  /** She brings no cursor, and has never seen the room from which she was removed. */
  private static void checkThatEveHearsOfHerLoss(Node node, Chat chat, boolean canNameIt) {
    var eve = new Person(chat, "eve", Map.of());
    var closed = node.whenDown(eve.session());
    eve.send(new Request.Close());
    closed.join();
    chat.backend().addMember("eve", "hall", PATIENCE).join();

    eve.signIn(chat);

    await()
        .atMost(PATIENCE)
        .until(() -> eve.events.stream().anyMatch(Event.Live.class::isInstance));
    assertThat(eve.events.peek()).isInstanceOf(Event.Gap.class);
    assertThat(eve.notices.contains(new Notice.StaysForgotten(eve.cursor))).isEqualTo(!canNameIt);
  }

  private static void unpack(String commit, Path into) throws IOException {
    var archive = OldChatFoldersTest.class.getResourceAsStream("/chat-folders/" + commit + ".zip");
    try (var zip = new ZipInputStream(requireNonNull(archive, commit))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        if (entry.isDirectory()) {
          Files.createDirectories(into.resolve(entry.getName()));
        } else {
          Files.copy(zip, into.resolve(entry.getName()));
        }
      }
    }
  }
}
