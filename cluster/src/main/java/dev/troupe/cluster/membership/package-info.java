/**
 * Agrees on the view: who is a member, and who answers for each shard. Start at {@link
 * dev.troupe.cluster.membership.Membership}.
 */
package dev.troupe.cluster.membership;
