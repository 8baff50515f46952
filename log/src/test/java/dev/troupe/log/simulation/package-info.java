/** The log in the simulator: the protocol alone, and saved state on whole nodes. */
package dev.troupe.log.simulation;
