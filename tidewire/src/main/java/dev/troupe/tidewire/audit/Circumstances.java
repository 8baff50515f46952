package dev.troupe.tidewire.audit;

import java.util.Set;

/**
 * What is known of a run besides its ledgers.
 *
 * @param skewMicros how far the nodes' clocks may be apart
 * @param recorded the nodes of which a ledger exists
 * @param finished the nodes that ran to the end and closed theirs
 * @param overloadedSeconds those in which a bystander's delivery took a second or more
 */
public record Circumstances(
    long skewMicros,
    Set<Integer> recorded,
    Set<Integer> finished,
    Set<Integer> overloadedSeconds) {}
