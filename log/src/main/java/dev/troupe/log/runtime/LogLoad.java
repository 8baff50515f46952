package dev.troupe.log.runtime;

import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.QueueLoad;
import java.time.Duration;
import java.util.Map;

/**
 * What waits for the logs on one node, as of a moment ago.
 *
 * @param queues the jobs that its store has yet to run
 * @param unsynced those that wait for a sync
 * @param stalled for how long RocksDB has held its writes back, in all
 * @param backlog the longest that its own logs' requests wait at a quorum of their seats
 * @param hedges how many requests it has sent to a further seat, because the first was late
 */
public record LogLoad(
    Map<JobPriority, QueueLoad> queues,
    QueueLoad unsynced,
    Duration stalled,
    Duration backlog,
    long hedges) {}
