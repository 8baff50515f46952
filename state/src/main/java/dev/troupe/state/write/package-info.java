/** A node as a writer: it turns mutations into deltas, and brings each to three disks. */
package dev.troupe.state.write;
