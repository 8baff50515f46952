package dev.troupe.log.protocol;

import dev.troupe.cluster.protocol.HedgeBudget;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Intake;
import dev.troupe.cluster.protocol.LogRegistrar;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.log.holder.LogHolder;
import dev.troupe.log.holder.OpenLog;
import dev.troupe.log.retention.RetentionTerms;
import dev.troupe.log.seat.Rosters;
import dev.troupe.log.time.Silences;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answers;
import dev.troupe.log.wire.Verdict;
import dev.troupe.process.NodeId;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Opens and commits the {@linkplain OpenLog logs that this node holds}, and agrees on the time that
 * it stamps on them. It has a thread of its own, so no commit waits here for reads, merges or
 * repairs. To the {@link LogProtocol} of its own node it is a holder like any other.
 */
public final class HolderProtocol implements Protocol<LogMessage> {
  public static final String NAME = LogMessage.HOLDER;

  /** In commits. The spare must later ask three homes whether they have it, and delete it. */
  private static final int COST_OF_A_HEDGE = 10;

  public final LogHolder holder;
  public final RetentionTerms retention;
  public final Intake intake;

  /** A seat that stores commits is not silent. Its replies to questions wait behind those. */
  final Silences silences = new Silences();

  private final Host<LogMessage> host;

  /** {@code registrar} is first needed with the first view. */
  public HolderProtocol(
      Host<LogMessage> host,
      LogSettings settings,
      LongSupplier wallMillis,
      Supplier<LogRegistrar> registrar) {
    this.host = host;
    intake = new Intake(host::execute);
    retention = new RetentionTerms(host, registrar, wallMillis);
    var hedges = new HedgeBudget(COST_OF_A_HEDGE);
    holder = new LogHolder(host, hedges, settings.copies(), settings.cluster(), wallMillis);
  }

  /** Whether a seat wants no more records. Thread-safe. */
  void onSpace(NodeId seat, boolean isFull) {
    host.execute(() -> holder.onSpace(seat, isFull));
  }

  @Override
  public void onMessage(NodeId from, LogMessage message) {
    switch (message) {
      case LogMessage.AllStored stored -> onAnswers(from, stored.answers());
      case Answers answers -> onAnswers(from, answers);
      case LogMessage.Keeps keeps -> retention.onKeeps(from, keeps);
      case LogMessage.Time answer -> retention.onTime(from, answer);
      default -> throw new IllegalArgumentException("A holder has got " + message.getClass());
    }
  }

  private void onAnswers(NodeId from, Answers answers) {
    if (answers.all().getLast() instanceof Verdict.Stored) {
      silences.onAnswer(from, host.nanoTime());
    }
    holder.onAnswers(from, answers);
  }

  @Override
  public void onPeerUp(Member peer) {
    retention.onPeerUp(peer.id()); // So a seat has told its time before it answers an opening.
    holder.onPeerUp(peer);
  }

  @Override
  public void onPeerDown(NodeId peer) {
    retention.onPeerDown(peer);
    holder.onPeerDown(peer);
    silences.forget(peer);
  }

  @Override
  public void onView(View view) {
    retention.onView(view);
    holder.onView(Rosters.in(view));
  }
}
