/**
 * Cluster-wide names, and processes that the cluster keeps alive under them.
 *
 * <p>A name has at most one live holder. It is a lock held on a majority of the name's replica
 * group, so the minority side of a partition refuses to register it, and a holder on that side dies
 * with {@link dev.troupe.process.Reason#NAME_LOST} before anyone else can get the name.
 *
 * <p>Start at {@link dev.troupe.names.Names}. Everything here may be used from any thread. Stages
 * added to its futures must not block; a process passes them to {@link
 * dev.troupe.process.Context#onComplete}.
 */
package dev.troupe.names;
