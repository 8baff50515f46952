/**
 * A name as a lock on a majority of its replica group.
 *
 * <p><b>Invariant:</b> at any moment, at most one {@link dev.troupe.names.lock.Hold} of a name in
 * the whole cluster {@linkplain dev.troupe.names.lock.Hold#isValid is valid}.
 *
 * <p>A replica grants a name to one node at a time, under that node's lease. A hold is valid while
 * a majority of its grants are under leases that, by the holder's more cautious clock, still run.
 * The rest is six rules, without any one of which the model in {@code verify} finds two holders:
 *
 * <ol>
 *   <li>A lease that has expired never revives ({@code GrantedLease}).
 *   <li>An answer counts only for the claim that it answers ({@code ShardHolds}).
 *   <li>A replica that takes over the seats of its last start waits out its leases ({@code
 *       Replica}). Any other start counts as a new node ({@code ReplicaSet}).
 *   <li>A renewal counts only once the holder has the view that the replica had ({@code Lease}).
 *   <li>A group gains or loses one seat, and changes again only when a majority has not renewed a
 *       lease under an older view for a whole term ({@code Settlement}).
 *   <li>A replica whose last start may still be running grants nothing, and does not count as
 *       settled, until a majority of the other seats have settled a view without that start ({@code
 *       Replica}, and {@code Replacements} in membership).
 * </ol>
 *
 * <p>In a hand-over the holder signs its grants over to a next owner and releases them. The
 * replicas then refuse other nodes for one lease, and the signatures prove to the next owner that
 * no hold has come in between ({@code Signatures}). The next owner's claim is like any other.
 */
package dev.troupe.names.lock;
