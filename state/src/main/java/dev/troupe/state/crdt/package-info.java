/**
 * What replicas exchange. There are two facts, "row d" and "d is removed", where the dot d names
 * one write for ever. Both only accumulate, so they may be repeated and reordered, and the absence
 * of a row never means that it was removed.
 */
package dev.troupe.state.crdt;
