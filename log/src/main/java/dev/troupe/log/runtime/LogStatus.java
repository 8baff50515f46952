package dev.troupe.log.runtime;

import java.util.List;

/**
 * How the logs are on one node.
 *
 * @param saves those of its processes that have been acknowledged
 * @param failures the names that it has given up, as their logs could not be opened or written
 * @param seatsMerging its seats that do not vote yet
 * @param awaited the nodes without which some of its seats cannot merge
 */
public record LogStatus(
    long saves, long failures, int seatsMerging, List<String> awaited, boolean diskFailing) {}
