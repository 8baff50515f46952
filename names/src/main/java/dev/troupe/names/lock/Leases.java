package dev.troupe.names.lock;

import dev.troupe.names.rpc.NamesRpc;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This node's leases: one with each replica that it has ever claimed from.
 *
 * <p>A lease ends with its stream, since claims and releases may have been lost. The next lease
 * claims everything anew, and whatever was left under the old one runs out by itself.
 */
final class Leases {
  private final NamesRpc rpc;
  private final Runnable onChange;
  private final Map<NodeId, Lease> current = new LinkedHashMap<>();

  /** Replicas that have not answered since their last lease was given up. */
  private final Set<NodeId> silent = new LinkedHashSet<>();

  private final Map<Lease, LockBatcher> batchers = new HashMap<>();
  private boolean renewed;
  private long count;
  private long nextRenewal;

  /** {@code onChange} runs when a lease has opened or closed. */
  Leases(NamesRpc rpc, Runnable onChange) {
    this.rpc = rpc;
    this.onChange = onChange;
  }

  /** The open lease with the node {@code name}, if any. One is asked for if there is none. */
  @Nullable Lease with(String name) {
    NodeId replica = rpc.reachable(name);
    if (replica == null) {
      return null;
    }
    Lease lease = current.get(replica);
    if (lease == null) {
      open(replica);
      return null;
    }
    return lease.isOpen() ? lease : null;
  }

  /** Where to speak under a lease that is open. */
  LockBatcher batcherOf(Lease lease) {
    return batchers.computeIfAbsent(lease, _ -> new LockBatcher(rpc, lease));
  }

  /** Whether any lease may have been extended since this was last asked. */
  boolean takeNews() {
    boolean news = renewed;
    renewed = false;
    return news;
  }

  boolean isResponsive(NodeId node) {
    return hasAnsweredWithin(node, LeaseTerms.UNRESPONSIVE);
  }

  /** Whether it may only be late: its lease, or the time to open one, has not run out. */
  boolean mayStillAnswer(NodeId node) {
    return hasAnsweredWithin(node, LeaseTerms.AT_HOLDER);
  }

  private boolean hasAnsweredWithin(NodeId node, long nanos) {
    Lease lease = current.get(node);
    return rpc.isUp(node)
        && !silent.contains(node)
        && (lease == null || lease.silence(rpc.now()) < nanos);
  }

  void onRenewed(NodeId from, NamesMessage.Renewed renewal) {
    renewed = true;
    Lease lease = current.get(from);
    if (lease != null && lease.number == renewal.lease()) {
      boolean wasOpen = lease.isOpen();
      lease.onRenewed(renewal, rpc.view().number());
      silent.remove(from);
      if (lease.isOpen() != wasOpen) {
        onChange.run();
      }
    }
  }

  void onExpired(NodeId from, NamesMessage.Expired expired) {
    Lease lease = current.get(from);
    if (lease != null && lease.number == expired.lease()) {
      replace(lease);
    }
  }

  void onView() {
    renewed = true;
    current.values().forEach(lease -> lease.onView(rpc.view().number()));
  }

  void onPeerDown(NodeId peer) {
    silent.remove(peer);
    Lease lease = current.remove(peer);
    if (lease != null) {
      close(lease);
      onChange.run();
    }
  }

  void tick(long now) {
    if (now < nextRenewal) {
      return;
    }
    nextRenewal = now + LeaseTerms.BETWEEN_RENEWALS - LockHolder.TICK.toNanos() / 2;
    for (Lease lease : List.copyOf(current.values())) {
      if (lease.silence(now) > LeaseTerms.AT_REPLICA + LeaseTerms.UNRESPONSIVE) {
        silent.add(lease.replica);
        replace(lease);
      } else {
        renew(lease);
      }
    }
  }

  private void close(Lease lease) {
    lease.close();
    batchers.remove(lease);
  }

  private void replace(Lease lease) {
    close(lease);
    open(lease.replica);
    onChange.run();
  }

  private void open(NodeId replica) {
    var lease = new Lease(replica, ++count, rpc.now());
    current.put(replica, lease);
    renew(lease);
  }

  private void renew(Lease lease) {
    NamesMessage.Renew renew = lease.nextRenewal(rpc.now());
    if (lease.isOpen()) {
      rpc.sendRoutinely(lease.replica, renew);
    } else {
      rpc.sendUrgently(lease.replica, renew);
    }
  }
}
