/**
 * Lets a node go by its own copies of its users' memberships, and lets the end of one be answered
 * only when no node does so any more.
 *
 * <p>Invariant: once a revision has been {@linkplain dev.troupe.tidewire.lease.Leases#spread
 * spread}, each node that holds its user has heard of it, or has no {@link
 * dev.troupe.tidewire.lease.Lease} on that user's shard that covers a copy from before it.
 *
 * <p>Every node is a {@code Grantor} to every other. A {@code Lessee} holds a shard while most of
 * its seats have granted. A {@code Revocation} goes to most of the same seats, and each confirms it
 * when all its lessees that have named the user have heard of it or have run out. So some seat is
 * in both majorities. A node names a user to its seats before it reads the record. Nothing is
 * stored, and nothing is sent for a user or a room at rest. The model is {@code leases.pml}.
 */
package dev.troupe.tidewire.lease;
