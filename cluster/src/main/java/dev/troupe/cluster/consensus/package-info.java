/** A replicated log for a fixed set of voters: stock MicroRaft, run on a protocol's host. */
package dev.troupe.cluster.consensus;
