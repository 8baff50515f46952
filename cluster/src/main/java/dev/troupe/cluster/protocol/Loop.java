package dev.troupe.cluster.protocol;

import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * A thread that runs a protocol in a real node, as seen by whoever watches it for stalls.
 *
 * @param tasks hands it a task, behind those that wait. Takes no lock
 * @param steps changes whenever it gets through one of those that wait. It may be constant if they
 *     are never many
 */
public record Loop(Executor tasks, LongSupplier steps) {}
