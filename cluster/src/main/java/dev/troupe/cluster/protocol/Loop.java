package dev.troupe.cluster.protocol;

import dev.troupe.process.schedule.LoopThread;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs a protocol in a real node, as seen by whoever watches it for stalls.
 *
 * @param tasks hands it a task, behind those that wait. Takes no lock
 * @param steps changes whenever it gets through one of those that wait. It may be constant if they
 *     are never many
 * @param thread which thread it is at present, or null if it is always the same
 */
public record Loop(Executor tasks, LongSupplier steps, Supplier<@Nullable LoopThread> thread) {
  /** One that never changes its thread. */
  public Loop(Executor tasks, LongSupplier steps) {
    this(tasks, steps, () -> null);
  }
}
