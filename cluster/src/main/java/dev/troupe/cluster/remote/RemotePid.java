package dev.troupe.cluster.remote;

import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Addressing;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.MessagingEngine;
import dev.troupe.process.spi.Porter;
import dev.troupe.process.spi.Watch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process on another node. It hands each request to the session of the moment. */
sealed class RemotePid<M> extends AnyPid<M> {
  /** Takes the reply to a call that a process of that node has made. */
  static final class ForReply<M> extends RemotePid<M> {
    private final long caller;

    ForReply(Peer peer, NodeId node, long number, long caller) {
      super(peer, node, number);
      this.caller = caller;
    }

    @Override
    public AnyPid<?> process() {
      return new RemotePid<>(peer, node(), caller);
    }
  }

  /** The pid in the signal of a link, if that death was a loss. It equals the plain one. */
  private static final class Victim<M> extends RemotePid<M> {
    Victim(Peer peer, NodeId node, long number) {
      super(peer, node, number);
    }

    @Override
    public boolean isVictimOfAnotherNode() {
      return true;
    }
  }

  /**
   * One that has come to a name as a whole message, so that nothing has checked what it takes. It
   * equals the plain one.
   */
  static final class Unchecked<M> extends RemotePid<M> {
    Unchecked(RemotePid<?> plain) {
      super(plain.peer, plain.node(), plain.number());
    }
  }

  final Peer peer;

  private final NodeId node;
  private final long number;

  RemotePid(Peer peer, NodeId node, long number) {
    this.peer = peer;
    this.node = node;
    this.number = number;
  }

  @Override
  public NodeId node() {
    return node;
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public MessagingEngine engine() {
    return peer.peers.engine;
  }

  @Override
  public void deliver(M message, int bytes) {
    deliverFrom(Envelope.sender(), message, bytes);
  }

  @Override
  public void deliverFrom(long sender, M message, int bytes) {
    deliverAs(Addressing.BY_PID, sender, message, bytes);
  }

  @Override
  public void deliverAs(Addressing addressing, long sender, M message, int bytes) {
    Envelope.ofThread().send(this, addressing, sender, message, bytes);
  }

  @Override
  public boolean entrust(String name, Object message, int bytes, Porter.Outcome outcome) {
    return session() instanceof Session open
        && !open.throttle.isCongested()
        && Envelope.ofThread().entrust(open, name, message, bytes, outcome);
  }

  @Override
  public void requireSendable(M message) {
    Envelope.ofThread().check(this, message);
  }

  @Override
  public boolean isReachable() {
    return session() != null;
  }

  @Override
  public boolean isReachableSince(long nanoTime) {
    return session() instanceof Session session && nanoTime - session.openedAt >= 0;
  }

  @Override
  public void signalLoss(long sender) {
    Session session = session();
    if (session != null) {
      session.signalLossAtBothEnds(sender, number);
    }
  }

  @Override
  public void afterArrivalsFor(long receiver, Runnable then) {
    if (session() instanceof Session open) {
      open.held.afterMessagesFor(receiver, then);
    } else {
      then.run();
    }
  }

  @Override
  public void afterArrivalsFrom(long sender, Runnable then) {
    if (session() instanceof Session open) {
      open.arrivals.ask(sender, then);
    } else {
      then.run();
    }
  }

  @Override
  public void deliverAll(long sender, List<AnyPid<M>> receivers, M message, int bytes) {
    Envelope.ofThread().sendAll(receivers, sender, message, bytes);
  }

  @Override
  public void awaitRoom(int bytes) {
    Session session = session();
    if (session != null) {
      session.throttle.awaitRoom(bytes);
    }
  }

  @Override
  public void pace() {
    Session session = session();
    if (session != null) {
      session.throttle.holdBack();
    }
  }

  @Override
  public boolean holdsCallerBack() {
    Session session = session();
    return session != null && session.throttle.holdsCallerBack();
  }

  @Override
  public boolean isCongested() {
    Session session = session();
    return session != null && (session.throttle.isCongested() || session.credits.isFull(number));
  }

  @Override
  public boolean holdsBack(long sender, long bytes) {
    return session() instanceof Session open && open.throttle.holdsBack(sender, bytes);
  }

  @Override
  public void onLinksTurn(Runnable task) {
    if (session() instanceof Session open) {
      open.turns.add(task);
    } else {
      super.onLinksTurn(task);
    }
  }

  @Override
  public boolean admit(int bytes) {
    Session session = session();
    return session == null
        || (!session.throttle.isCongested() && session.credits.spend(number, bytes));
  }

  @Override
  public void overdraw(int messages, long bytes) {
    signal(new SessionControl.Overdraft(number, messages, bytes));
  }

  @Override
  public void onDropped(long sender, String name) {
    signal(new SessionControl.Dropped(sender, number, name));
  }

  @Override
  public void onEnding(long linked) {
    signal(new SessionControl.Ending(linked, number));
  }

  @Override
  public void watch(Watch watch) {
    Session likely = session();
    if (likely != null && likely.watched.join(this, watch)) {
      return;
    }
    if (peer.lock.getInTurn(() -> addOrRefuse(watch))) {
      return;
    }
    try {
      watch.fire(this, Reason.NO_CONNECTION);
    } finally {
      peer.refusals.decrementAndGet();
    }
  }

  private boolean addOrRefuse(Watch watch) {
    Session session = peer.establishedWith(node);
    if (session != null) {
      session.watched.add(this, watch);
    } else {
      peer.refusals.incrementAndGet();
    }
    return session != null;
  }

  @Override
  public void unwatch(Watch watch) {
    Session session = session();
    if (session != null && session.watched.leave(this, watch)) {
      session.watched.lingerIfUnused(this);
    }
  }

  @Override
  public boolean linkFrom(AnyPid<?> local) {
    peer.lock.runInTurn(
        () -> {
          Session session = peer.establishedWith(node);
          if (session != null) {
            session.links.link(local, this);
          } else {
            local.linkBroken(this, Reason.NO_CONNECTION);
          }
        });
    return true;
  }

  @Override
  public void unlinkFrom(AnyPid<?> local) {
    peer.lock.runInTurn(
        () -> {
          Session session = session();
          if (session != null) {
            session.links.unlink(local.number(), number);
          }
        });
  }

  @Override
  public void linkBroken(AnyPid<?> local, Reason reason) {
    boolean loss = local.isVictimOfAnotherNode() || peer.peers.isDueToClosing(reason);
    peer.lock.runInTurn(
        () -> {
          Session session = session();
          if (session != null) {
            session.links.ended(local.number(), number, reason, loss);
          }
        });
  }

  @Override
  public void exitFrom(AnyPid<?> sender, Reason reason) {
    signal(new SessionControl.Exit(sender.number(), number, reason));
  }

  @Override
  public void terminate(Reason reason) {
    signal(new SessionControl.Terminate(number, reason));
  }

  AnyPid<M> asVictim() {
    return new Victim<>(peer, node, number);
  }

  @Nullable Session session() {
    return peer.sessionWith(node);
  }

  private void signal(SessionControl control) {
    Session session = session();
    if (session != null) {
      session.send(control);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RemotePid<?> that && number == that.number && node.equals(that.node);
  }

  @Override
  public int hashCode() {
    return Long.hashCode((number + node.incarnation()) * 0x9E37_79B9_7F4A_7C15L);
  }

  @Override
  public String toString() {
    return "<" + node.name() + "." + number + ">";
  }
}
