package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.audit.Audit;
import dev.troupe.tidewire.audit.Circumstances;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.chat.Post;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import dev.troupe.topics.Position;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A client's old connection lingers for a second after it has made a new one. A post that waits in
 * the old session may be published after those of the new one, and no promise forbids that.
 */
class OrderAcrossConnectionsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final String WORKLOAD =
      """
      {"seed": 1, "nodes": 1, "users_per_node": 1, "rooms_per_node": 1, "sessions_per_user": [1, 1],
       "remote_member_share": 0, "duration_s": 100}
      """;

  private final World world = new World(WorkloadFile.of(WORKLOAD).workload());
  private final RunClock clock = new RunClock();
  private final List<String> published = new CopyOnWriteArrayList<>();
  private final Hooks hooks =
      new Hooks() {
        @Override
        public void onPublished(String room, Position position, Post post) {
          published.add(post.text());
        }
      };

  @Test
  void aPostThatWaitsInTheOldSessionMayBeOvertaken(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("ledger");
    var builder = Node.builder().unsafeSingleCopy();
    try (Node node = builder.messages(Chat.MESSAGES.toArray(Class<?>[]::new)).start();
        var ledger = new LedgerWriter(file, 1 << 20)) {
      var limit = new RestartLimit(3, Duration.ofSeconds(1));
      var chat = new Chat(node.awaitReady(PATIENCE), limit, hooks);
      var witness = new Witness(world, 0, false, clock::micros, ledger);
      var access = new Access.InProcess(node, chat, folder);
      var stage = new Stage(world, 0, access, clock, ledger, witness, new Crew());
      var crowd = new Crowd(stage, new SlowReceivers(stage, new Popularity(world)));
      clock.set(Instant.now(), 0);
      chat.enroll(Ids.user(0), Ids.room(0)).join();
      crowd.admit(new int[] {0});
      until(crowd::isSettled);

      Recorder old = Objects.requireNonNull(crowd.client(0, 0));
      synchronized (old) { // Its session waits here with the first post, as for a slow client.
        post(crowd, "first");
        until(() -> published.contains("first"));
        Thread.sleep(100);
        post(crowd, "second");
        crowd.reconnect(old);
        until(crowd::isSettled);
        post(crowd, "third");
        until(() -> published.contains("third"));
      }
      until(() -> published.contains("second") && crowd.posts().isEmpty());
      Thread.sleep(100);
      crowd.stopRecording();
      crowd.finish();
    }

    assertThat(published).containsExactly("first", "third", "second");
    var circumstances =
        new Circumstances(0, Set.of(0), Set.of(0), false, Set.of(), Map.of(), Map.of());
    assertThat(Audit.of(world, circumstances, List.of(file)).violations()).isEmpty();
  }

  private void post(Crowd crowd, String text) {
    crowd.posts().post(Objects.requireNonNull(crowd.client(0, 0)), 0, clock.micros(), text, 0);
  }

  private static void until(BooleanSupplier condition) {
    await().atMost(PATIENCE).pollInterval(Duration.ofMillis(2)).until(condition::getAsBoolean);
  }
}
