/**
 * A cluster of real JVMs on one machine, and real faults to put it through. Start at {@link
 * dev.troupe.testkit.cluster.LocalCluster}.
 */
package dev.troupe.testkit.cluster;
