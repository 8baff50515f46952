package dev.troupe.process;

import java.util.concurrent.CompletableFuture;

/**
 * A process that is starting.
 *
 * @param started completes when {@link Behavior#onStart} has returned. If the process dies first,
 *     it fails with {@link CallFailedException} once the process is gone and its names are free. A
 *     link or monitor asked for at the spawn then stays silent, so a failure is reported once.
 */
public record Launch<M>(Pid<M> pid, CompletableFuture<Pid<M>> started) {}
