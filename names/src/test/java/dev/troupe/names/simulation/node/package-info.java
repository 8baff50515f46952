/**
 * Whole nodes in the simulator: the real processes, remote pids, membership, shared state, names
 * and routing, used through their public API. {@link
 * dev.troupe.names.simulation.node.SimulatedCluster} runs any application on them.
 */
package dev.troupe.names.simulation.node;
