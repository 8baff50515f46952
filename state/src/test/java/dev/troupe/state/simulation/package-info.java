/** Shared state in the simulator. */
package dev.troupe.state.simulation;
