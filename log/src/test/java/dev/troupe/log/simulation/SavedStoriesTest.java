package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.runtime.LogStatus;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.Storage;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Saved state on simulated nodes, under chosen faults. */
class SavedStoriesTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  /** A save aside of this sum changes the reminders too, and so pauses its process. */
  private static final int REMINDS_AT = 1000;

  /** A sum of 0 only reads. One below 0 is saved aside. */
  record Add(long sum, Pid<Long> reply) {}

  record Total(long sum, Bytes ballast) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private int ballastBytes;

  @Test
  void aMoveOnSlowDisksLosesNoMessageAndNoSave() {
    start(5);
    add(0, "ada", 1);
    simulation.machines().forEach(machine -> machine.slowDisk(ofMinutes(2)));
    List<Outcome<Long>> outcomes = new ArrayList<>();

    Behavior<Integer> sender =
        (self, _) ->
            self.<Add, Long>ask(counter(0, "ada"), it -> new Add(1, it), TIMEOUT, outcomes::add);
    Pid<Integer> pid = cluster.node(0).processes().spawn(sender);
    for (int step = 0; step < 30; step++) {
      pid.send(step);
      if (step % 6 == 0) {
        var _ = counter(0, "ada").moveTo("n" + step / 6);
      }
      simulation.runFor(ofMillis(1500));
    }
    simulation.runFor(TIMEOUT);

    assertThat(outcomes)
        .isEqualTo(LongStream.rangeClosed(2, 31).mapToObj(Outcome.Replied::new).toList());
  }

  @Test
  void savesAsideHoldNoMessageUpAndAreConfirmedOnceTheyLast() {
    start(5);
    add(0, "ada", 10);
    List<Outcome<Long>> outcomes = new ArrayList<>();
    Behavior<Long> sender =
        (self, sum) ->
            self.<Add, Long>ask(counter(0, "ada"), it -> new Add(sum, it), TIMEOUT, outcomes::add);
    simulation.machines().forEach(machine -> machine.slowDisk(ofMinutes(2)));

    Pid<Long> pid = cluster.node(0).processes().spawn(sender);
    List.of(-1L, -2L, -3L, 0L, 100L, -4L).forEach(pid::send);
    simulation.runFor(TIMEOUT);

    assertThat(outcomes)
        .startsWith(new Outcome.Replied<>(4L))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.of(4, 9, 7, 4, 104, 100).mapToObj(Outcome.Replied::new).toList());
    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    cluster.awaitReady();
    assertThat(add(0, "ada", 0)).isEqualTo(new Outcome.Replied<>(100L));
  }

  /** D2663. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesMadeWhileAZoneWasCutOffAreOnAllHomesOnceAllIsWell(boolean doesAHolderCrash) {
    start(5);
    List<String> ids = IntStream.range(0, 30).mapToObj(it -> "c" + it).toList();
    ids.forEach(id -> add(0, id, 1));
    List<Machine> zone = List.of(cluster.machine(1), cluster.machine(4));
    var cut =
        simulation
            .network()
            .cut(
                List.of(zone, List.of(cluster.machine(0), cluster.machine(2), cluster.machine(3))));
    simulation.runFor(ofSeconds(20));
    ids.forEach(id -> assertThat(add(0, id, 1)).isEqualTo(new Outcome.Replied<>(2L)));

    if (doesAHolderCrash) {
      List.of(0, 2, 3).forEach(node -> cluster.machine(node).crash());
      List.of(0, 2, 3).forEach(node -> cluster.machine(node).start());
    }
    cut.heal();
    simulation.runUntil(ofSeconds(20), () -> zone.stream().anyMatch(this::isBehind));
    cluster.awaitReady();
    simulation.runUntil(
        ofSeconds(30), () -> simulation.machines().stream().noneMatch(this::isBehind));

    assertOnAllHomes(ids);
  }

  private void assertOnAllHomes(List<String> ids) {
    for (String id : ids) {
      List<Bytes> states =
          seats(id).stream()
              .map(it -> LogDisk.of(it).entry("counter/" + id, view(0).groups().size()))
              .map(it -> it.head().state())
              .toList();
      assertThat(states.subList(0, Group.HOMES)).as(id).containsOnly(states.getFirst());
    }
  }

  /** D2663. Each of the two has merged before, and lacks what the other does. */
  @Test
  void soTheyAreIfThoseNodesHaveRestartedBefore() {
    start(5);
    List<String> ids = IntStream.range(0, 30).mapToObj(it -> "c" + it).toList();
    ids.forEach(id -> add(0, id, 1));
    Machine[] away = {cluster.machine(1), cluster.machine(2)};
    for (Machine machine : away) {
      machine.crash();
      machine.start();
      cluster.awaitReady();
      simulation.runFor(ofSeconds(5));
    }

    for (long value = 2; value <= 3; value++) {
      var cut = simulation.network().isolate(away);
      simulation.runFor(ofSeconds(20));
      var saved = new Outcome.Replied<>(value);
      ids.forEach(id -> assertThat(add(0, id, 1)).isEqualTo(saved));
      cut.heal();
      simulation.runUntil(ofSeconds(20), () -> Arrays.stream(away).anyMatch(this::isBehind));
      simulation.runUntil(
          ofSeconds(30), () -> simulation.machines().stream().noneMatch(this::isBehind));

      assertOnAllHomes(ids);
    }
  }

  private boolean isBehind(Machine machine) {
    return machine.node().part(LogService.class).status().seatsMerging() > 0;
  }

  /** D2563. */
  @ParameterizedTest
  @ValueSource(ints = {100, REMINDS_AT + 10})
  void theCallbacksOfSavesAsideKeepTheirOrder(int first) {
    start(5);
    add(0, "ada", first);
    List<Long> told = new ArrayList<>();
    Pid<Long> watcher = cluster.node(0).processes().spawn((_, sum) -> told.add(sum));

    IntStream.range(0, 10).forEach(_ -> counter(0, "ada").send(new Add(-1, watcher)));
    simulation.runFor(TIMEOUT);

    assertThat(told).hasSize(10).isSortedAccordingTo(Comparator.reverseOrder());
  }

  /** D2562. */
  @Test
  void whatAStopHookSavesAsideOutlastsAMove() {
    start(5);
    List<Kept<Add>> visitors =
        IntStream.range(0, 300)
            .mapToObj(id -> cluster.node(1).<Add>kept("visitor", "" + id))
            .toList();
    visitors.forEach(visitor -> cluster.await(visitor.start(Placement.on("n0"))));

    cluster.await(cluster.node(0).drain());

    assertThat(visitors)
        .extracting(visitor -> cluster.await(visitor.<Long>ask(it -> new Add(0, it), TIMEOUT)))
        .containsOnly(1L);
  }

  @Test
  void inAGroupOfThreeWithOneDeadAnEntityLoadsButNoSaveIsAcknowledged() {
    start(3);
    add(0, "ada", 5);
    cluster.await(counter(0, "ada").moveTo("n2"));
    cluster.machine(2).crash();
    simulation.runFor(ofSeconds(8));

    assertThat(add(0, "ada", 0)).isEqualTo(new Outcome.Replied<>(5L));
    assertThat(add(0, "ada", 1)).isEqualTo(new Outcome.Failed<>(Reason.NAME_LOST));
  }

  /** D600. Nothing shows that the two disks are old. */
  @Test
  void afterAPowerCutFourSeatsWaitForTheFifthWhichMayHaveTheOnlyCopy() {
    start(6);
    Machine late = nonVoter();
    String id = idWithHome(late);
    List<Machine> old = seats(id).subList(0, 3).stream().filter(it -> it != late).toList();
    int asker = seats(id).getLast().index();
    old.forEach(Machine::backUpDisk);
    add(asker, id, 7);

    simulation.machines().forEach(Machine::crash);
    old.forEach(Machine::restoreOldDisk);
    simulation.machines().stream().filter(machine -> machine != late).forEach(Machine::start);
    simulation.runFor(ofSeconds(40));
    assertThat(add(asker, id, 0)).isInstanceOf(Outcome.Failed.class);
    assertThat(status(old.getFirst()).awaited()).containsExactly(late.name());

    late.start();
    cluster.awaitReady();
    assertThat(add(asker, id, 0)).isEqualTo(new Outcome.Replied<>(7L));
  }

  @Test
  @KnownBug("D600")
  void afterAPowerCutANodeThatStaysDeadStopsNobody() {
    start(6);
    Machine dead = nonVoter();
    String id = idWithHome(dead);
    int asker = seats(id).getLast().index();
    add(asker, id, 7);

    simulation.machines().forEach(Machine::crash);
    simulation.machines().stream().filter(machine -> machine != dead).forEach(Machine::start);
    simulation.runFor(ofSeconds(120));

    assertThat(add(asker, id, 0)).isEqualTo(new Outcome.Replied<>(7L));
  }

  @Test
  void afterAPowerCutFourOfFiveServeOnAnOperatorsWordAlthoughTheLogsOfOneAreDamaged() {
    start(5);
    var flag = cluster.node(0).state().flag("on");
    cluster.await(flag.enable());
    add(0, "ada", 1);

    simulation.machines().forEach(Machine::crash);
    LogDisk.of(cluster.machine(0)).become(Condition.DAMAGED);
    simulation.machines().subList(0, 4).forEach(Machine::start);
    simulation.runFor(ofSeconds(2));
    var _ = cluster.machine(1).node().part(Membership.class).declareDown("n4");
    simulation.runFor(ofSeconds(28));

    assertThat(add(0, "ada", 1)).isEqualTo(new Outcome.Replied<>(2L));
    assertThat(cluster.await(cluster.node(0).state().flag("on").read())).isTrue();
  }

  @Test
  void aSeatWithADamagedPageInItsJournalFetchesItsLogsAgain() {
    start(3);
    add(0, "ada", 1);
    add(0, "ada", 1);
    Machine harmed = cluster.machine(1);
    harmed.kill();
    Segments segments = LogDisk.of(harmed).segments();
    segments.list().forEach(it -> segments.write(it, 0, ByteBuffer.allocate(64)));

    harmed.start();
    simulation.runFor(ofSeconds(20));

    assertThat(LogDisk.of(harmed).lastSetAside()).isEqualTo(Storage.SetAside.AS_DAMAGED);
    assertThat(LogDisk.of(harmed).entries()).hasSize(1);
    assertThat(add(0, "ada", 1)).isEqualTo(new Outcome.Replied<>(3L));
  }

  @Test
  void twoSeatsWithEmptyStoresWaitForTheThirdHomeIfItIsOnlyCutOff() {
    start(7);
    Machine third = nonVoter();
    String id = idWithHome(third);
    List<Machine> lost = seats(id).subList(0, 3).stream().filter(it -> it != third).toList();
    int asker = seats(id).getLast().index();
    saveOnlyOnTheHomes(asker, id);

    var cut = simulation.network().isolate(third);
    for (Machine machine : lost) {
      machine.kill();
      LogDisk.of(machine).setAside();
      machine.start();
    }
    simulation.runFor(ofSeconds(40));
    assertThat(add(asker, id, 0)).isInstanceOf(Outcome.Failed.class);
    assertThat(status(lost.getFirst()).awaited()).containsExactly(third.name());

    cut.heal();
    cluster.awaitReady();
    assertThat(add(asker, id, 0)).isEqualTo(new Outcome.Replied<>(7L));
  }

  /** D606. The operator would be told to give them up. */
  @Test
  void aSeatWhoseMergeFailsOnADiskDoesNotNameRunningNodesAsMissing() {
    start(3);
    add(0, "ada", 1);
    cluster.machine(2).kill();
    LogDisk.of(cluster.machine(2)).become(Condition.NOT_SYNCING);
    cluster.machine(1).hangDisk(ofSeconds(15));
    cluster.machine(2).start();
    simulation.runUntil(ofSeconds(30), () -> status(cluster.machine(2)).seatsMerging() > 0);

    for (int look = 0; look < 50; look++) {
      simulation.runFor(ofMillis(100));
      assertThat(status(cluster.machine(2)).awaited()).isEmpty();
    }
  }

  @Test
  void storesThatRotWhileTheirNodesRunVoteOnlyOnceTheyHaveMerged() {
    start(7);
    Machine third = nonVoter();
    String id = idWithHome(third);
    int asker = seats(id).getLast().index();
    saveOnlyOnTheHomes(asker, id);

    var cut = simulation.network().isolate(third);
    simulation.runFor(ofSeconds(5));
    seats(id).subList(0, 3).stream()
        .filter(home -> home != third)
        .forEach(
            home -> {
              LogDisk.of(home).become(Condition.DAMAGED);
              home.node().holdUp(Membership.NAME, ofSeconds(4)); // So its seats are renewed late.
            });
    assertThat(add(asker, id, 0)).isInstanceOf(Outcome.Failed.class);

    cut.heal();
    simulation.runFor(ofSeconds(15));
    assertThat(add(asker, id, 0)).isEqualTo(new Outcome.Replied<>(7L));
  }

  /** S221. No disk has the save any more, so all that can be done is to say so. */
  @Test
  void theLossOfThreeSeatsStopsTheirEntitiesUntilItIsAccepted() {
    start(5);
    saveOnlyOnTheHomes(0, "ada");
    List<Machine> homes = seats("ada").subList(0, 3);
    int shard = view(0).shardOf("counter/ada");

    homes.forEach(Machine::crash);
    homes.forEach(home -> LogDisk.of(home).become(Condition.DAMAGED));
    homes.forEach(Machine::start);
    simulation.runUntil(
        ofMinutes(1),
        () -> homes.stream().anyMatch(it -> it.node().part(LogService.class).whenReady().isDone()));
    assertThat(homes).anyMatch(it -> view(it.index()).logs().unaccepted().contains(shard));
    cluster.awaitReady();
    assertThat(add(0, "ada", 0)).isNotInstanceOf(Outcome.Replied.class);
    long recordedIn = view(0).roster(shard).lostIn();

    restartAll(() -> {});
    assertThat(view(0).logs().unaccepted()).contains(shard);
    assertThat(add(0, "ada", 0)).isNotInstanceOf(Outcome.Replied.class);
    cluster.machine(0).node().part(Membership.class).acceptLoss(view(0).number());
    simulation.runFor(ofSeconds(5));
    assertThat(view(0).logs().unaccepted()).isEmpty();
    assertThat(view(0).roster(shard).lostIn()).isEqualTo(recordedIn);
    assertThat(add(0, "ada", 1)).isEqualTo(new Outcome.Replied<>(1L));
  }

  @Test
  void aSeatRemembersItsLossThroughARestartUntilItHasMerged() {
    start(7);
    Machine third = nonVoter();
    String id = idWithHome(third);
    List<Machine> lost = seats(id).subList(0, 3).stream().filter(it -> it != third).toList();
    int asker = seats(id).getLast().index();
    saveOnlyOnTheHomes(asker, id);

    third.kill();
    for (Machine machine : lost) {
      machine.kill();
      machine.emptyDisk();
      machine.start();
    }
    simulation.runFor(ofSeconds(30));
    assertThat(view(asker).logs().lostIn()).isEmpty();
    lost.forEach(Machine::kill);
    lost.forEach(Machine::start);
    simulation.runFor(ofSeconds(30));
    var _ = cluster.machine(asker).node().part(Membership.class).declareDown(third.name());
    simulation.runFor(ofSeconds(30));

    assertThat(view(asker).logs().unaccepted()).contains(view(asker).shardOf("counter/" + id));
  }

  /** S223. */
  @Test
  void aSeatThatWasGivenUpAndComesBackKeepsTheOnlyCopyUntilTheLossIsAccepted() {
    start(9);
    Machine third = nonVoter();
    String id = idWithHome(third);
    List<Machine> homes = seats(id).subList(0, 3);
    Machine operator = seats(id).getLast();
    saveOnlyOnTheHomes(operator.index(), id);

    third.kill();
    for (Machine machine : homes.stream().filter(it -> it != third).toList()) {
      machine.kill();
      machine.emptyDisk();
      machine.start();
    }
    simulation.runFor(ofSeconds(15));
    var _ = operator.node().part(Membership.class).declareDown(third.name());
    simulation.runFor(ofSeconds(30));
    third.start();
    simulation.runFor(ofMinutes(11));

    assertThat(seats(id)).doesNotContain(third);
    assertThat(third.isRunning()).isTrue();
    assertThat(LogDisk.of(third).entry("counter/" + id, view(0).groups().size()).head().isEmpty())
        .isFalse();

    SavingNode.acceptAnyLoss(simulation);
    simulation.runFor(ofSeconds(5));
    assertThat(add(operator.index(), id, 0)).as("D2614").isEqualTo(new Outcome.Replied<>(7L));
  }

  @Test
  void control_twoLostStoresInEachOfTwoPowerCutsAreNoLoss() {
    start(5);
    add(0, "ada", 7);
    for (List<Integer> lost : List.of(List.of(0, 1), List.of(2, 3))) {
      restartAll(
          () -> lost.forEach(it -> LogDisk.of(cluster.machine(it)).become(Condition.DAMAGED)));
    }

    assertThat(add(0, "ada", 0)).isEqualTo(new Outcome.Replied<>(7L));
    assertThat(view(0).logs().lostIn()).isEmpty();
  }

  @Test
  void anEmptyStoreIsFilledAPageAtATime() {
    start(3);
    ballastBytes = 200_000;
    IntStream.range(0, 40).forEach(id -> add(0, "large " + id, 1));
    var before = LogDisk.of(cluster.machine(1)).entries();

    cluster.machine(1).kill();
    LogDisk.of(cluster.machine(1)).setAside();
    cluster.machine(1).start();
    cluster.awaitReady();
    simulation.runUntil(TIMEOUT, () -> status(cluster.machine(1)).seatsMerging() == 0);

    assertThat(LogDisk.of(cluster.machine(1)).entries()).hasSameSizeAs(before).hasSize(40);
  }

  @Test
  void statesFollowTheirSeatsAndFormerSeatsForgetThem() {
    start(3);
    IntStream.range(0, 40).forEach(id -> add(0, "" + id, 1));
    IntStream.range(0, 5).forEach(_ -> simulation.join());
    simulation.runFor(ofMinutes(16));

    int rows = simulation.machines().stream().mapToInt(it -> LogDisk.of(it).entries().size()).sum();
    assertThat(rows).isEqualTo(40 * Group.SEATS);
    cluster.machine(0).crash();
    cluster.machine(1).crash();
    simulation.runFor(ofSeconds(10));
    for (int id = 0; id < 40; id++) {
      assertThat(add(7, "" + id, 1)).isEqualTo(new Outcome.Replied<>(2L));
    }
  }

  private void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
  }

  private void restartAll(Runnable meanwhile) {
    simulation.runFor(ofSeconds(5));
    simulation.machines().forEach(Machine::crash);
    meanwhile.run();
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));
  }

  private View view(int node) {
    return cluster.machine(node).node().view().orElseThrow();
  }

  private void declare(WholeNode node) {
    node.cluster().register(Add.class);
    var saving = SavingNode.install(simulation, node);
    saving.keepSaved("counter", Total.class, new Total(0, Bytes.EMPTY), this::counter);
    saving.keepSaved("visitor", Total.class, new Total(0, Bytes.EMPTY), this::visitor);
  }

  /** It counts its own ends. */
  private Behavior<Add> visitor(Saved<Total> total) {
    return new Behavior<>() {
      @Override
      public void onMessage(Context<Add> self, Add add) {
        add.reply().send(total.get().sum());
      }

      @Override
      public void onStop(Context<Add> self, Reason reason) {
        total.saveAside(self, new Total(total.get().sum() + 1, Bytes.EMPTY), _ -> {});
      }
    };
  }

  private Behavior<Add> counter(Saved<Total> total) {
    return (self, add) -> {
      if (add.sum() == 0) {
        add.reply().send(total.get().sum());
      } else if (add.sum() < 0) {
        var next = new Total(total.get().sum() + add.sum(), Bytes.EMPTY);
        total.saveAside(self, next, saved -> add.reply().send(saved.sum()));
        if (next.sum() == REMINDS_AT) {
          var _ = total.cancelReminder("none");
        }
      } else {
        var next = new Total(total.get().sum() + add.sum(), Bytes.copyOf(new byte[ballastBytes]));
        self.onComplete(total.save(next), saved -> add.reply().send(saved.sum()));
      }
    };
  }

  private Kept<Add> counter(int node, String id) {
    return cluster.node(node).kept("counter", id);
  }

  private Outcome<Long> add(int node, String id, long sum) {
    var outcome = new CompletableFuture<Outcome<Long>>();
    Behavior<Long> asker =
        (self, _) ->
            self.<Add, Long>ask(
                counter(node, id), it -> new Add(sum, it), TIMEOUT, outcome::complete);
    cluster.node(node).processes().spawn(asker).send(sum);
    return cluster.await(outcome);
  }

  private void saveOnlyOnTheHomes(int asker, String id) {
    add(asker, id, 7);
    cluster.await(counter(asker, id).stop());
    seats(id)
        .subList(3, 5)
        .forEach(
            spare -> assertThat(LogDisk.of(spare).entries()).allMatch(it -> it.head().isEmpty()));
  }

  /** The cluster can do without it, also when it restarts. */
  private Machine nonVoter() {
    var voters = cluster.machine(0).node().part(Membership.class).status().voters();
    return simulation.machines().stream()
        .filter(machine -> !voters.contains(machine.node().id()))
        .findFirst()
        .orElseThrow();
  }

  private String idWithHome(Machine home) {
    return IntStream.range(0, 1000)
        .mapToObj(Integer::toString)
        .filter(id -> seats(id).subList(0, 3).contains(home))
        .findFirst()
        .orElseThrow();
  }

  private List<Machine> seats(String id) {
    View view = simulation.nodes().getFirst().view().orElseThrow();
    return view.group(view.shardOf("counter/" + id)).seats().stream()
        .map(simulation::machine)
        .toList();
  }

  private static LogStatus status(Machine machine) {
    return machine.node().part(LogService.class).status();
  }
}
