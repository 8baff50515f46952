/**
 * The admin endpoint: HTTP for {@code bin/troupe}, the live picture, Prometheus and health checks.
 * A request about another node goes there over the cluster's own streams.
 */
package dev.troupe.node.admin;
