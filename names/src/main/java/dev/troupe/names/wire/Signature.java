package dev.troupe.names.wire;

import dev.troupe.process.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * A holder's word to a replica that it has won a name, and still held it after that replica's
 * grant. The replica passes it on to the next claimant, which so learns who held the name last.
 *
 * @param group the {@code since} of the group in which the replica had its seat
 * @param majority of that group
 * @param view the number of the holder's view when it signed
 * @param nextOwner the node to which it is handing the name over, if any
 */
public record Signature(
    NodeId holder, long group, int majority, long view, @Nullable NodeId nextOwner) {}
