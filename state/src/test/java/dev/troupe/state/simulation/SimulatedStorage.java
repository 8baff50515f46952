package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedStore;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.RowReader;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The state's disk on a simulated machine. */
public final class SimulatedStorage extends MemoryStorage implements SimulatedStore {
  private static final long[] MEMORY_BYTES = {512 << 10, 8 << 10, 1 << 10};

  private final long memoryBytes;
  private @Nullable RowReader recovered;
  private long recoveredAt;

  private SimulatedStorage(long memoryBytes) {
    this.memoryBytes = memoryBytes;
  }

  /** The one of a machine. */
  public static SimulatedStorage of(Machine machine) {
    long memory = MEMORY_BYTES[machine.index() % MEMORY_BYTES.length];
    return machine.store(SimulatedStorage.class, () -> new SimulatedStorage(memory));
  }

  /** What a node would find that started from this disk now. It changes nothing. */
  RowReader recovered() {
    if (recovered == null || recoveredAt != version()) {
      recovered = new FactStore(this, new Cells(memoryBytes), 0).rows();
      recoveredAt = version();
    }
    return recovered;
  }

  /** Disks differ, so that rows are all recent on some, and nearly all settled on others. */
  @Override
  public long memoryBytes() {
    return memoryBytes;
  }

  @Override
  public void crash(RandomGenerator random) {
    if (random.nextBoolean()) {
      dropUnsynced();
    }
  }

  @Override
  public SimulatedStore copy() {
    var copy = new SimulatedStorage(memoryBytes);
    copy.copyFrom(this);
    return copy;
  }

  /** Whether a restart would find a row of any key with that prefix, even a reserved one. */
  public boolean hasRowsUnder(String prefix) {
    return recovered().hasAny(prefix);
  }
}
