package dev.troupe.cluster.simulation;

import java.util.random.RandomGenerator;

/** Something that a machine keeps on its disk; see {@link Machine#store}. */
public interface SimulatedStore {
  /** The power fails: drops some or all of what has not been synced. */
  void crash(RandomGenerator random);

  /** An independent copy of the same class, which may later come back as an old disk. */
  SimulatedStore copy();
}
