package dev.troupe.names.keeping;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.lock.LockHolder;
import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether every member has been in touch for so long that the ledger's replicas should agree. Until
 * then, the only copy left of a start or a stop may lie on any of them.
 *
 * <p>They need not be in touch with this node. If it has long missed the same members, it takes the
 * word of another that reaches them all, or one cut link would keep its share of the processes
 * down.
 */
final class ClusterStability {
  /**
   * By then every other node has noticed it too, if the members that are missed are really away.
   */
  private static final long BEFORE_ASKING = Duration.ofSeconds(10).toNanos();

  private static final long BETWEEN_QUESTIONS = Duration.ofSeconds(1).toNanos();
  private static final long ANSWER_LASTS = Duration.ofSeconds(2).toNanos();

  /** A member that had started this long before any was missed has long had its copies. */
  private static final long TO_CATCH_UP = Duration.ofSeconds(30).toNanos();

  private static final long FOUNDING_VIEW = 1;

  private final NamesRpc rpc;
  private final LockHolder holder;
  private long from;
  private List<NodeId> missed = List.of();
  private long changedAt;
  private long nextQuestion;

  /** When a member was first missed, after a time in which none was. */
  private long troubledSince;

  /** The starts of the members, and when they last changed. */
  private Set<NodeId> starts = Set.of();

  private long startsChangedAt = Long.MIN_VALUE;

  /** The node that has last said that it is calm. */
  private @Nullable NodeId witness;

  private long vouchedUntil;

  ClusterStability(NamesRpc rpc, LockHolder holder) {
    this.rpc = rpc;
    this.holder = holder;
  }

  boolean prevails() {
    long now = rpc.now();
    return now >= from || now < vouchedUntil;
  }

  /**
   * Whether one or two members are missed, and the others have been in touch for so long that they
   * agree. Every confirmed write has a copy among them, unless a disk has been lost. So none of
   * them may have restarted, or joined, since well before the trouble began.
   */
  boolean prevailsButForAFew() {
    return !missed.isEmpty()
        && missed.size() < Group.HOMES
        && rpc.now() >= changedAt + NamesTiming.TO_CALM_DOWN.toNanos()
        && startsChangedAt < troubledSince - TO_CATCH_UP
        && rpc.peers().stream().allMatch(rpc.view()::holds);
  }

  /** The names of the members that are missed, if the ledger is believed without them. */
  Set<String> dispensable() {
    return !prevails() && prevailsButForAFew() ? missedNames() : Set.of();
  }

  /** The names of the members that are out of touch with this node. */
  Set<String> missedNames() {
    return missed.stream().map(NodeId::name).collect(Collectors.toSet());
  }

  void onView(View view) {
    Set<NodeId> next = members().collect(Collectors.toSet());
    if (!next.equals(starts) && view.number() != FOUNDING_VIEW) {
      startsChangedAt = rpc.now();
    }
    starts = next;
  }

  /** Answers a {@link NamesQuestion.IsCalm}, from what this node has seen itself. */
  boolean isSeenHere(long view) {
    return rpc.hasView() && rpc.view().number() == view && rpc.now() >= from;
  }

  void disturb() {
    changedAt = rpc.now();
    from = changedAt + NamesTiming.TO_CALM_DOWN.toNanos();
    vouchedUntil = 0;
  }

  void tick() {
    if (!rpc.hasView()) {
      return;
    }
    List<NodeId> silent = members().filter(node -> !holder.isResponsive(node)).toList();
    if (!silent.equals(missed)) {
      troubledSince = missed.isEmpty() ? rpc.now() : troubledSince;
      missed = silent;
      disturb();
    }
    long now = rpc.now();
    if (!missed.isEmpty()) {
      from = now + NamesTiming.TO_CALM_DOWN.toNanos();
      if (now >= Math.max(nextQuestion, changedAt + BEFORE_ASKING)) {
        nextQuestion = now + BETWEEN_QUESTIONS;
        ask(now);
      }
    }
  }

  private void ask(long now) {
    List<NodeId> others =
        members().filter(node -> !missed.contains(node) && !node.equals(rpc.self())).toList();
    if (others.isEmpty()) {
      return;
    }
    NodeId asked =
        witness != null && others.contains(witness)
            ? witness
            : others.get(rpc.random().nextInt(others.size()));
    rpc.ask(
        asked,
        new NamesQuestion.IsCalm(rpc.view().number()),
        answer -> {
          boolean vouches = answer == NamesAnswer.Plain.YES && changedAt < now;
          witness = vouches ? asked : null;
          vouchedUntil = vouches ? now + ANSWER_LASTS : 0;
        });
  }

  private Stream<NodeId> members() {
    return rpc.view().members().values().stream().map(Member::id);
  }
}
