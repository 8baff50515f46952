/**
 * {@code bin/tidewire train}: makes the JVM's ahead-of-time cache from a server that has lived
 * through traffic, a death and a restart, so that no later node meets that code cold.
 */
package dev.troupe.tidewire.training;
