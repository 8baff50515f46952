package dev.troupe.state.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Agreed;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.author.Author;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Writes that only stand-ins have, and that a roll call alone does not bring to light. */
class HiddenWritesTest {
  private static final String KEY = "rooms/ada";

  record User(long token) implements Author {
    @Override
    public String name() {
      return "user/ada";
    }

    @Override
    public boolean beginWrite() {
      return true;
    }

    @Override
    public void endWrite() {}

    @Override
    public boolean holdsName() {
      return true;
    }

    @Override
    public void drawToken(Runnable then) {
      then.run();
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final TimedCluster cluster = new TimedCluster(simulation, 1);
  private final List<Machine> homes = new ArrayList<>();
  private final List<Machine> others = new ArrayList<>();

  @BeforeEach
  void start() {
    cluster.start(8);
    List<String> names = StateCluster.state(simulation.nodes().getFirst()).homes(KEY);
    simulation.machines().forEach(it -> (names.contains(it.name()) ? homes : others).add(it));
  }

  /** L1. The removal saw nothing to remove, so all that the stand-ins have of it is its fence. */
  @Test
  void anAgreedReadDoesNotShowALateAddWhoseFenceOnlyStandInsHave() {
    Machine adder = others.get(3);
    Machine reader = others.get(4);
    List<Machine> side = others.subList(0, 3);
    Damage isolation = simulation.network().isolate(adder);
    cluster.author = new User(1);
    await(rooms(adder).add("hall").outcome());
    cluster.author = new User(2);
    side.getFirst().hangDisk(ofMillis(500)); // An observation waits for its own node.
    Write removal = rooms(side.getFirst()).remove("hall");
    simulation.runFor(ofMillis(200));
    Damage wider = simulation.network().isolate(side.toArray(Machine[]::new));
    await(removal);
    simulation.runFor(ofSeconds(5));
    Damage cut = simulation.network().cut(List.of(side, homes));
    wider.heal();
    isolation.heal();
    simulation.runFor(ofSeconds(20));
    assertThat(await(rooms(reader).read())).containsOnly("hall");

    var read = rooms(reader).readAgreed();
    simulation.runFor(ofMillis(500));
    cut.heal();

    assertThat(await(read)).isEqualTo(new Agreed<>(Set.of(), true));
  }

  /** L1. Nothing tells such a start from one after a crash, so it cannot vouch for its disk. */
  @Test
  void anAgreedReadIsNotSureIfOneStandInWasRolledBackInPlaceAndTheOthersAreAway() {
    List<Machine> side = others.subList(0, 3);
    Machine rolledBack = side.getFirst();
    rolledBack.backUpDisk();
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(5));
    await(rooms(rolledBack).add("hall"));
    rolledBack.crash();
    rolledBack.restoreOldDisk();
    simulation.network().isolate(side.get(1), side.get(2));
    cut.heal();
    rolledBack.start();
    simulation.runFor(ofSeconds(20));

    assertThat(await(rooms(homes.getFirst()).readAgreed()))
        .isNotEqualTo(new Agreed<>(Set.of(), true));
  }

  /** L11. A node refuses to begin such a drain, but the doubt may arise when it is under way. */
  @Test
  void norIsItOnceThatStandInHasLeft() {
    List<String> seats = cluster.seats.view().group(0).seats();
    List<Machine> side = others.stream().filter(it -> !seats.contains(it.name())).toList();
    Machine rolledBack = side.getFirst();
    rolledBack.backUpDisk();
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    simulation.runFor(ofSeconds(5));
    await(rooms(rolledBack).add("hall"));
    rolledBack.crash();
    rolledBack.restoreOldDisk();
    simulation.network().isolate(side.get(1), side.get(2));
    cut.heal();
    rolledBack.start();
    ((Seating) cluster.seats).leave(rolledBack.name());
    simulation.runUntil(ofSeconds(60), rolledBack::isRetired);
    simulation.runFor(ofSeconds(5));

    assertThat(await(rooms(homes.getFirst()).readAgreed()))
        .isNotEqualTo(new Agreed<>(Set.of(), true));
  }

  /** L1. The doubt ends once the others could be asked, so crashes do not add up. */
  @Test
  void anAgreedReadIsSureIfNodesCrashedOneByOneBeforeTwoOthersWentAway() {
    for (Machine machine : List.of(homes.getLast(), others.get(0), others.get(1))) {
      machine.crash();
      machine.start();
      simulation.runFor(ofSeconds(10));
    }
    simulation.network().isolate(others.get(2), others.get(3));
    simulation.runFor(ofSeconds(10));

    assertThat(await(rooms(homes.getFirst()).readAgreed()).byAllHomes()).isTrue();
  }

  /** L1. No stand-in had to announce this write, since a home had it. */
  @Test
  void anAgreedReadIsNotSureIfTheOnlyHomeWithAWriteWasRolledBackInPlace() {
    Machine rolledBack = homes.getLast();
    rolledBack.backUpDisk();
    Damage cut = simulation.network().isolate(rolledBack, others.get(0), others.get(1));
    simulation.runFor(ofSeconds(5));
    await(rooms(rolledBack).add("hall"));
    rolledBack.crash();
    rolledBack.restoreOldDisk();
    simulation.network().isolate(others.get(0), others.get(1));
    cut.heal();
    rolledBack.start();
    simulation.runFor(ofSeconds(20));

    assertThat(await(rooms(homes.getFirst()).readAgreed()))
        .isEqualTo(new Agreed<>(Set.of(), false));
  }

  /** S17. The remover's streams stay open, and its packets are only held up. */
  @Test
  void aRemoveUndoesAnAddWhoseStandInsItWasSlowToHear() {
    Machine remover = others.getLast();
    List<Machine> side = others.subList(0, 4);
    Damage cut = simulation.network().cut(List.of(side, homes));
    simulation.runFor(ofSeconds(10));
    await(rooms(remover).remove("other")); // So it knows that there are no holders.
    simulation.runFor(ofSeconds(2));
    Damage slowness = simulation.network().cutOneWay(side, List.of(remover));
    simulation.after(ofMillis(400), slowness::heal);
    await(rooms(side.getFirst()).add("hall"));

    await(rooms(remover).remove("hall"));
    cut.heal();
    simulation.runFor(ofSeconds(10));

    assertThat(await(rooms(remover).read())).isEmpty();
  }

  /** L1. A roll call asks every member, and must not hang on one. */
  @Test
  void anAgreedReadIsSureAndSoonWhileOneMemberHasFallenSilent() {
    others.getFirst().crash();

    var read = rooms(others.getLast()).readAgreed();
    simulation.runUntil(ofMillis(500), read::isDone);

    assertThat(read.join().byAllHomes()).isTrue();
  }

  private static SharedSet<String> rooms(Machine machine) {
    return StateCluster.state(machine.node()).set(KEY, String.class);
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(ofSeconds(30), future::isDone);
    return future.join();
  }
}
