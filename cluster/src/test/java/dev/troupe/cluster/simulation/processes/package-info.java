/**
 * Real processes that write to each other, watch each other and die, and the checks of what they
 * saw: P1 in {@code DeliveryCheck}, P2 in {@code SignalCheck}, and P3 in {@code History}. The
 * checks know true time and the faults, but nothing of how the runtime works.
 */
package dev.troupe.cluster.simulation.processes;
