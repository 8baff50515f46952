package dev.troupe.names.directory;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Tells members that are dead, or as good as dead, from those that only this node cannot reach. The
 * members in reach have no lease of theirs and are a majority of every group, so they hold no name.
 */
public final class LapsedMembers {
  private static final long BETWEEN_POLLS = Duration.ofMillis(500).toNanos();

  /** From a poll's questions until its answers count no more. */
  private static final long ANSWERS_LAST = Duration.ofSeconds(3).toNanos();

  private record Verdict(List<NodeId> lapsed, long until) {}

  private record Poll(Set<NodeId> awaited, Verdict ifAllAgree) {}

  private final NamesRpc rpc;
  private final LockHolder holder;

  /** By the time of their questions. */
  private final Map<Long, Poll> polls = new HashMap<>();

  private volatile Verdict verdict = new Verdict(List.of(), 0);
  private long nextPoll;

  public LapsedMembers(NamesRpc rpc, LockHolder holder) {
    this.rpc = rpc;
    this.holder = holder;
  }

  /** Thread-safe. */
  public boolean contains(NodeId member) {
    Verdict last = verdict;
    return rpc.now() < last.until() && last.lapsed().contains(member);
  }

  public void tick() {
    long now = rpc.now();
    if (now < nextPoll || !rpc.hasView()) {
      return;
    }
    nextPoll = now + BETWEEN_POLLS;
    polls.keySet().removeIf(sentAt -> now - sentAt >= ANSWERS_LAST);
    List<NodeId> members = rpc.view().members().values().stream().map(Member::id).toList();
    List<NodeId> missed = members.stream().filter(node -> !rpc.isUp(node)).toList();
    if (!missed.isEmpty() && reachesEveryGroup()) {
      poll(members.stream().filter(rpc::isUp).toList(), missed, now);
    }
  }

  public void onAllLapsed(NodeId from, NamesMessage.AllLapsed answer) {
    if (polls.get(answer.sentAt()) instanceof Poll poll
        && poll.awaited().remove(from)
        && poll.awaited().isEmpty()) {
      verdict = poll.ifAllAgree();
    }
  }

  private boolean reachesEveryGroup() {
    return IntStream.range(0, rpc.view().groups().size())
        .allMatch(shard -> holder.replicasOf(shard).haveResponsiveMajority());
  }

  /** A crowd of look-ups must not hold it up, or all that crowd is told that it is cut off. */
  private void poll(List<NodeId> peers, List<NodeId> missed, long now) {
    polls.put(now, new Poll(new HashSet<>(peers), new Verdict(missed, now + ANSWERS_LAST)));
    peers.forEach(peer -> rpc.sendUrgently(peer, new NamesMessage.LapsePoll(missed, now)));
  }
}
