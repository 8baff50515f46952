package dev.troupe.names;

import dev.troupe.process.Reason;

/**
 * A kept process exceeded a restart limit and was given up. It stays down, and messages to it fail,
 * until somebody calls {@link Kept#start}.
 *
 * @param reason why it last died
 */
public record Escalation(String kind, String id, Reason reason) {}
