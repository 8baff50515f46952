package dev.troupe.log.runtime;

import java.util.List;

/**
 * How the logs are on one node.
 *
 * @param saves those of its processes that have been acknowledged
 * @param failures the names that it has given up, as their logs could not be opened or written
 * @param seatsMerging its seats that do not vote yet, or still fetch blocks, and one more while it
 *     owes another seat a copy without which a commit is on too few disks or in too few zones
 * @param shardsOutOfReach its shards that have acknowledged records which no seat in reach has
 * @param awaited the nodes without which some of its seats cannot merge, or fetch such records
 * @param diskFull whether it wants no more records
 */
public record LogStatus(
    long saves,
    long failures,
    int seatsMerging,
    int shardsOutOfReach,
    List<String> awaited,
    boolean diskFailing,
    boolean diskFull) {}
