package dev.troupe.process;

/** The one signal of a {@link Monitor}. */
public record Down(Monitor monitor, Pid<?> pid, Reason reason) implements Signal {}
