package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * What a node says about itself. It is at once a heartbeat, a request to join or leave, the
 * acknowledgement of a write to disk, and news of a newer view.
 *
 * @param cluster 0 if it is not bound to one
 * @param saved the number of the agreement on its disk
 * @param released the newest agreement that it knows to be fit for use
 * @param settled the newest view that its protocols have finished acting on
 * @param voting the epoch in which it votes, or 0
 * @param declared the nodes that an operator has told it are gone
 * @param evidence what it can show that earlier starts under its name have ended
 * @param predecessor the earlier start whose disk it has, if it knows of one
 * @param pulse the one on its disk
 */
public record Report(
    Member member,
    Stage stage,
    long cluster,
    long saved,
    long released,
    long settled,
    long voting,
    boolean leading,
    boolean diskFailing,
    List<String> declared,
    Evidence evidence,
    Optional<NodeId> predecessor,
    Pulse pulse) {}
