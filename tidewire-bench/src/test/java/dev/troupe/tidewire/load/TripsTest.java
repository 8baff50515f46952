package dev.troupe.tidewire.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry;
import dev.troupe.tidewire.ledger.LedgerReader;
import dev.troupe.tidewire.ledger.LedgerWriter;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.Popularity;
import dev.troupe.tidewire.workload.WorkloadFile;
import dev.troupe.tidewire.workload.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three crowds share one chat. The user begins on node 0, which sends its only client away. */
class TripsTest {
  private static final int USER = 0;
  private static final int ROOM = 0;
  private static final String WORKLOAD =
      """
      {"seed": 1, "nodes": 3, "users_per_node": 1, "rooms_per_node": 1, "sessions_per_user": [1, 1],
       "duration_s": 2000, "events": [{"at_s": 1000, "kind": "kill", "nodes": [%d]}]}
      """;

  /** From second 20 on, node 1 is the only one to go to. */
  private static final String WITH_A_RESTART =
      """
      {"seed": 1, "nodes": 3, "users_per_node": 1, "rooms_per_node": 1, "sessions_per_user": [1, 1],
       "duration_s": 2000, "events": [{"at_s": 10, "kind": "kill", "nodes": [1], "restart_after_s": 1},
       {"at_s": 20, "kind": "kill", "nodes": [2]}]}
      """;

  private final RunClock clock = new RunClock();
  private final Node node =
      Node.builder()
          .unsafeSingleCopy()
          .messages(Chat.MESSAGES.toArray(Class<?>[]::new))
          .start()
          .awaitReady(Duration.ofSeconds(30));
  private final Chat chat = new Chat(node, new RestartLimit(3, Duration.ofSeconds(1)));
  private final Crew crew = new Crew();
  private final List<Crowd> crowds = new ArrayList<>();
  private final Path folder;

  /** The room's offset before its first post. */
  private long base;

  TripsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @BeforeEach
  void enroll() throws InterruptedException {
    clock.set(Instant.now(), 0);
    await(chat::takesClients);
    chat.enroll(Ids.user(USER), Ids.room(ROOM)).join();
  }

  @AfterEach
  void stop() throws InterruptedException {
    crowds.forEach(Crowd::stopRecording);
    crew.stop();
    await(crew::isDone);
    node.close();
  }

  @Test
  void aClientThatIsSentAwayGoesOnElsewhereWithItsPositionAndItsPosts() throws Exception {
    Crowd home = begin(0);
    Recorder client = requireNonNull(home.client(USER, 0));
    home.posts().post(client, ROOM, clock.micros(), "first", 1);
    await(() -> offsetOf(client) == 1);

    client.onStranded();
    Crowd host = awaitHost();
    requireNonNull(home.wayTo(USER, 0)).say(USER, 0, ROOM, 2);

    await(() -> offsetOf(requireNonNull(host.client(USER, 0))) == 2 && host.posts().isEmpty());
    assertThat(home.isEmpty()).isTrue();
    assertThat(host.stage().witness().breaks().totals().examples()).isEmpty();
    assertThat(entries(home))
        .anyMatch(
            it -> it instanceof Entry.Stretch s && s.isLive() && s.ended() == Cause.SENT_AWAY);
    assertThat(entries(host))
        .anyMatch(it -> it instanceof Entry.Post post && post.offset() == base + 2)
        .anyMatch(
            it ->
                it instanceof Entry.Stretch s
                    && s.began() == Cause.SIGNING_IN
                    && s.after() == base + 1);
  }

  @Test
  void aPostThatIsOpenFollowsItsClient() throws Exception {
    Crowd home = begin(0);
    requireNonNull(home.client(USER, 0)).onStranded();
    Recorder waiting = home.latest(USER, 0);
    home.posts().post(requireNonNull(waiting), ROOM, clock.micros(), "", 3);

    Crowd host = awaitHost();

    await(() -> offsetOf(requireNonNull(host.client(USER, 0))) == 1 && host.posts().isEmpty());
    assertThat(entries(host)).filteredOn(Entry.Post.class::isInstance).hasSize(1);
    assertThat(entries(home)).noneMatch(Entry.Post.class::isInstance);
  }

  @Test
  void theDeathOfTheNodeThatAClientHasLeftDoesNotBringItBackASecondTime() throws Exception {
    Crowd home = begin(0);
    requireNonNull(home.client(USER, 0)).onStranded();
    Crowd host = awaitHost();
    Recorder there = host.client(USER, 0);
    var hosting = new Hosting(home.stage().world());
    Crowd heir = crowds.get(hosting.host(USER, 1));
    await(() -> !heir.whereabouts().isEmpty());

    clock.set(Instant.now().minusSeconds(1010), 0);
    new Arrival(heir, hosting, 0).run(new int[] {USER}, () -> false);

    assertThat(crowds.stream().flatMap(Crowd::all)).containsExactly(there);
  }

