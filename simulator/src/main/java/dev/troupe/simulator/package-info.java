/**
 * Runs an application on the simulator that checks Troupe itself. Start at {@link
 * dev.troupe.simulator.TestCluster}.
 */
package dev.troupe.simulator;
