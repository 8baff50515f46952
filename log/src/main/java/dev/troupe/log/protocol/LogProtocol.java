package dev.troupe.log.protocol;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Intake;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.log.holder.Holder;
import dev.troupe.log.holder.OpenLog;
import dev.troupe.log.seat.Acceptor;
import dev.troupe.log.seat.FormerSeats;
import dev.troupe.log.seat.Merges;
import dev.troupe.log.seat.Seats;
import dev.troupe.log.store.Store;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answers;
import dev.troupe.log.wire.LogMessage.Compare;
import dev.troupe.log.wire.LogMessage.Compared;
import dev.troupe.log.wire.LogMessage.Declined;
import dev.troupe.log.wire.LogMessage.Requests;
import dev.troupe.process.NodeId;
import dev.troupe.state.disk.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * One fenced log for each name, on that name's group. There is no leader: the name's holder writes
 * straight to the seats. See {@link OpenLog} for what that promises, and {@link Seats} for how it
 * survives restarts and changes of the group.
 */
public final class LogProtocol implements Protocol<LogMessage> {
  public static final String NAME = "log";

  /**
   * How this node's seats are.
   *
   * @param withoutVote how many have yet to merge before they count
   * @param awaited the nodes without which some merge cannot go on
   * @param excused the nodes that it has not waited for, after a power cut
   */
  public record Condition(int withoutVote, List<String> awaited, List<String> excused) {}

  public final Holder holder;
  public final Intake intake;
  private final Host<LogMessage> host;
  private final Store store;
  private final Seats seats;
  private final Acceptor acceptor;
  private final Merges merges;
  private final FormerSeats formerSeats;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private boolean hasView;
  private volatile long settledView;
  private volatile int members;
  private volatile Condition condition = new Condition(0, List.of(), List.of());

  /**
   * Makes the protocol.
   *
   * @param copies how many disks a commit must be on before it is acknowledged
   * @param renewSeats asks for a view in which this start takes all its seats anew
   */
  public LogProtocol(
      Host<LogMessage> host,
      Storage storage,
      int copies,
      LongSupplier wallMillis,
      Runnable renewSeats) {
    this.host = host;
    intake = new Intake(host::execute);
    seats = new Seats(host.self().id(), renewSeats);
    store = new Store(host, storage, this::onStoreLost);
    acceptor = new Acceptor(host, seats, store);
    merges = new Merges(host, seats, store, this::onProgress);
    formerSeats = new FormerSeats(host, seats, store);
    holder = new Holder(host, seats, copies, wallMillis);
  }

  /**
   * The newest view after which a group may change again, as far as this node goes. Thread-safe.
   */
  public long settledView() {
    return settledView;
  }

  /** How many members the cluster has, as of a moment ago. Thread-safe. */
  public int members() {
    return members;
  }

  /** As of a moment ago. Thread-safe. */
  public Condition condition() {
    return condition;
  }

  /** See {@link Store#isFailing}. */
  public boolean isDiskFailing() {
    return store.isFailing();
  }

  /**
   * Completes, in a step, once each of this node's seats votes, or waits for a node that is away.
   * Thread-safe.
   */
  public CompletableFuture<Boolean> whenReady() {
    return ready.copy();
  }

  @Override
  public void onMessage(NodeId from, LogMessage message) {
    switch (message) {
      case Requests requests -> requests.all().forEach(it -> acceptor.onRequest(from, it));
      case Answers answers -> answers.all().forEach(it -> holder.onAnswer(from, it));
      case Compare request -> merges.onCompare(from, request);
      case Compared answer -> merges.onCompared(answer);
      case Declined answer -> merges.onDeclined(answer);
    }
  }

  @Override
  public void onPeerUp(Member peer) {
    holder.onPeerUp(peer.id());
    merges.onPeerUp(peer.id());
  }

  @Override
  public void onPeerDown(NodeId peer) {
    holder.onPeerDown(peer);
    merges.onPeerDown(peer);
  }

  @Override
  public void onView(View view) {
    if (!hasView) {
      hasView = true;
      formerSeats.start();
      merges.start();
    }
    members = view.members().size();
    seats.onView(view);
    formerSeats.onView();
    holder.onView();
    merges.review();
  }

  private void onStoreLost() {
    seats.onStoreLost();
    merges.review();
  }

  private void onProgress() {
    settledView = seats.settledView();
    condition = new Condition(merges.withoutVote(), merges.awaited(), merges.excused());
    if (condition.withoutVote() == 0 || (merges.hasWaited() && merges.areAllWaiting())) {
      ready.complete(true);
    }
  }
}
