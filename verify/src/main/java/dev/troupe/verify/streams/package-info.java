/** Checks the streams between nodes in the simulator. */
package dev.troupe.verify.streams;
