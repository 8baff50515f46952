package dev.troupe.tidewire.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Setback;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * L7. Node 1 is killed while its clients have many open posts, and they all come to node 0. Both
 * tests save as many posts, and differ only in how many clients share them.
 */
class ManyOpenPostsTest {
  private static final int USERS = 1000;
  private static final int OPENED = 400_000;
  private static final int CONCLUDED = 200_000;
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final String WORKLOAD =
      """
      {"seed": 1, "nodes": 2, "users_per_node": %d, "rooms_per_node": 1, "sessions_per_user": [1, 1],
       "duration_s": 100, "events": [{"at_s": 1, "kind": "kill", "nodes": [1]}]}
      """
          .formatted(USERS);

  private final World world = new World(WorkloadFile.of(WORKLOAD).workload());
  private final Hosting hosting = new Hosting(world);
  private final int[] users = IntStream.range(0, USERS).map(place -> 2 * place + 1).toArray();
  private final RunClock clock = new RunClock();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(Duration.ofSeconds(30));
  private final Chat chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)));
  private final Path folder;

  ManyOpenPostsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @AfterEach
  void stop() {
    node.close();
  }

  /** Otherwise the audit blames the system for their sessions, and for the posts that they made. */
  @Test
  @KnownBug("L7")
  void theClientsComeThoughOneOfThemHasAllTheOpenPosts() throws Exception {
    assertThatAllComeWithPostsOf(1);
  }

  @Test
  void control_theClientsComeIfTheyShareTheOpenPosts() throws Exception {
    assertThatAllComeWithPostsOf(USERS);
  }

  private void assertThatAllComeWithPostsOf(int posters) throws Exception {
    clock.set(Instant.now().minusSeconds(20), 0); // It is too late to send any post again.
    save(posters);

    Crowd heir = crowd(0);
    Crew crew = heir.stage().crew();
    crew.start("displaced clients", () -> new Arrival(heir, hosting, 0).run(users, () -> false));
    RunClock.await(crew::isDone, PATIENCE);
    crew.stop();

    assertThat(heir.all().count()).as("the clients that have come after 15 s").isEqualTo(USERS);
    heir.stopRecording();
    heir.finish();
    heir.stage().ledger().flush();
    List<Entry> entries = new ArrayList<>();
    LedgerReader.read(ledgerOf(0), entries::add);
    assertThat(entries.stream().filter(Entry.Post.class::isInstance).count())
        .as("the open posts that their new node has entered")
        .isEqualTo(OPENED - CONCLUDED);
  }

  /** The oldest posts are given up before the kill. */
  private void save(int posters) throws IOException {
    Crowd killed = crowd(1);
    var departure = new Departure(killed.stage(), hosting, 0);
    List<Draft> drafts =
        IntStream.range(0, OPENED)
            .mapToObj(number -> new Draft(users[number % posters], 0, 0, number, number, 7))
            .toList();
    drafts.forEach(departure::opened);
    for (int user : users) {
      departure.enrol(new Recorder(killed, user, 0));
    }
    for (Draft draft : drafts.subList(0, CONCLUDED)) {
      var seat = new Seat(1, 0, false);
      departure.concluded(
          draft,
          new Entry.Post(
              0, draft.user(), seat, draft.due(), 900_000, Answer.OVERLOADED, Setback.NONE, 0, 0));
    }
  }

  private Crowd crowd(int index) throws IOException {
    var ledger = new LedgerWriter(ledgerOf(index), 1 << 20);
    var witness = new Witness(world, index, false, clock::micros, ledger);
    var access = new Access.InProcess(node, chat, folder);
    var stage = new Stage(world, index, access, clock, ledger, witness, new Crew());
    return new Crowd(stage, new SlowReceivers(stage, new Popularity(world)));
  }

  private Path ledgerOf(int index) {
    return folder.resolve("ledger" + index);
  }
}
