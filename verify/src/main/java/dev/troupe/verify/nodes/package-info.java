/**
 * Real Troupe nodes, each in its own JVM with TLS and a real disk, that obey a test's commands.
 * Start at {@link dev.troupe.verify.nodes.RealCluster}.
 */
package dev.troupe.verify.nodes;
