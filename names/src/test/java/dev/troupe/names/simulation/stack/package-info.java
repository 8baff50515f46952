/** Membership, shared state and names together in the simulator, joined as they are in a node. */
package dev.troupe.names.simulation.stack;
