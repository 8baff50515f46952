package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;

/**
 * What runs on the simulated nodes, and what must hold. One instance serves one {@link Simulation}.
 * Anything thrown, here or in a protocol, is a violation.
 */
public interface Scenario {
  /** Installs the protocols of a node that is starting, for the first time or again. */
  void boot(SimulatedNode node);

  /** A node has stopped, and none of its steps will run again. */
  default void onCrash(SimulatedNode node) {}

  /** Starts the clients, usually with {@link Simulation#every}. Only a {@link Trial} calls it. */
  default void startLoad() {}

  /** Throws if something has happened that must never happen. Runs after each step: be quick. */
  default void checkSafety() {}

  /** The last fault has ended, and every machine that has not retired is running. */
  default void onHealed() {}

  /** Throws for as long as the cluster has not recovered. It is asked again every 100 ms. */
  void checkProgress();

  /** How long after healing {@link #checkProgress} may still throw. */
  default Duration patience() {
    return Duration.ofSeconds(30);
  }

  /**
   * The cluster has recovered, and no more faults are drawn. A scenario may now do what its checks
   * need a calm for. After the time that it returns, a trial demands progress once more.
   */
  default Duration onRecovered() {
    return Duration.ZERO;
  }

  /** The faults that a trial may draw. Namesakes need real membership. */
  default Set<Fault> faults() {
    return EnumSet.complementOf(EnumSet.of(Fault.NAMESAKE));
  }

  /**
   * Whether a stopped machine may come back with an old or empty disk. If so, it does at once. This
   * is where a scenario bounds how many disks are lost before they are repaired.
   */
  default boolean mayLoseDisk(Machine machine) {
    return true;
  }

  /**
   * Whether a running machine may be {@linkplain Simulation#replace replaced}. If so, it is at
   * once. Its disk is lost with it, but only later.
   */
  default boolean mayReplace(Machine machine) {
    return false;
  }

  /**
   * Asks a node to leave, which a scenario may ignore. Once it has left, even after a restart, the
   * scenario calls {@link Machine#retire}.
   */
  default void drain(SimulatedNode node) {}
}
