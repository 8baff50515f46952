/**
 * The other nodes, as an application sees them. A pid of another node needs nothing from here: it
 * is sent to, called, linked and monitored like any other.
 */
package dev.troupe.cluster;
