/**
 * Stores each user's {@linkplain dev.troupe.tidewire.stays.Stays record}, and keeps its copies in
 * line: those on the nodes, through the {@linkplain dev.troupe.tidewire.lease leases}, and each
 * room's list of members.
 *
 * <p>Invariant: nobody is told a version that is not committed, and a copy differs from a record
 * only while a clerk's note names that user.
 *
 * <p>Start at {@link dev.troupe.tidewire.membership.Memberships}; then read {@code Clerk}. The
 * model is {@code record.pml}.
 */
package dev.troupe.tidewire.membership;
