/** Finds objects of which a node has one for each process, at a few bytes for each. */
package dev.troupe.process.index;
