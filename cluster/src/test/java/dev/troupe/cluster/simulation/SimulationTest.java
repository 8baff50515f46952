package dev.troupe.cluster.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.streams.StreamScenario;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulationTest {
  record Note(String text) {}

  static final class Diary implements Protocol<Note> {
    final Host<Note> host;
    final List<String> entries = new ArrayList<>();

    Diary(Host<Note> host) {
      this.host = host;
    }

    @Override
    public void onMessage(NodeId from, Note note) {
      entries.add(note.text);
    }

    @Override
    public void onPeerUp(Member peer) {
      entries.add("up " + peer.name());
    }

    @Override
    public void onPeerDown(NodeId peer) {
      entries.add("down " + peer.name());
    }
  }

  static final class Tally implements SimulatedStore {
    int written;
    int synced;

    @Override
    public void crash(RandomGenerator random) {
      written = synced;
    }

    @Override
    public Tally copy() {
      var copy = new Tally();
      copy.written = written;
      copy.synced = synced;
      return copy;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final ViewOracle views = new ViewOracle(simulation, 1);

  @BeforeEach
  void startTwoNodes() {
    simulation.start(
        new Scenario() {
          @Override
          public void boot(SimulatedNode node) {
            node.install("diary", Note.class, Diary::new);
            views.admit(node);
          }

          @Override
          public void checkProgress() {}
        },
        2);
    simulation.runUntil(
        ofSeconds(2), () -> !diary(0).entries.isEmpty() && !diary(1).entries.isEmpty());
  }

  @Test
  void aShortCutDelaysAMessageAndEndsNothing() {
    var cut = simulation.network().isolate(simulation.machine(0));
    send("hello");
    simulation.runFor(ofMillis(1_500));
    assertThat(diary(1).entries).containsExactly("up n0");

    cut.heal();
    simulation.runFor(ofSeconds(5));
    assertThat(diary(1).entries).containsExactly("up n0", "hello");
  }

  @Test
  void aResetLosesAndRepeatsNothing() {
    send("one");
    simulation.network().reset(simulation.machine(0));
    send("two");
    simulation.runFor(ofSeconds(5));

    assertThat(diary(1).entries).containsExactly("up n0", "one", "two");
  }

  @Test
  void aOneWayCutEndsTheStreamOnBothSides() {
    simulation.network().cutOneWay(List.of(simulation.machine(0)), List.of(simulation.machine(1)));
    simulation.runFor(ofSeconds(4));

    assertThat(diary(0).entries).containsExactly("up n1", "down n1");
    assertThat(diary(1).entries).containsExactly("up n0", "down n0");
  }

  @Test
  void aPausedNodeRunsNothingWhileItsClockGoesOn() {
    Host<Note> host = diary(0).host;
    long before = host.nanoTime();
    var firedAfter = new ArrayList<Long>();
    host.schedule(ofMillis(10), () -> firedAfter.add(host.nanoTime() - before));
    simulation.machine(0).node().pause(ofSeconds(1));
    simulation.runFor(ofSeconds(2));

    assertThat(firedAfter).singleElement().matches(nanos -> nanos > 990_000_000L);
  }

  @Test
  void aCrashedNodeFinishesNoOffloadedWork() {
    Diary diary = diary(0);
    diary.host.offload(() -> diary.entries.add("worked"), _ -> {}, _ -> {});
    simulation.machine(0).crash();
    simulation.runFor(ofSeconds(1));

    assertThat(diary.entries).doesNotContain("worked");
  }

  @Test
  void aDiskComesBackSyncedOldOrEmpty() {
    Machine machine = simulation.machine(0);
    machine.store(Tally.class, Tally::new).synced = 1;
    machine.backUpDisk();
    machine.store(Tally.class, Tally::new).synced = 2;
    machine.store(Tally.class, Tally::new).written = 3;

    machine.crash();
    assertThat(machine.store(Tally.class, Tally::new).written).isEqualTo(2);
    machine.restoreOldDisk();
    assertThat(machine.store(Tally.class, Tally::new).written).isEqualTo(1);
    machine.emptyDisk();
    assertThat(machine.store(Tally.class, Tally::new).written).isZero();
  }

  @Test
  void aStepThatThrowsIsAViolation() {
    diary(0).host.execute(() -> List.of().getFirst());

    assertThatThrownBy(() -> simulation.runFor(ofSeconds(1)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("Seed 1");
  }

  @Test
  void theSeedDecidesTheWholeRun() {
    var trial = new Trial(StreamScenario::new, 4, ofSeconds(30));

    assertThat(trial.run(7).digest())
        .isEqualTo(trial.run(7).digest())
        .isNotEqualTo(trial.run(8).digest());
  }

  private void send(String text) {
    Host<Note> host = diary(0).host;
    host.execute(() -> host.send(simulation.machine(1).node().id(), Lane.LIVE, new Note(text)));
  }

  private Diary diary(int machine) {
    return simulation.machine(machine).node().part(Diary.class);
  }
}
