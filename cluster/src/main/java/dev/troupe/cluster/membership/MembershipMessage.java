package dev.troupe.cluster.membership;

import dev.troupe.cluster.consensus.Packet;
import dev.troupe.cluster.view.Address;
import java.util.List;

/** What nodes say to each other about membership. */
public sealed interface MembershipMessage {
  /** The sender's report. Whoever leads, or knows more, answers. */
  record Tell(Report report) implements MembershipMessage {}

  /** A report that wants no answer. It may have been relayed. */
  record Answer(Report report) implements MembershipMessage {}

  /** You have reported this pulse, but an earlier start on your folder had a later one. */
  record RolledBack(FolderPulse reported) implements MembershipMessage {}

  /** Please pass my report on to these nodes, which I cannot reach. */
  record Relay(List<String> names, Report report) implements MembershipMessage {}

  /** Please send what you have that is newer than my released and known agreements. */
  record Fetch(long released, long known) implements MembershipMessage {}

  /** An agreement that is on a majority of its voters' disks, and so may be used. */
  record Released(Change change) implements MembershipMessage {}

  /** An agreement that may never have been released. It is only good to restart from. */
  record Found(Change whole) implements MembershipMessage {}

  /** Between the voters of one epoch. */
  record Raft(long epoch, Packet packet) implements MembershipMessage {}

  /** Which nodes have you found? Asked by a node that wants to convene them. */
  record WhoIsThere() implements MembershipMessage {}

  /** The answer to {@link WhoIsThere}. */
  record Neighbours(List<Address> addresses) implements MembershipMessage {}

  /**
   * Unless you know of something newer than this base, stop voting and heed only this call.
   *
   * @param number the one that its proposal will have
   */
  record Convene(long call, long number, Change base) implements MembershipMessage {}

  /**
   * The answer to {@link Convene}.
   *
   * @param earlier the highest number that the sender's disk had promised before
   */
  record Promised(long call, long earlier, Evidence evidence) implements MembershipMessage {}

  /** If your promise stands, save this first agreement of a new epoch. */
  record Propose(long call, Change whole) implements MembershipMessage {}

  /** The answer to {@link Propose}. */
  record Accepted(long call) implements MembershipMessage {}
}
