package dev.troupe.cluster.remote;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.GatedLock;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Whoever goes by one node name, over all its incarnations and streams.
 *
 * <p>A process of an earlier incarnation is out of reach, and never called dead: a node can be
 * replaced while it runs on beyond a cut.
 *
 * <p>Its lock guards the tables of its session, and the change from one session to the next. A
 * process's lock may be taken inside it, but no watch is fired there, since that can lead to
 * another peer. Messages take no lock here. The network's thread takes it, so processes do so in
 * turn.
 */
final class Peer {
  final RemotePeers peers;

  /** Differs between the peers of one node. */
  final int index;

  final PendingSignals signals;
  final GatedLock lock = new GatedLock();

  /** Watches that found no session and are firing now. The next session must not overtake them. */
  final AtomicInteger refusals = new AtomicInteger();

  private volatile @Nullable Session session;

  /** The same until its signals are queued, which a worker may do a moment after detaching it. */
  private final AtomicReference<@Nullable Session> unended = new AtomicReference<>();

  /** Whether the other node is known to have opened its end of the session's stream. */
  private boolean established;

  Peer(RemotePeers peers, int index) {
    this.peers = peers;
    this.index = index;
    this.signals = new PendingSignals(peers.engine);
  }

  /** The open session with this incarnation, if there is one. */
  @Nullable Session sessionWith(NodeId node) {
    Session open = session;
    return open != null && open.node.incarnation() == node.incarnation() ? open : null;
  }

  /**
   * The session that may take a new link or monitor. Hold the lock.
   *
   * <p>A watch promises a signal for whatever the other node fails to send here. So it cannot hold
   * while that node may still be without a session, and dropping messages.
   */
  @Nullable Session establishedWith(NodeId node) {
    return established ? sessionWith(node) : null;
  }

  @Nullable Session session() {
    return session;
  }

  /**
   * From now on messages are sent, since the other end may take watches before this one does. The
   * network's thread only.
   */
  Session open(Stream stream) {
    if (unended.get() instanceof Session ending) {
      ending.finishEnding();
    }
    signals.finish();
    Session opened = new Session(this, stream);
    unended.set(opened);
    lock.run(() -> session = opened);
    return opened;
  }

  /** From now on links and monitors hold. The network's thread only, before the first frame. */
  void establish(Member member) {
    lock.run(() -> established = true);
    while (refusals.get() > 0) {
      Thread.yield(); // A watch's firing is brief, like holding the lock.
    }
    peers.events.publish(new NodeEvent.Up(member));
  }

  /** From now on nothing is added to the session's tables. Returns whether it was established. */
  boolean detach() {
    return lock.get(
        () -> {
          boolean wasEstablished = established;
          session = null;
          established = false;
          return wasEstablished;
        });
  }

  /** All signals of the session are queued, so the next has no need to wait for it. */
  void onEnded(Session ended) {
    unended.compareAndSet(ended, null);
  }
}
