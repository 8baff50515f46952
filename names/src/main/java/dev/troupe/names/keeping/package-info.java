/**
 * Processes that the cluster keeps alive.
 *
 * <p>Invariant: a kept process runs only under a valid hold of its name, and only if no stop has
 * been confirmed since it was last asked for. Three things could tell of a process that has since
 * been stopped, and each is ordered after the stop in its own way: a replica's memory ({@code
 * Grants}), a request ({@code Asker}), and a start on some disk ({@code EntityLedger}).
 */
package dev.troupe.names.keeping;
