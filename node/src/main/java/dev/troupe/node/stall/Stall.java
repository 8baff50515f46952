package dev.troupe.node.stall;

import java.util.function.Supplier;

/**
 * A time without progress, which may still be going on.
 *
 * @param account for the log. Making it may take as long as the stall goes on
 */
record Stall(String subject, Cause cause, Supplier<String> account) {}
