package dev.troupe.node.inspect;

import java.util.List;

/**
 * One process.
 *
 * @param names {@code kind/id} if it is kept alive, {@code /text} for a cluster-wide name; a local
 *     name or a supervisor's as it is
 * @param mailbox how many messages wait for it
 */
public record ProcessSummary(
    String pid, String behavior, List<String> names, int mailbox, long mailboxBytes) {}
