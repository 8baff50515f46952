/**
 * A workload file and all that follows from its seed: who exists, who is in which room, who posts
 * when, and where clients go when their node does. Nothing here does I/O beyond reading the file,
 * so every node and the audit work out the same world without talking to each other.
 */
package dev.troupe.tidewire.workload;
