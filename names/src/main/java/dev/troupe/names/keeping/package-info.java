/**
 * Processes that the cluster keeps alive.
 *
 * <p>Invariant: a kept process runs only under a valid hold of its name. Its id is in the ledger,
 * and its name is granted or an orphan at the replicas, until it is stopped for good.
 */
package dev.troupe.names.keeping;
