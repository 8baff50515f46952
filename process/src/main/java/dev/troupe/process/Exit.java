package dev.troupe.process;

/** A trapped exit: a linked process ended, or {@code pid} called {@link Context#exit}. */
public record Exit(Pid<?> pid, Reason reason) implements Signal {}
