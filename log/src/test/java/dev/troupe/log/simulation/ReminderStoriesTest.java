package dev.troupe.log.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reminders on simulated nodes. An entity is passivated after ten idle seconds. */
class ReminderStoriesTest {
  private static final String KIND = "sleeper";

  /** Only some versions register it. */
  record Novelty(String text) {}

  private interface Deed extends BiConsumer<Context<Object>, Saved<Long>> {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private final List<Deed> deeds = new ArrayList<>();
  private final List<Object> delivered = new ArrayList<>();
  private Deed onReminder = (_, _) -> {};
  private Predicate<Machine> hosts = _ -> true;
  private boolean knowsNovelty = true;
  private int starts;
  private Duration clockError = Duration.ZERO;

  @Test
  void itComesOnceAndOnTimeAlthoughItsProcessHasMoved() {
    start(3);
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(5), "tea"));
    cluster.await(entity("ada").moveTo("n1"));
    cluster.await(entity("ada").moveTo("n2"));

    simulation.runFor(ofSeconds(4));
    assertThat(delivered).isEmpty();
    simulation.runFor(ofSeconds(1));
    assertThat(delivered).containsExactly("tea");
    assertThatNothingMoreHappens();
  }

  @Test
  void itStartsAProcessThatWasStoppedAndLeavesItsStateAlone() {
    start(3);
    run("ada", (_, saved) -> saved.save(7L));
    run("ada", (self, saved) -> saved.remindAt(self, "tea", now().plusSeconds(20), "tea"));
    cluster.await(entity("ada").stop());

    simulation.runFor(ofSeconds(19));
    assertThat(starts).isOne();
    simulation.runFor(ofSeconds(2));
    assertThat(delivered).containsExactly("tea");
    cluster.await(entity("ada").stop());
    run("ada", (_, saved) -> delivered.add(saved.get()));
    assertThat(delivered).containsExactly("tea", 7L);
  }

  @Test
  void aCrowdThatFellDueDuringAPowerCutComesAfterIt() {
    start(3);
    deeds.add((self, saved) -> saved.remind(self, "tea", ofSeconds(30), saved.id()));
    cluster
        .machine(0)
        .node()
        .execute(() -> IntStream.range(0, 600).forEach(id -> entity("" + id).send(0)));
    simulation.runFor(ofSeconds(25));

    simulation.machines().forEach(Machine::crash);
    simulation.runFor(ofMinutes(1));
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(20));

    assertThat(delivered).hasSize(600).doesNotHaveDuplicates();
  }

  @Test
  void itComesAlthoughTwoHomesAreDeadAndNoLivingHomeKnowsItsKind() {
    hosts = machine -> machine.index() == 0;
    start(5);
    String id = idWithoutHomeOnTheFirstNode();
    run(id, (self, saved) -> saved.remind(self, "tea", ofSeconds(30), "tea"));
    simulation.runFor(ofSeconds(20));

    homes(id).subList(0, 2).forEach(Machine::crash);
    simulation.runFor(ofSeconds(19));

    assertThat(delivered).containsExactly("tea");
  }

  @Test
  void aSeatThatHasMissedItsEndStartsNoProcessForIt() {
    hosts = machine -> machine.index() == 0;
    start(5);
    String id = idWithoutHomeOnTheFirstNode();
    var cut = simulation.network().isolate(homes(id).getLast());
    simulation.runFor(ofSeconds(5));
    run(id, (self, saved) -> saved.remind(self, "tea", ofSeconds(40), "tea"));
    cut.heal();
    simulation.runFor(ofSeconds(5));
    run(id, (_, saved) -> saved.cancelReminder("tea"));
    assertThat(simulation.machines()).anyMatch(it -> !LogDisk.of(it).reminders().isEmpty());

    assertThatNothingMoreHappens();
  }

  @Test
  void aPeriodicOneKeepsItsBeatSkipsWhatItHasMissedAndCanCancelItself() {
    start(3);
    var due = new ArrayList<Instant>();
    onReminder =
        (_, saved) -> {
          due.addAll(saved.reminders().values());
          if (due.size() == 3) {
            saved.cancelReminder("tea");
          }
        };
    run("ada", (self, saved) -> saved.remindEvery(self, "tea", ofSeconds(30), "tea"));
    simulation.runFor(ofSeconds(35));

    simulation.machines().forEach(Machine::crash);
    simulation.runFor(ofSeconds(90));
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));

    Instant first = due.getFirst();
    assertThat(due).containsExactly(first, first.plusSeconds(30), first.plusSeconds(120));
    assertThatNothingMoreHappens();
  }

  @Test
  void aNameReplacesItsReminderAlsoInThatOnesHandler() {
    start(3);
    onReminder =
        (self, saved) -> {
          if (delivered.size() < 3) {
            saved.remind(self, "tea", Duration.ZERO, "green");
          }
        };
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(1), "black"));
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(2), "green"));
    simulation.runFor(ofSeconds(3));

    assertThat(delivered).containsExactly("green", "green", "green");
  }

  @Test
  void oneWhoseHandlerAlwaysThrowsComesAgainAndLeavesItsProcessUsable() {
    start(3);
    onReminder =
        (_, saved) -> {
          saved.save(1L);
          throw new IllegalStateException("on purpose");
        };
    run("ada", (self, saved) -> saved.remind(self, "tea", Duration.ZERO, "tea"));
    simulation.runFor(ofSeconds(22));
    assertThat(delivered).hasSize(5);

    run("ada", (_, saved) -> saved.cancelReminder("tea").thenAccept(delivered::add));
    assertThat(delivered).last().isEqualTo(0L);
    assertThatNothingMoreHappens();
  }

  @Test
  void oneThatIsPostponedStaysUntilItIsHandled() {
    start(3);
    onReminder =
        (self, saved) -> {
          saved.save(1L);
          self.postpone();
        };
    run("ada", (self, saved) -> saved.remind(self, "tea", Duration.ZERO, "tea"));
    run("ada", (self, _) -> self.stop(new Reason.Failed("on purpose")));
    simulation.runFor(ofSeconds(6));
    assertThat(delivered).hasSize(2);

    onReminder = (_, _) -> {};
    run("ada", (self, saved) -> self.become(sleeper(saved)));
    assertThat(delivered).hasSize(3);
    assertThatNothingMoreHappens();
  }

  @Test
  void aBlockingReceiveTakesIt() {
    start(3);
    run(
        "ada",
        (self, saved) -> {
          saved.remind(self, "tea", ofSeconds(1), "tea");
          self.receive(_ -> true, ofMinutes(1)).ifPresent(delivered::add);
        });
    simulation.runFor(ofSeconds(2));

    assertThat(delivered).containsExactly("tea");
    assertThatNothingMoreHappens();
  }

  /** S669. */
  @Test
  void itGoesWithAJoinedSaveAlthoughItsHandlerHasReceivedAnother() {
    start(3);
    onReminder =
        (self, saved) -> {
          self.receive(ofSeconds(2)).ifPresent(delivered::add);
          saved.save(saved.get() + 1).join();
          throw new IllegalStateException("on purpose");
        };
    run(
        "ada",
        (self, saved) -> {
          saved.remind(self, "tea", ofMillis(500), "tea");
          saved.remind(self, "cake", ofSeconds(1), "cake");
        });

    simulation.runFor(ofSeconds(15));

    assertThat(delivered).containsExactly("tea", "cake");
  }

  /** S670. */
  @Test
  void itIsNotEarlyByAFractionOfAMillisecond() {
    start(3);
    var due = new ArrayList<Instant>();
    var came = new ArrayList<Instant>();
    onReminder = (_, _) -> came.add(now());
    Duration delay = ofMillis(200).plusNanos(999_000);
    for (int i = 0; i < 20; i++) {
      run(
          "ada",
          (self, saved) -> {
            due.add(now().plus(delay));
            if (due.size() % 2 == 0) {
              saved.remind(self, "tea", delay, "tea");
            } else {
              saved.remindAt(self, "tea", due.getLast(), "tea");
            }
          });
      simulation.runFor(Duration.ofNanos(130_000));
    }

    assertThat(came).zipSatisfy(due, (at, time) -> assertThat(at).isAfterOrEqualTo(time));
  }

  /** S672. */
  @Test
  void aDelayIsNotLengthenedByAClockThatIsSetBackButATimeOfDayIs() {
    start(3);
    clockError = ofMinutes(60);
    run(
        "ada",
        (self, saved) -> {
          saved.remind(self, "tea", ofSeconds(2), "tea");
          saved.remindEvery(self, "beat", ofSeconds(3), "beat");
          saved.remindAt(self, "noon", now().plus(clockError).plusSeconds(1), "noon");
        });
    clockError = Duration.ZERO;

    simulation.runUntil(ofSeconds(9), () -> delivered.size() == 3);

    assertThat(delivered).containsExactly("tea", "beat", "beat");
  }

  @Test
  void norIsADelayWhoseProcessHasMoved() {
    start(3);
    clockError = ofMinutes(60);
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(5), "tea"));
    clockError = Duration.ZERO;
    cluster.await(entity("ada").moveTo("n1"));
    cluster.await(entity("ada").moveTo("n2"));

    simulation.runFor(ofSeconds(15));

    assertThat(delivered).containsExactly("tea");
  }

  /** S1072. */
  @Test
  void norAreThoseOfAProcessThatDoesNotRun() {
    hosts = machine -> machine.index() == 0;
    start(3);
    clockError = ofMinutes(60);
    run("ada", (self, saved) -> saved.remindEvery(self, "beat", ofSeconds(30), "beat"));
    run("bob", (self, saved) -> saved.remind(self, "tea", ofSeconds(30), "tea"));
    simulation.runFor(ofSeconds(20));
    clockError = Duration.ZERO;

    simulation.runFor(ofSeconds(120));

    assertThat(delivered).containsExactlyInAnyOrder("tea", "beat", "beat");
  }

  @Test
  @KnownBug("S672")
  void andThoseComeOnTime() {
    start(3);
    clockError = ofMinutes(60);
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(30), "tea"));
    simulation.runFor(ofSeconds(25));
    clockError = Duration.ZERO;

    simulation.runFor(ofSeconds(13));

    assertThat(delivered).containsExactly("tea");
  }

  /** S1071. */
  @Test
  void oneThatWasLoadedUnderASlowClockIsNeitherLateNorEarlyOnceThatIsRight() {
    clockError = ofMinutes(60);
    start(3);
    run(
        "ada",
        (self, saved) -> {
          saved.remindAt(self, "noon", now().plus(clockError).plusSeconds(30), "noon");
          saved.remind(self, "tea", ofSeconds(30), "tea");
        });
    cluster.await(entity("ada").stop());
    clockError = Duration.ZERO;
    simulation.runFor(ofSeconds(25));
    assertThat(starts).isOne();
    run("ada", (_, saved) -> saved.save(1L));
    clockError = ofMinutes(60);

    simulation.runFor(ofSeconds(4));
    assertThat(delivered).isEmpty();
    simulation.runFor(ofSeconds(1));
    assertThat(delivered).containsExactlyInAnyOrder("noon", "tea");
  }

  @Test
  void oneThatWasLoadedUnderAFastClockIsNotEarlyOnceThatIsRight() {
    start(3);
    run("ada", (self, saved) -> saved.remind(self, "tea", ofSeconds(9), "tea"));
    cluster.await(entity("ada").stop());
    clockError = ofSeconds(6);
    run("ada", (_, _) -> {});
    clockError = Duration.ZERO;

    simulation.runFor(ofSeconds(8));
    assertThat(delivered).isEmpty();
    simulation.runFor(ofSeconds(1));
    assertThat(delivered).containsExactly("tea");
  }

  @Test
  void oneThatAVersionCannotReadWaitsForAVersionThatCan() {
    start(3);
    run("ada", (self, saved) -> saved.remind(self, "new", ofSeconds(1), new Novelty("tea")));
    run("ada", (self, saved) -> saved.remind(self, "old", ofSeconds(2), "tea"));

    for (boolean knows : List.of(false, true)) {
      knowsNovelty = knows;
      simulation.machines().forEach(Machine::crash);
      simulation.machines().forEach(Machine::start);
      simulation.runFor(ofSeconds(20));
    }

    assertThat(delivered).containsExactly("tea", new Novelty("tea"));
  }

  @Test
  void whatCannotBeKeptIsRefusedAndChangesNothing() {
    knowsNovelty = false;
    start(3);
    var refusals = new ArrayList<Throwable>();
    run(
        "ada",
        (self, saved) -> {
          saved.remindAt(self, "tea", Instant.MAX, "never");
          refusals.add(
              catchThrowable(
                  () ->
                      saved.remind(
                          self, "tea", Duration.ZERO, "x".repeat(Saved.MAX_REMINDER_BYTES))));
          refusals.add(
              catchThrowable(() -> saved.remind(self, "tea", Duration.ZERO, new Novelty("tea"))));
          refusals.add(catchThrowable(() -> saved.remindEvery(self, "tea", Duration.ZERO, "tea")));
        });
    run("ada", (_, saved) -> delivered.addAll(saved.reminders().keySet()));

    assertThat(refusals.get(0)).isInstanceOf(SavedStateException.class);
    assertThat(refusals.get(1)).hasMessageContaining("not registered");
    assertThat(refusals.get(2)).isInstanceOf(IllegalArgumentException.class);
    assertThat(delivered).containsExactly("tea");
  }

  private void assertThatNothingMoreHappens() {
    List<Integer> before = List.of(starts, delivered.size());
    simulation.runFor(ofSeconds(50));
    assertThat(List.of(starts, delivered.size())).isEqualTo(before);
    assertThat(simulation.machines()).noneMatch(it -> !LogDisk.of(it).reminders().isEmpty());
  }

  private void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
  }

  private void declare(WholeNode node) {
    if (knowsNovelty) {
      node.cluster().register(Novelty.class);
    }
    LogService logs = SavingNode.install(simulation, node, SavingNode.SETTINGS, () -> clockError);
    if (hosts.test(node.simulated().machine())) {
      logs.keepSaved(
          KIND,
          Long.class,
          0L,
          this::sleeper,
          KeepAliveOptions.DEFAULT.withIdleTimeout(ofSeconds(10)));
    }
  }

  private Behavior<Object> sleeper(Saved<Long> saved) {
    starts++;
    return (self, message) -> {
      if (message instanceof Integer deed) {
        deeds.get(deed).accept(self, saved);
      } else {
        delivered.add(message);
        onReminder.accept(self, saved);
      }
    };
  }

  private void run(String id, Deed deed) {
    int number = deeds.size();
    deeds.add(deed);
    cluster.machine(0).node().execute(() -> entity(id).send(number));
    simulation.runFor(ofMillis(300));
  }

  private Kept<Object> entity(String id) {
    return cluster.node(0).kept(KIND, id);
  }

  private Instant now() {
    return Instant.EPOCH.plusNanos(simulation.now());
  }

  private String idWithoutHomeOnTheFirstNode() {
    return IntStream.range(0, 1000)
        .mapToObj(Integer::toString)
        .filter(id -> !homes(id).contains(cluster.machine(0)))
        .findFirst()
        .orElseThrow();
  }

  private List<Machine> homes(String id) {
    View view = cluster.machine(0).node().view().orElseThrow();
    return view.group(view.shardOf(KIND + "/" + id)).homes().stream()
        .map(simulation::machine)
        .toList();
  }
}
