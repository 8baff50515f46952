package dev.troupe.tidewire.audit;

import java.util.Map;
import java.util.Set;

/**
 * What is known of a run besides its ledgers.
 *
 * @param skewMicros how far the nodes' clocks may be apart
 * @param recorded the nodes of which a ledger exists
 * @param finished the nodes that ran to the end and closed theirs
 * @param aboveCapacity whether the nodes could not keep up with the rate even in calm
 * @param easySeconds those in which every node had cores to spare
 * @param yieldedAt the second in which a node first handed its rooms over for lack of cores
 * @param fullSeconds by node, those in which the kernel counted its cores as full
 */
public record Circumstances(
    long skewMicros,
    Set<Integer> recorded,
    Set<Integer> finished,
    boolean aboveCapacity,
    Set<Integer> easySeconds,
    Map<Integer, Double> yieldedAt,
    Map<Integer, Set<Integer>> fullSeconds) {}
