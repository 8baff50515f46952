package dev.troupe.log.retention;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.LogRegistrar;
import dev.troupe.cluster.view.View;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Keeps;
import dev.troupe.log.wire.LogMessage.Time;
import dev.troupe.log.wire.LogMessage.WhatTime;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Exchanges clocks and limits with all other nodes, so that no record is deleted on one node's
 * word. See {@link AgreedTime}, {@link AgreedLimits} and {@link CutoffRounds}. It is silent until
 * the cluster uses logs.
 */
public final class RetentionTerms {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);
  private static final int LOOKS_A_ROUND = 10;

  /** After so long without a look this node has been paused, and may have missed a raise. */
  private static final long PAUSE_NANOS = BETWEEN_LOOKS.multipliedBy(3).toNanos();

  /** Or it may have, once a round is overdue. */
  private static final long UNCONFIRMED_NANOS =
      BETWEEN_LOOKS.multipliedBy(LOOKS_A_ROUND).plus(LogTiming.QUESTION).toNanos();

  private final Host<LogMessage> host;
  private final AgreedTime time;
  private final Supplier<LogRegistrar> registrar;
  private final AgreedLimits limits = new AgreedLimits();
  private final Set<NodeId> peers = new LinkedHashSet<>();
  private final OwnLimits own = new OwnLimits();
  private volatile List<Cutoff.Rule> rules = List.of();
  private final CutoffRounds rounds = new CutoffRounds();
  private volatile Cutoff confirmed = Cutoff.NOTHING;
  private volatile long currentUntil;
  private long confirmedAt;
  private long lastAskedAt = Long.MIN_VALUE;
  private long viewNumber;
  private boolean hasDeclaredAll;
  private boolean isStarted;

  public RetentionTerms(
      Host<LogMessage> host, Supplier<LogRegistrar> registrar, LongSupplier wallMillis) {
    this.host = host;
    this.registrar = registrar;
    time = new AgreedTime(host::nanoTime, wallMillis);
    peers.add(host.self().id());
    currentUntil = host.nanoTime();
  }

  /** As far as this node knows. It is only a hint until it is {@link #confirm}ed. Thread-safe. */
  public Cutoff cutoff() {
    return new Cutoff(time.reached(), rules);
  }

  /** The last that most members have confirmed, which they do every few seconds. Thread-safe. */
  public Cutoff confirmed() {
    return confirmed;
  }

  /**
   * The one by which readers hide records. It hides nothing while this node may have missed a
   * raise. Thread-safe.
   */
  public Cutoff forReaders() {
    Cutoff now = cutoff();
    return host.nanoTime() - currentUntil < 0 ? now : Cutoff.NOTHING;
  }

  /**
   * Asks the members whether the rules of an earlier {@link #cutoff} still hold. {@code then} runs
   * on the holder's thread, within {@link LogTiming#QUESTION}. Thread-safe.
   */
  public void confirm(Cutoff noted, Consumer<Boolean> then) {
    host.execute(() -> askAll(noted, then));
  }

  private void askAll(Cutoff noted, Consumer<Boolean> then) {
    if (time.question().askedAt() == lastAskedAt) { // Or an earlier answer would count.
      host.schedule(Duration.ofMillis(1), () -> askAll(noted, then));
      return;
    }
    long began = host.nanoTime();
    WhatTime question = nextQuestion();
    rounds.begin(
        noted,
        question.askedAt(),
        isConfirmed -> {
          if (isConfirmed) {
            onConfirmed(noted, began);
          }
          then.accept(isConfirmed);
        });
    peers.forEach(peer -> host.send(peer, Lane.LIVE, question));
    host.schedule(LogTiming.QUESTION, () -> rounds.giveUpThrough(question.askedAt()));
  }

  private WhatTime nextQuestion() {
    WhatTime question = time.question();
    lastAskedAt = question.askedAt();
    return question;
  }

  private void onConfirmed(Cutoff noted, long began) {
    confirmed = noted;
    confirmedAt = began;
    if (began + PAUSE_NANOS - currentUntil > 0) {
      currentUntil = began + PAUSE_NANOS;
    }
  }

  /** The time of day for a new block. */
  public long stamp() {
    return time.stamp();
  }

  /** The time of day by most members' clocks, at a reading of the steady one. Thread-safe. */
  public long millisAt(long nanos) {
    return time.millisAt(nanos);
  }

  /** See {@link Time#agreedMillis}. Thread-safe. */
  public long agreedMillis() {
    return time.agreedMillis();
  }

  /** See {@link AgreedTime#peakMillis}. */
  public long peakMillis() {
    return time.peakMillis();
  }

  /** For how many milliseconds the stamps have had no step. Ask right after {@link #stamp}. */
  public long steadyFor() {
    return time.steadyFor();
  }

  /** This node asks to keep so much of each log whose name has the prefix. */
  public void declare(Bytes prefix, KeptLimits kept) {
    own.declare(prefix, kept);
    if (viewNumber > 0) {
      var _ = own.onRecord(limits::recorded);
      announceOwn();
    }
  }

  public void onView(View view) {
    boolean isFirst = viewNumber == 0;
    if (isFirst) {
      host.schedule(AgreedLimits.TO_DECLARE, this::onAllDeclared);
    }
    viewNumber = view.number();
    var members = new LinkedHashSet<>(view.members().keySet());
    members.removeAll(view.declared());
    time.onMembers(members);
    limits.onView(view, members);
    rounds.onView(viewNumber, members);
    if (own.onRecord(limits::recorded) || isFirst) {
      announceOwn();
    }
    review();
    if (!isStarted && view.logs().since() > 0) {
      isStarted = true;
      peers.forEach(this::tell);
      look(0);
    }
  }

  public void onPeerUp(NodeId peer) {
    peers.add(peer);
    if (isStarted) {
      tell(peer);
      host.send(peer, Lane.LIVE, nextQuestion());
    }
  }

  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    if (peers.stream().noneMatch(it -> it.name().equals(peer.name()))) {
      time.forget(peer.name());
      limits.onAway(peer.name());
      review();
    }
  }

  public void onKeeps(NodeId from, Keeps keeps) {
    limits.onSaid(from.name(), keeps, host.nanoTime());
    review();
  }

  public void onTime(NodeId from, Time answer) {
    time.onTime(from.name(), answer);
    rounds.onTime(from.name(), answer, rules);
  }

  private void look(int looksLeft) {
    boolean asks = looksLeft == 0 || time.hasStepped();
    if (asks) {
      time.beginRound();
      review();
    }
    long now = host.nanoTime();
    boolean isCurrent = now - currentUntil < 0 && now - confirmedAt < UNCONFIRMED_NANOS;
    if (isCurrent) {
      currentUntil = now + PAUSE_NANOS;
    }
    if (asks || !isCurrent) {
      askAll(cutoff(), _ -> {});
    }
    var _ = time.stamp(); // So that a step is seen when it happens, also on a quiet node.
    host.schedule(BETWEEN_LOOKS, () -> look((asks ? LOOKS_A_ROUND : looksLeft) - 1));
  }

  private void onAllDeclared() {
    hasDeclaredAll = true;
    recordOwn();
  }

  private void announceOwn() {
    recordOwn();
    if (isStarted) {
      peers.forEach(this::tell);
    }
  }

  private void recordOwn() {
    registrar.get().recordLimits(RecordedLimits.named(own.all()), hasDeclaredAll);
  }

  private void tell(NodeId peer) {
    host.send(peer, Lane.LIVE, new Keeps(own.all(), viewNumber));
  }

  private void review() {
    rules = limits.rulesAt(host.nanoTime());
  }
}
