/** Fencing tokens must rise: while a group changes, and when a cluster is restored from backups. */
package dev.troupe.names.simulation.tokens;
