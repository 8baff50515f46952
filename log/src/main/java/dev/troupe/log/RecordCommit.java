package dev.troupe.log;

/**
 * An acknowledged {@linkplain RecordPromise#commit commit}. It is on a majority of the record's
 * replicas, and on its way to the others.
 *
 * @param hasThreeCopies false if it is on only two disks so far, because one of three replicas is
 *     away or half a second late. With {@code unsafe-single-copy} it is always true
 */
public record RecordCommit(boolean hasThreeCopies) {}