  @Test
  void aClientWhoseNewNodeDiesReturnsToThePlannedOne() throws Exception {
    int next = new Whereabouts(crowd(world(0), 0).stage()).next(USER, 0, 0).orElseThrow().node();
    Crowd home = begin(next);
    requireNonNull(home.client(USER, 0)).onStranded();
    assertThat(awaitHost().stage().index()).isEqualTo(next);

    clock.set(Instant.now().minusSeconds(1010), 0);
    new Arrival(home, new Hosting(home.stage().world()), 0).run(new int[0], () -> false);

    assertThat(home.client(USER, 0)).isNotNull();
  }

  /** L3121. */
  @Test
  void aRestartedNodeTakesInAClientThatWasSentBeforeItWasReady() throws Exception {
    var file = WorkloadFile.of(WITH_A_RESTART);
    var world = new World(file.workload());
    clock.set(Instant.now().minusSeconds(30), 0);
    Crowd home = crowd(world, 0);
    Crowd restarted = crowd(world, 1);
    crowds.addAll(List.of(home, restarted));
    ClientLog toIt = log(home, 2, 1);
    home.travelBy(new Trips(home, new Hosting(world), _ -> toIt, 0));
    home.admit(new int[] {USER});
    await(() -> isLiveIn(home));
    requireNonNull(home.client(USER, 0)).onStranded();
    await(home::isEmpty);

    var plan =
        new NodePlan(
            file, 1, List.of("a:1", "b:1", "c:1"), null, folder, folder, folder, true, false, null);
    var moves = new Moves(restarted, clock.seconds(), plan);
    moves.start();

    try {
      await(() -> isLiveIn(restarted));
    } finally {
      moves.background().stop();
    }
  }

  /** Returns the user's first crowd once the client is live there. */
  private Crowd begin(int doomed) throws IOException, InterruptedException {
    World world = world(doomed);
    for (int index = 0; index < 3; index++) {
      Crowd crowd = crowd(world, index);
      int end = index == doomed ? 0 : 1;
      Map<Integer, ClientLog> logs = new ConcurrentHashMap<>();
      var trips =
          new Trips(
              crowd,
              new Hosting(world),
              to -> logs.computeIfAbsent(to, _ -> log(crowd, end, to)),
              0);
      crowd.travelBy(trips);
      crew.start("trips", trips::receive);
      crew.start("retries", crowd.posts()::sweep);
      crowds.add(crowd);
    }
    Crowd home = crowds.getFirst();
    home.admit(new int[] {USER});
    await(() -> isLiveIn(home));
    base = offsetOf(requireNonNull(home.client(USER, 0)));
    return home;
  }

  private Crowd awaitHost() throws InterruptedException {
    List<Crowd> others = crowds.subList(1, 3);
    await(() -> others.stream().anyMatch(TripsTest::isLiveIn));
    return others.stream().filter(TripsTest::isLiveIn).findAny().orElseThrow();
  }

  private static boolean isLiveIn(Crowd crowd) {
    return crowd.client(USER, 0) instanceof Recorder it && it.hasSignedIn() && crowd.isSettled();
  }

  private long offsetOf(Recorder client) {
    var position = client.positionIn(ROOM);
    return position == null ? 0 : position.offset() - base;
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    assertThat(RunClock.await(condition, Duration.ofSeconds(30))).isTrue();
  }

  private static ClientLog log(Crowd from, int end, int to) {
    try {
      return new ClientLog(Route.ofTrips(end, from.stage().index(), to).file(from.stage()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static World world(int doomed) {
    return new World(WorkloadFile.of(WORKLOAD.formatted(doomed)).workload());
  }

  private List<Entry> entries(Crowd crowd) {
    crowd.stage().ledger().flush();
    List<Entry> entries = new ArrayList<>();
    LedgerReader.read(folder.resolve("ledger" + crowd.stage().index()), entries::add);
    return entries;
  }

  private Crowd crowd(World world, int index) throws IOException {
    Path file = folder.resolve("ledger" + index);
    Files.deleteIfExists(file);
    var ledger = new LedgerWriter(file, 1 << 20);
    var witness = new Witness(world, index, false, clock::micros, ledger);
    var access = new Access.InProcess(node, chat, folder);
    var stage = new Stage(world, index, access, clock, ledger, witness, new Crew());
    return new Crowd(stage, new SlowReceivers(stage, new Popularity(world)));
  }
}
