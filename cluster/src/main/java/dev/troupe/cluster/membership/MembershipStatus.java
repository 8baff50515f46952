package dev.troupe.cluster.membership;

import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * What one node knows about membership, for an operator.
 *
 * @param view the number of the newest view that it has heard of, or 0
 * @param epoch the number of the view with which these voters began
 * @param leader empty if none has been heard from in the last 3 s
 * @param waitingFor in words, why it is not a member or has no leader
 * @param members those of that view
 * @param removed the nodes that were removed while silent, or replaced by a start on another disk,
 *     and have not handed over what they store
 * @param diskFailing whether its last write of the view or of its pulse has failed, or has hung for
 *     20 s
 */
public record MembershipStatus(
    Stage stage,
    long view,
    long epoch,
    List<NodeId> voters,
    Optional<NodeId> leader,
    Optional<String> waitingFor,
    List<Member> members,
    List<NodeId> removed,
    boolean diskFailing) {}
