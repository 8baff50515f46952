package dev.troupe.names;

import dev.troupe.process.Reason;

/**
 * A kept process exceeded a restart limit and was given up. Messages to it fail while it
 * {@linkplain KeepAliveOptions#rest rests}, and after that the next one starts it again. {@link
 * Kept#start} does so at once.
 *
 * @param reason why it last died
 */
public record Escalation(String kind, String id, Reason reason) {}
