package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.LogStatus;
import dev.troupe.log.runtime.Records;
import dev.troupe.log.runtime.Tip;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D1581. A starved home is passed over. Another home dies, and later the zone of the third and of
 * the first spare. No post may be lost, however slow the repairs are.
 */
class PassedOverStoriesTest extends RecordsStories {
  private static final int SHARDS = 64;
  private static final int WATCHED = 0;

  /** For each message. Few shards take turns here, so starved nodes must be all the slower. */
  private static final Duration STARVED = ofMillis(250);

  private record Room(HeldLog log, List<Long> posts) {}

  private final Map<String, Room> rooms = new LinkedHashMap<>();
  private final View first = startNine();
  private final List<Machine> doomedZone = zoneOf(seatsOf(WATCHED).get(Group.HOMES));
  private final Machine passedOver = homesOutsideThatZone().getFirst();
  private final Machine firstToDie = homesOutsideThatZone().getLast();
  private final Machine holder = bystanderIn(zoneOf(firstToDie));
  private List<HeldLog> busyRooms = List.of();
  private int seconds;

  @Test
  void aHomeFetchesWhatItHasMissedWhileItsSparesWaitForOtherStarvedNodes() {
    openRooms(600);
    starveTwoOthers();
    passOver();
    postToAll();

    loseAHomeAndThenAZone(ofSeconds(90));

    assertThatAllPostsAreRead();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void postsOutliveBothWhileThatHomeIsFarBehindEverywhere(int millisARow) {
    IntPredicate losesNoSeat = it -> isHome(passedOver, it) && !seatsOf(it).contains(firstToDie);
    List<HeldLog> others = openAll(holder, idsIn(losesNoSeat, 4_000));
    openRooms(400);
    fallBehind();
    LogDisk.slowRows(passedOver, ofMillis(millisARow), link);
    leaveGaps(others);
    simulation.runFor(ofSeconds(1));
    link.feed(passedOver);

    loseAHomeAndThenAZone(ofSeconds(30));

    LogDisk.slowRows(passedOver, Duration.ZERO, link);
    assertThatAllPostsAreRead();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void soDoPostsThatNoOtherFollows(int secondsBetween) {
    openRooms(50);
    fallBehind();
    rooms.values().forEach(this::post);
    simulation.runFor(ofMillis(100));
    firstToDie.retire();
    link.feed(passedOver);

    loseAHomeAndThenAZone(ofSeconds(secondsBetween));

    assertThatAllPostsAreRead();
  }

  @Test
  void andThoseOfAHomeThatStaysStarvedUntilBothDieAtOnce() {
    openRooms(5);
    fallBehind();
    leaveGaps(List.of());

    loseAHomeAndThenAZone(Duration.ZERO);

    assertThatAllPostsAreRead();
  }

  /** D1430. */
  @Test
  void aHomeThatHasCaughtUpHasNoGapToFetch() {
    openRooms(600);
    List<LogQuestion> asked = new ArrayList<>();
    link.watch(
        message -> {
          if (message instanceof LogMessage.Asked it) {
            asked.add(it.question());
          }
        });

    passedOver.hangDisk(ofSeconds(8));
    for (int post = 0; post < 10; post++) {
      rooms.values().forEach(this::post);
      simulation.runFor(ofMillis(500));
    }
    assertThat(statusOf(holder).seatsMerging()).as("D1700: it is not behind itself").isZero();
    simulation.runFor(ofSeconds(10));

    assertThat(asked).noneMatch(LogQuestion.Fetch.class::isInstance).hasSizeLessThan(200);
    assertThat(simulation.machines()).allMatch(it -> statusOf(it).seatsMerging() == 0);
    seatsOf(WATCHED).stream().filter(it -> it != passedOver).forEach(Machine::retire);
    simulation.runFor(ofSeconds(5));
    assertThatAllPostsAreRead();
  }

  /** With two seats failed, the copies are narrow. Then only repairs can save them. */
  @Test
  void aSpareOffersNarrowCommitsThatNoOtherFollowsOnceAHomeIsAway() {
    openRooms(50);
    postWhileTwoSeatsDecline(List.of());

    loseAHomeAndThenAZone(ofSeconds(30));

    assertThatAllPostsAreRead();
  }

  /** D1430. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aHomeThatIsFarBehindEverywhereBeginsWithTheShardThatHasLostASeat(int millisARow) {
    IntPredicate losesNoSeat = it -> isHome(passedOver, it) && !seatsOf(it).contains(firstToDie);
    List<HeldLog> others = openAll(holder, idsIn(losesNoSeat, 4_000));
    openRooms(100);
    postWhileTwoSeatsDecline(others);
    LogDisk.slowRows(passedOver, ofMillis(millisARow), link);

    loseAHomeAndThenAZone(ofSeconds(30));

    LogDisk.slowRows(passedOver, Duration.ZERO, link);
    assertThatAllPostsAreRead();
  }

  /** Disks that are away may come back, so only an operator can say that the posts are lost. */
  @Test
  void postsThatNoNodeInReachHasAreToldOfAtOnceAndLostOnceThoseAreDeclaredDown() {
    openRooms(5);
    postWhileTwoSeatsDecline(List.of());
    List<Machine> gone = new ArrayList<>(seatsOf(WATCHED));
    gone.removeAll(List.of(passedOver, gone.getLast()));
    link.limit(1);
    postToAll();

    gone.forEach(Machine::retire);
    link.limit(0);
    simulation.runUntil(ofSeconds(15), () -> statusOf(passedOver).shardsOutOfReach() == 1);
    assertThat(statusOf(passedOver).awaited())
        .containsExactlyInAnyOrderElementsOf(gone.stream().map(Machine::name).toList());

    gone.forEach(it -> cluster.declareDown(it, holder));
    simulation.runUntil(
        ofMinutes(1), () -> holder.node().view().orElseThrow().logs().lostIn(WATCHED) > 0);
    simulation.runUntil(ofMinutes(1), () -> statusOf(passedOver).shardsOutOfReach() == 0);
  }

  @Test
  void aHomeThatIsItselfCutOffTellsOfNoLoss() {
    openRooms(5);
    postWhileTwoSeatsDecline(List.of());
    link.limit(1);
    postToAll();

    simulation.network().isolate(passedOver);
    link.limit(0);

    for (int second = 0; second < 15; second++) {
      simulation.runFor(ofSeconds(1));
      assertThat(statusOf(passedOver).shardsOutOfReach()).isZero();
    }
  }

  private void postWhileTwoSeatsDecline(List<HeldLog> others) {
    List<Machine> two = List.of(passedOver, seatsOf(WATCHED).getLast());
    two.forEach(it -> LogDisk.of(it).become(Condition.FULL));
    rooms.values().forEach(this::post);
    simulation.runFor(ofSeconds(2));
    leaveGaps(others);
    simulation.runFor(ofSeconds(1));
    assertThatAllAreAcknowledged();
    two.forEach(it -> LogDisk.of(it).become(Condition.SOUND));
  }

  private static LogStatus statusOf(Machine machine) {
    return machine.node().part(LogService.class).status();
  }

  private View startNine() {
    cluster = new SimulatedCluster(simulation, SHARDS, ofMinutes(1), this::declare);
    start(9);
    return cluster.machine(0).node().view().orElseThrow();
  }

  private void openRooms(int count) {
    List<String> ids = idsIn(it -> it == WATCHED, count);
    List<HeldLog> logs = openAll(holder, ids);
    for (int room = 0; room < count; room++) {
      rooms.put(ids.get(room), new Room(logs.get(room), new ArrayList<>()));
    }
    postToAll();
  }

  /** The hedges around them take all places for repairs, on the home and on each possible heir. */
  private void starveTwoOthers() {
    List<Machine> starved = List.of(bystanderIn(doomedZone), bystanderIn(zoneOf(passedOver)));
    List<String> busy = new ArrayList<>();
    for (Machine spare : List.of(passedOver, holder)) {
      IntPredicate hedgesToIt =
          it ->
              seatsOf(it).get(Group.HOMES).equals(spare)
                  && !isHome(firstToDie, it)
                  && starved.stream().anyMatch(home -> isHome(home, it));
      busy.addAll(idsIn(hedgesToIt, 1_200));
    }
    busyRooms = openAll(holder, busy);
    starved.forEach(it -> link.starve(it, STARVED));
    runBusily(ofSeconds(20));
  }

  private void fallBehind() {
    link.starve(passedOver, ofSeconds(3));
    post(rooms.values().iterator().next());
    simulation.runFor(ofSeconds(1));
  }

  private void passOver() {
    fallBehind();
    leaveGaps(List.of());
    link.feed(passedOver);
    runBusily(ofSeconds(4));
  }

  /** A spare's offer brings the newest block, so these posts follow each other faster. */
  private void leaveGaps(List<HeldLog> others) {
    for (int post = 0; post < 3; post++) {
      others.forEach(this::append);
      rooms.values().forEach(this::post);
      simulation.runFor(ofMillis(100));
    }
  }

  private void postToAll() {
    rooms.values().forEach(this::post);
    simulation.runFor(ofMillis(500));
    assertThatAllAreAcknowledged();
  }

  private void post(Room room) {
    append(room.log());
    room.posts().add(lastNumber);
  }

  private void append(HeldLog log) {
    byte[] payload = ByteBuffer.allocate(recordBytes).putLong(++lastNumber).array();
    log.append(lastNumber, payload, 0, payload.length);
    log.release();
  }

  /** Each busy room gets a post every half minute. */
  private void runBusily(Duration time) {
    for (long end = seconds + time.toSeconds(); seconds < end; seconds++) {
      for (int room = seconds % 30; room < busyRooms.size(); room += 30) {
        append(busyRooms.get(room));
      }
      simulation.runFor(ofSeconds(1));
    }
  }

  private void loseAHomeAndThenAZone(Duration between) {
    if (!firstToDie.isRetired()) {
      firstToDie.retire();
    }
    runBusily(between);
    doomedZone.forEach(Machine::retire);
    simulation.machines().forEach(link::feed);
    simulation.runFor(ofSeconds(15));
  }

  private void assertThatAllAreAcknowledged() {
    assertThat(rooms.values()).allMatch(it -> it.log().tip().last() == START + it.posts().size());
  }

  private void assertThatAllPostsAreRead() {
    assertThatAllAreAcknowledged();
    rooms.forEach(
        (id, room) -> assertThat(readAll(id, room.log().tip())).as(id).isEqualTo(room.posts()));
  }

  private List<Long> readAll(String id, Tip tip) {
    List<Long> numbers = new ArrayList<>();
    for (long after = START; after < tip.last(); ) {
      Records page = cluster.await(kind(holder).read(id, tip, after, tip.last(), 50_000));
      page.all().forEach(it -> numbers.add(it.payload().asBuffer().getLong()));
      after = page.last();
    }
    return numbers;
  }

  private List<String> idsIn(IntPredicate isWanted, int count) {
    List<Integer> shards = IntStream.range(0, SHARDS).filter(isWanted).boxed().toList();
    assertThat(shards).isNotEmpty();
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(number -> "r" + number)
        .filter(id -> shards.contains(first.shardOf("room/" + id)))
        .limit(count)
        .toList();
  }

  private List<Machine> seatsOf(int shard) {
    return first.group(shard).seats().stream().map(simulation::machine).toList();
  }

  private List<Machine> homesOutsideThatZone() {
    return seatsOf(WATCHED).subList(0, Group.HOMES).stream()
        .filter(it -> !doomedZone.contains(it))
        .toList();
  }

  private List<Machine> zoneOf(Machine machine) {
    return simulation.machines().stream().filter(it -> it.zone().equals(machine.zone())).toList();
  }

  private Machine bystanderIn(List<Machine> zone) {
    return zone.stream().filter(it -> !seatsOf(WATCHED).contains(it)).findFirst().orElseThrow();
  }

  private boolean isHome(Machine machine, int shard) {
    return first.group(shard).homes().contains(machine.name());
  }
}
