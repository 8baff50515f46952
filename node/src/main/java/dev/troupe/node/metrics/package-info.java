/** A node's figures for Micrometer, and the cluster's events for Flight Recorder. */
package dev.troupe.node.metrics;
