package dev.troupe.cluster.simulation;

import dev.troupe.cluster.protocol.Disk;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/**
 * A machine's small files. A write is atomic and synced, so a crash can only fall before it, or
 * between it and the callback of the offloaded work that made it.
 */
final class SimulatedDisk implements Disk, SimulatedStore {
  private final Map<String, byte[]> files = new HashMap<>();

  @Override
  public Optional<byte[]> read(String name) {
    return Optional.ofNullable(files.get(name)).map(byte[]::clone);
  }

  @Override
  public void write(String name, byte[] content) {
    files.put(name, content.clone());
  }

  @Override
  public void crash(RandomGenerator random) {}

  @Override
  public SimulatedDisk copy() {
    var copy = new SimulatedDisk();
    copy.files.putAll(files);
    return copy;
  }
}
