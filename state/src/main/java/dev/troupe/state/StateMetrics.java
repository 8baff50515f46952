package dev.troupe.state;

/**
 * One node's figures. Totals run from its start. Bytes are those of the facts, without framing.
 *
 * @param writesAcknowledged of the writes made on this node
 * @param writesRefused likewise
 * @param writesUnknown likewise
 * @param writesInFlight made on this node and not yet ended
 * @param writtenBytes of the writes made on this node, each counted once
 * @param repairBytes sent by this node to compare and repair replicas, summaries included
 * @param repairedBytes of the facts that this node lacked and got through repair
 * @param rows on this node's disk
 * @param shardsCatchingUp homed here but not yet answering reads
 * @param shardsShortOfCopies homed here, and catching up or with another home out of reach
 * @param shardsToHandOver not homed here, but with facts that are kept until three homes have them
 * @param subscribedValues held in memory for this node's subscribers
 * @param diskHealthy false while this node's store cannot be opened, read or written
 */
public record StateMetrics(
    long writesAcknowledged,
    long writesRefused,
    long writesUnknown,
    int writesInFlight,
    long writtenBytes,
    long repairBytes,
    long repairedBytes,
    long rows,
    int shardsCatchingUp,
    int shardsShortOfCopies,
    int shardsToHandOver,
    int subscribedValues,
    boolean diskHealthy) {}
