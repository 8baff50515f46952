/** Sorted bytes that outlive a crash: RocksDB on a real node, and memory in a simulated one. */
package dev.troupe.state.disk;
