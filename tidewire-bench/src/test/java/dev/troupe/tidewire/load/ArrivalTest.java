package dev.troupe.tidewire.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Notice;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import dev.troupe.topics.Position;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 is killed, and its only client comes to node 0. When that is killed, it goes back. */
class ArrivalTest {
  private static final int USER = 1;
  private static final Position FIVE = new Position(7, 5);
  private static final String WORKLOAD =
      """
      {"seed": 1, "nodes": 2, "users_per_node": 1, "rooms_per_node": 1, "sessions_per_user": [1, 1],
       "duration_s": 100, "events": [{"at_s": 1, "kind": "kill", "nodes": [1], "restart_after_s": 5},
                                     {"at_s": 20, "kind": "kill", "nodes": [0]}]}
      """;

  private final World world = new World(WorkloadFile.of(WORKLOAD).workload());
  private final Hosting hosting = new Hosting(world);
  private final RunClock clock = new RunClock();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(Duration.ofSeconds(30));
  private final Chat chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)));
  private final Path folder;

  ArrivalTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @AfterEach
  void stop() {
    node.close();
  }

  /** Otherwise the audit would find that clients got more posts than were made. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOpenPostIsEnteredInDoubtWhetherOrNotItsClientsPositionsWereSavedInTime(boolean inTime)
      throws Exception {
    clock.set(Instant.now().minusSeconds(5), 0);
    Crowd killed = crowd(1);
    var client = new Recorder(killed, USER, 0);
    killed.add(client, List.of());
    var departure = new Departure(killed.stage(), hosting, 0);
    departure.opened(new Draft(USER, 0, 0, 900_000, 42, 7, null));
    if (inTime) {
      departure.enrol(client);
    }

    Crowd heir = crowd(0);
    new Arrival(heir, hosting, 0).run(new int[] {USER}, () -> false);
    heir.stopRecording();
    heir.finish();
    heir.stage().ledger().flush();

    List<Entry> entries = new ArrayList<>();
    LedgerReader.read(ledgerOf(0), entries::add);
    assertThat(entries)
        .filteredOn(Entry.Post.class::isInstance)
        .singleElement()
        .matches(it -> it instanceof Entry.Post post && post.setback().inDoubt());
  }

  @Test
  void anOpenPostTakesThePositionFromBeforeItsFirstAttemptAlong() throws Exception {
    clock.set(Instant.now().minusSeconds(5), 0);
    Stage killed = crowd(1).stage();
    var departure = new Departure(killed, hosting, 0);
    var posts =
        List.of(new Draft(USER, 0, 0, 1, 42, 7, FIVE), new Draft(USER, 0, 0, 2, 43, 7, null));
    posts.forEach(departure::opened);

    var saved = new SavedClients(new Route(0, 1, 0).file(killed), 0);
    saved.readOn();

    assertThat(saved.take(USER, 0).orElseThrow().posts.values()).containsExactlyElementsOf(posts);
  }

  /** L210. With its first node's position it would get posts again. */
  @Test
  void aClientWhoseSecondNodeSavedNothingSignsInAsANewOne() throws Exception {
    Crowd second = killTheFirstNodeAtOffsetFive();
    new Arrival(second, hosting, 0).run(new int[] {USER}, () -> false);
    assertThat(positionsIn(second)).containsExactly(FIVE);
    requireNonNull(second.client(USER, 0)).gap(0, new Position(8, 9), Cause.NEW_EPOCH);

    assertThat(positionsOnTheThirdNode()).isEmpty();
  }

  @Test
  void aClientThatNeverReachedItsSecondNodeKeepsTheFirstOnesPositions() throws Exception {
    Crowd second = killTheFirstNodeAtOffsetFive();
    second.prepare(new Departure(second.stage(), hosting, 1), 0);

    assertThat(positionsOnTheThirdNode()).containsExactly(FIVE);
  }

  /** L212. Without that position, its next membership could begin before a post that it has. */
  @Test
  void aClientBringsWhereItLeftARoomToItsNextConnectionAndNode() throws Exception {
    clock.set(Instant.now().minusSeconds(30), 0);
    Crowd first = crowd(1);
    var client = new Recorder(first, USER, 0);
    client.live(0, FIVE);
    var five = Map.of(Ids.room(0), FIVE);

    client.onNotice(new Notice.SignedIn(List.of(), null));
    assertThat(client.positions()).contains(five);
    client.onNotice(new Notice.Left(Ids.room(0), null));
    assertThat(client.positions()).contains(Map.of());
    Recorder reconnected = client.succeed();
    assertThat(reconnected.left()).contains(five);

    first.add(reconnected, List.of());
    first.prepare(new Departure(first.stage(), hosting, 0), 0);
    Crowd second = crowd(0);
    second.stopRecording();
    new Arrival(second, hosting, 0).run(new int[] {USER}, () -> false);
    assertThat(requireNonNull(second.client(USER, 0)).left()).contains(five);
  }

  /** Returns the crowd of the second node, whose clients ignore their sessions. */
  private Crowd killTheFirstNodeAtOffsetFive() throws IOException, InterruptedException {
    clock.set(Instant.now().minusSeconds(30), 0);
    Crowd first = crowd(1);
    var client = new Recorder(first, USER, 0);
    first.add(client, List.of());
    client.live(0, FIVE);
    first.prepare(new Departure(first.stage(), hosting, 0), 0);
    Crowd second = crowd(0);
    second.stopRecording();
    return second;
  }

  private List<Position> positionsOnTheThirdNode() throws Exception {
    Crowd third = crowd(1);
    third.stopRecording();
    new Arrival(third, hosting, 1).run(new int[] {USER}, () -> false);
    return positionsIn(third);
  }

  private static List<Position> positionsIn(Crowd crowd) {
    List<Position> positions = new ArrayList<>();
    requireNonNull(crowd.client(USER, 0)).forEachPosition((_, it) -> positions.add(it));
    return positions;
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
