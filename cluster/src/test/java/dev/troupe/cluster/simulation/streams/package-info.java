/** Checks the streams between nodes in the simulator. */
package dev.troupe.cluster.simulation.streams;
