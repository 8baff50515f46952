/** Which nodes answer for which shard: pure functions from one view's groups to the next. */
package dev.troupe.cluster.placement;
