/**
 * A whole cluster on one thread: production protocols over simulated time, network and disk.
 *
 * <p>Every choice comes from one seed, so a run replays exactly. A {@link
 * dev.troupe.cluster.simulation.Scenario} says what runs and what must hold. A {@link
 * dev.troupe.cluster.simulation.Trial} puts it through random faults; a test can instead drive a
 * {@link dev.troupe.cluster.simulation.Simulation} by hand.
 */
package dev.troupe.cluster.simulation;
