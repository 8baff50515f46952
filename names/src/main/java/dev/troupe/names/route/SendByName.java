package dev.troupe.names.route;

import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.Undelivered;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.SenderOutbox;
import dev.troupe.process.time.ProcessTiming;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A message by name that could not leave at once.
 *
 * <p>Invariant: from when it is given a holder until it leaves, it stays inside that binding. So a
 * recall waits for it, and it never needs a second holder.
 */
sealed class SendByName extends BufferedSend permits EntrustedSend {
  private final Mail mail;
  private final Object message;
  private final int bytes;
  private final long sentAt;
  private final long newestMonitor;
  private final @Nullable SendTrail trail;
  private @Nullable Binding binding;

  SendByName(SenderOutbox outbox, Mail mail, Object message, int bytes) {
    super(outbox, mail.route(), bytes, mail.route().deadline());
    this.mail = mail;
    this.message = message;
    this.bytes = bytes;
    sentAt = route.engine().nanoTime();
    newestMonitor = route.routes.monitors.newest();
    trail = SendTrail.ofCaller(route.engine());
  }

  /** Runs on the sender's thread, and may throw. */
  void send() {
    add();
    try {
      dispatch();
    } catch (NameUnavailableException full) {
      cancel();
      mail.refuse(full);
    }
  }

  @Override
  void hand(Binding found, boolean inCrowd) {
    if (isUnresolved()) {
      found.enterAgain();
      binding = found;
      resolve(found.holder, inCrowd);
    }
  }

  /**
   * Only now is it known whether the message has to be encoded, and it is too late to throw in the
   * sender. So one that cannot be is a loss between two processes, and signalled to both.
   */
  @Override
  protected void leave() {
    Binding entered = Objects.requireNonNull(binding);
    AnyPid<Object> holder = entered.holder;
    try {
      extendTrailTo(holder.node());
      mail.deliver(holder, outbox().sender(), message, bytes);
      boundTheWait(entered);
    } catch (InvalidMessageException unfit) {
      route.routes.router.onUnsendable(route, unfit);
      if (tell(Reason.Crashed.by(unfit))) {
        holder.signalLoss(outbox().sender());
      }
    } finally {
      entered.leave();
    }
  }

  /** Unless the replicas have said that there is none, the name may have a holder all the same. */
  @Override
  protected void onDropped(Reason reason) {
    if (binding != null) {
      binding.leave();
    }
    if (reason == Reason.KILLED) {
      mail.fail(reason); // The news of its sender's death tells all others.
    } else if (tell(reason) && reason != Reason.NO_PROCESS) {
      outbox().signalLoss(route.name());
    }
  }

  /**
   * Only a fault makes a look-up this long. If more of them keep a successor from starting, the
   * message would have no fate in time. So it is then signalled as lost, though it may be handled.
   */
  private void boundTheWait(Binding to) {
    long waited = route.engine().nanoTime() - sentAt;
    if (waited > ProcessTiming.AFTER_THE_END.toNanos()) {
      Runnable signal =
          () -> {
            if (to.isUnstarted() && !to.isLost()) {
              mail.fail(Reason.NO_CONNECTION);
              if (!(mail instanceof NameCall)) {
                fireMonitors(Reason.NO_CONNECTION);
              }
            }
          };
      var _ = route.routes.router.after(NamesTiming.FATE.toNanos() - waited, signal);
    }
  }

  /**
   * Tells the sender of a drop. Returns true unless the send has an outcome of its own for that.
   */
  private boolean tell(Reason reason) {
    route.routes.router.onDropped(route, reason);
    if (mail.fail(reason)) {
      return false;
    }
    outbox().tell(new Undelivered(route, message, reason), sentAt);
    // Any other reason would tell a monitor that the holder has died of it.
    fireMonitors(reason == Reason.NO_PROCESS ? reason : Reason.NO_CONNECTION);
    return true;
  }

  final void extendTrailTo(NodeId node) {
    if (trail != null && !node.equals(route.engine().id())) {
      trail.extendTo(node);
    }
  }

  final void fireMonitors(Reason reason) {
    route.routes.monitors.onDropped(route.id(), outbox().sender(), newestMonitor, reason);
  }
}
