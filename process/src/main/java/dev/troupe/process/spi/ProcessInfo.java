package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import org.jspecify.annotations.Nullable;

/**
 * A glance at a process from outside, for operators. The fields may be from different moments.
 *
 * @param parent the process that spawned it with a link
 * @param handled messages and signals so far; it wraps around
 * @param running whether it is inside a handler
 * @param runningNanos for how long it has been, or 0 if that is under some milliseconds
 */
public record ProcessInfo(
    Pid<?> pid,
    Class<?> behavior,
    @Nullable Pid<?> parent,
    int backlog,
    long backlogBytes,
    int handled,
    boolean running,
    long runningNanos) {}
