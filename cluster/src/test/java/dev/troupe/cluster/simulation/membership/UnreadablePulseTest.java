package dev.troupe.cluster.simulation.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.FolderPulse;
import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario.Setup;
import java.io.IOException;
import java.util.HashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D47. All nodes crash, so that only a folder's own pulse can show that it is another disk. */
class UnreadablePulseTest {
  private final Simulation simulation = new Simulation(1);
  private final MembershipScenario scenario =
      new MembershipScenario(simulation, new Setup(64, ofSeconds(60), ofSeconds(3), true));

  @BeforeEach
  void form() {
    simulation.start(scenario, 5);
    simulation.runUntilPasses(ofSeconds(5), scenario::checkProgress);
    simulation.runFor(ofSeconds(7));
  }

  @Test
  void aFolderWhosePulseCannotBeReadCountsAsAnotherDisk() throws IOException {
    Disk disk = crashAll();
    new FolderPulse(7, 0).writeTo(disk);
    disk.write("pulse", new byte[0]);

    assertThat(startsOnAnOldFolder()).isTrue();
  }

  @Test
  void control_soDoesOneWithANewLineage() throws IOException {
    new FolderPulse(7, 0).writeTo(crashAll());

    assertThat(startsOnAnOldFolder()).isTrue();
  }

  @Test
  void control_anUntouchedOneDoesNot() {
    var _ = crashAll();

    assertThat(startsOnAnOldFolder()).isFalse();
  }

  /** D224. */
  @Test
  void norDoesOneWhoseLastStartNeverSavedTheViewThatAdmittedIt() throws IOException {
    restartAndPutBack("membership");

    assertThat(startsOnAnOldFolder()).isFalse();
  }

  @Test
  void control_oneFromBeforeItsLastStartDoes() throws IOException {
    restartAndPutBack("membership", "starts");

    assertThat(startsOnAnOldFolder()).isTrue();
  }

  private void restartAndPutBack(String... files) throws IOException {
    var before = new HashMap<String, byte[]>();
    for (String file : files) {
      before.put(file, simulation.machine(0).node().disk().read(file).orElseThrow());
    }
    simulation.machine(0).crash();
    simulation.machine(0).start();
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    Disk disk = crashAll();
    for (String file : files) {
      disk.write(file, before.getOrDefault(file, new byte[0]));
    }
  }

  /** Returns the disk of the first. */
  private Disk crashAll() {
    Disk disk = simulation.machine(0).node().disk();
    simulation.machines().forEach(Machine::crash);
    return disk;
  }

  private boolean startsOnAnOldFolder() {
    simulation.machines().forEach(Machine::start);
    simulation.runUntilPasses(ofSeconds(60), scenario::checkProgress);
    return simulation.machine(0).node().part(Membership.class).hasOldFolder();
  }
}
