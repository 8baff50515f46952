package dev.troupe.process.spi;

/** A message that was sent by name to a process which ended before it, and its weight. */
public record UnhandledMessage(Object message, int bytes) {}
