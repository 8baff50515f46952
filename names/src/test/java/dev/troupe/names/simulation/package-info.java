/** The protocol of names in the simulator, on the real membership, with stand-ins for processes. */
package dev.troupe.names.simulation;
