/** A whole run on one machine: a JVM for each node, and the faults that are done to them. */
package dev.troupe.tidewire.bench;
