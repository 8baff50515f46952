package dev.troupe.names.directory;

import dev.troupe.cluster.view.Member;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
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

  private final NamesRpc rpc;
  private final LockHolder holder;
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
    List<NodeId> members = rpc.view().members().values().stream().map(Member::id).toList();
    List<NodeId> missed = members.stream().filter(node -> !rpc.isUp(node)).toList();
    if (!missed.isEmpty() && reachesEveryGroup()) {
      poll(members.stream().filter(rpc::isUp).toList(), new Verdict(missed, now + ANSWERS_LAST));
    }
  }

  private boolean reachesEveryGroup() {
    return IntStream.range(0, rpc.view().groups().size())
        .allMatch(shard -> holder.replicasOf(shard).haveResponsiveMajority());
  }

  private void poll(List<NodeId> peers, Verdict ifAllAgree) {
    Set<NodeId> awaited = new HashSet<>(peers);
    for (NodeId peer : peers) {
      rpc.askIfRoom(
          peer,
          true,
          new NamesQuestion.HasLease(ifAllAgree.lapsed()),
          answer -> {
            if (answer == NamesAnswer.Plain.NO && awaited.remove(peer) && awaited.isEmpty()) {
              verdict = ifAllAgree;
            }
          });
    }
  }
}
