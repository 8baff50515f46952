package dev.troupe.names.route;

import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.runtime.AnyPid;
import org.jspecify.annotations.Nullable;

/**
 * A message by name, from its send until it is delivered or dropped. Its sender's lock guards it.
 */
final class SendByName implements Send, Parcel {
  final Mail mail;
  final Route<?> route;
  final String name;
  final boolean isOffered;

  /** Whether a lobby has it, or has failed it and {@link LossSignals} is not done with it yet. */
  boolean inLobby;

  private final Sender sender;
  private final long number;
  private final Object message;
  private final int bytes;
  private final long lateAt;
  private final long newestMonitor;
  private long deadline;

  SendByName(
      Sender sender,
      long number,
      Mail mail,
      Object message,
      int bytes,
      long lateAt,
      boolean isOffered) {
    this.isOffered = isOffered;
    this.sender = sender;
    this.number = number;
    this.mail = mail;
    this.message = message;
    this.bytes = bytes;
    route = mail.route();
    name = route.name();
    this.lateAt = lateAt;
    deadline = route.deadline();
    newestMonitor = route.routes.monitors.newest();
  }

  /** Whether it only stands for the sends of an earlier run, or for a monitor. */
  boolean isPlace() {
    return message instanceof Place;
  }

  @Override
  public @Nullable Place monitorsPlace() {
    return message instanceof Place place && place.isForMonitor() ? place : null;
  }

  /** Call this only while it is in no lobby. */
  void waitAtLeastUntil(long time) {
    deadline = Math.max(deadline, time);
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public int bytes() {
    return bytes;
  }

  @Override
  public long lateAt() {
    return lateAt;
  }

  @Override
  public Sender sender() {
    return sender;
  }

  @Override
  public boolean isMessage() {
    return true;
  }

  @Override
  public boolean isWanted() {
    return !sender.wasKilled();
  }

  @Override
  public long deadline() {
    return deadline;
  }

  @Override
  public void hand(Binding binding) {
    sender.onHolderFound(this, binding);
  }

  @Override
  public void fail(Reason reason) {
    sender.onNoHolder(this, reason);
  }

  /**
   * Only now is it known whether the message has to be encoded, and it is too late to throw in the
   * sender. So one that cannot be is a loss between two processes, and signalled to both.
   */
  void deliverTo(AnyPid<Object> holder) {
    try {
      mail.deliver(holder, sender.author.number(), message, bytes);
    } catch (InvalidMessageException unfit) {
      route.routes.router.onUnsendable(route, unfit);
      if (drop(Reason.Crashed.by(unfit))) {
        holder.signalLoss(sender.author.number());
      }
    }
  }

  /** Tells whoever must know. Returns true unless the send has an outcome of its own for that. */
  boolean drop(Reason reason) {
    route.routes.router.onDropped(route, reason);
    if (mail.fail(reason)) {
      return false;
    }
    if (sender.author instanceof Author.AProcess(Pid<?> pid)) {
      route.engine().tell(pid, new Undelivered(route, message, reason));
    }
    // Any other reason would tell a monitor that the holder has died of it.
    Reason signal = reason == Reason.NO_PROCESS ? reason : Reason.NO_CONNECTION;
    route.routes.monitors.onDropped(route.id(), sender.author.number(), newestMonitor, signal);
    return true;
  }
}
