package dev.troupe.verify.state;

import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.verify.simulation.Machine;
import dev.troupe.verify.simulation.SimulatedStore;
import java.util.random.RandomGenerator;

/** The state's disk on a simulated machine. */
final class SimulatedStorage extends MemoryStorage implements SimulatedStore {
  /** The one of a machine. */
  public static SimulatedStorage of(Machine machine) {
    return machine.store(SimulatedStorage.class, SimulatedStorage::new);
  }

  @Override
  public void crash(RandomGenerator random) {
    if (random.nextBoolean()) {
      dropUnsynced();
    }
  }

  @Override
  public SimulatedStore copy() {
    var copy = new SimulatedStorage();
    copy.copyFrom(this);
    return copy;
  }
}
