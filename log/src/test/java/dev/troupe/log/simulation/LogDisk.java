package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedStore;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The logs' disk on a simulated machine. */
public final class LogDisk extends MemoryStorage implements SimulatedStore {
  /** The one of a machine. */
  public static LogDisk of(Machine machine) {
    return machine.store(LogDisk.class, LogDisk::new);
  }

  @Override
  public void crash(RandomGenerator random) {
    if (random.nextBoolean()) {
      dropUnsynced();
    }
  }

  @Override
  public SimulatedStore copy() {
    var copy = new LogDisk();
    copy.copyFrom(this);
    return copy;
  }

  /** The rows that are synced and can be read. */
  List<byte[]> rows() {
    List<byte[]> rows = new ArrayList<>();
    if (condition() != Condition.DAMAGED) {
      scan(new byte[0], new byte[] {(byte) 0xFF}, (_, row) -> rows.add(row));
    }
    return rows;
  }
}
