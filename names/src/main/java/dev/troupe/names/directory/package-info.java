/**
 * Which process holds a name. Replicas know only the node, so each node keeps the list of its own
 * holders, and a holder is reported only when its node confirms it.
 */
package dev.troupe.names.directory;
