package dev.troupe.state.write;

import dev.troupe.cluster.protocol.HedgeBudget;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.NotStored;
import dev.troupe.state.message.StateMessage.Put;
import dev.troupe.state.message.StateMessage.Stored;
import dev.troupe.state.message.WriteUrgency;
import dev.troupe.state.peer.BatchingOutbox;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.peer.TimeoutCheck;
import dev.troupe.state.time.StateTiming;
import dev.troupe.state.write.DeltaDelivery.Copy;
import dev.troupe.state.write.DeltaDelivery.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Brings deltas to disks.
 *
 * <p>Invariant: a delta is acknowledged only when three distinct nodes have said that they synced
 * it. It goes to the homes of its shard, and for each that is slow or away to another node as well.
 * It is refused only if every node that it went to declined it as being of the wrong type; if just
 * some do, it is sent to them again unchecked, since repair would bring it there anyway.
 *
 * <p>Invariant: if no home is among the three, each of them has made itself known as a {@linkplain
 * dev.troupe.state.peer.Holders holder}.
 */
public final class WriteCoordinator {
  private static final Duration TIMEOUT = State.WRITE_DEADLINE;

  /** Enough to pass over a slow node, and then a slow stand-in. */
  private static final long FOR_STAND_INS = 2 * StateTiming.SLOW_HEDGE.toNanos();

  /** A slow home with more than this on its way is left to repair. */
  private static final int MAX_BACKLOG = 1 << 20;

  /**
   * With so many of its kind in flight, a write waits for nothing: their callers may be waiting
   * too.
   */
  private static final int MANY_PACED = 32;

  /** The same for the weight of those that may linger. */
  private static final int MANY_LINGERING = 1024;

  /** For so long after two writes have overlapped, a lingering one is taken for part of a flow. */
  private static final long FLOW_LASTS = Duration.ofMillis(100).toNanos();

  /** {@code oldest} is the least number of its deliveries. */
  private record Batch(List<Copy> copies, long oldest) {}

  private static final class Link {
    final Map<Long, Batch> batches = new LinkedHashMap<>();
    long quietSince;

    /** The newest batch that was forgotten unanswered, and the oldest delivery in any such. */
    long forgottenBatch;

    long forgottenDelivery = Long.MAX_VALUE;

    void forgetBefore(long time) {
      for (var oldestFirst = batches.entrySet().iterator(); oldestFirst.hasNext(); ) {
        var batch = oldestFirst.next();
        if (batch.getValue().copies.getLast().sentAt - time >= 0) {
          return;
        }
        forgottenBatch = batch.getKey();
        forgottenDelivery = Math.min(forgottenDelivery, batch.getValue().oldest);
        oldestFirst.remove();
      }
    }

    /** A stream keeps its order, so an answer shows that all earlier batches have arrived too. */
    void onAnswer(long batch) {
      if (batch >= forgottenBatch) {
        forgottenDelivery = Long.MAX_VALUE;
      }
    }

    long oldestUnanswered() {
      return batches.values().stream()
          .mapToLong(Batch::oldest)
          .reduce(forgottenDelivery, Math::min);
    }
  }

  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final int copies;
  private final BatchingOutbox<Copy> outbox;
  private final TimeoutCheck check;
  private final Set<DeltaDelivery> deliveries = new LinkedHashSet<>();
  private final Map<NodeId, Link> links = new HashMap<>();
  private final HedgeBudget hedges = new HedgeBudget();
  private final BitSet enlisted = new BitSet();
  private long lastBatch;
  private long begun;
  private int paced;
  private int lingering;
  private long overlappedAt;

  /** A delta is acknowledged when it is on {@code copies} disks. */
  public WriteCoordinator(Host<StateMessage> host, StatePeers peers, int copies) {
    this.host = host;
    this.peers = peers;
    this.copies = copies;
    outbox = new BatchingOutbox<>(host, this::sendBatch);
    check = new TimeoutCheck(host, this::check);
    overlappedAt = host.nanoTime() - FLOW_LASTS;
  }

  /**
   * Starts a delivery, which ends in a later step. Callers bound their number.
   *
   * @param deadline by the host's clock. It goes on for long enough to try other nodes even so
   * @param done is also told the earlier rows that the delta's have displaced
   */
  void write(Delta delta, boolean checked, long deadline, BiConsumer<WriteOutcome, Dots> done) {
    long now = host.nanoTime();
    long left = Math.max(deadline - now, FOR_STAND_INS);
    start(new DeltaDelivery(delta, checked, now + left, done), WriteUrgency.PACED);
  }

  /** The same for a delta that may {@linkplain WriteUrgency#LINGERING linger}. */
  void writeUnhurried(Delta delta, boolean checked, BiConsumer<WriteOutcome, Dots> done) {
    start(
        new DeltaDelivery(delta, checked, host.nanoTime() + TIMEOUT.toNanos(), done),
        WriteUrgency.LINGERING);
  }

  /** How many deliveries have begun. */
  public long begun() {
    return begun;
  }

  /** So many of the first deliveries have ended, and have no copy that is still on its way. */
  public long arrived() {
    outbox.flush();
    long firstOpen = deliveries.isEmpty() ? begun : deliveries.iterator().next().number;
    return links.values().stream().mapToLong(Link::oldestUnanswered).reduce(firstOpen, Math::min);
  }

  /**
   * It waits for company only in a steady flow of writes: one that is alone would wait for nothing,
   * and many make their own batches. Copies that are sent later are late already.
   */
  private void start(DeltaDelivery delivery, WriteUrgency urgency) {
    delivery.isPaced = urgency == WriteUrgency.PACED;
    paced += delivery.isPaced ? 1 : 0;
    lingering += delivery.isPaced ? 0 : delivery.delta.weight();
    boolean isOneOfMany = delivery.isPaced ? paced > MANY_PACED : lingering > MANY_LINGERING;
    long now = host.nanoTime();
    overlappedAt = deliveries.isEmpty() ? overlappedAt : now;
    boolean isAlone = delivery.isPaced ? deliveries.isEmpty() : now - overlappedAt >= FLOW_LASTS;
    delivery.urgency = isAlone || isOneOfMany ? WriteUrgency.NOW : urgency;
    delivery.number = begun++;
    deliveries.add(delivery);
    spread(delivery);
    delivery.urgency = WriteUrgency.NOW;
    check.set(deliveries.size());
  }

  /** A node has synced a batch. */
  public void onStored(NodeId from, Stored stored) {
    if (!peers.view().holds(from)) {
      // It may be a former start, whose disk the horizon passes without a look.
      onNotStored(from, new NotStored(stored.batch()));
      return;
    }
    peers.setLate(from, false);
    List<Copy> batch = answered(from, stored.batch());
    if (!batch.isEmpty()) {
      for (Copy copy : batch) {
        copy.status = Status.STORED;
      }
      for (Stored.Clash clash : stored.clashes()) {
        Copy copy = batch.get(clash.index());
        copy.status = Status.CLASHED;
        copy.delivery.clash = clash.type();
      }
      stored.displacements().forEach(some -> batch.get(some.index()).displaced = some.dots());
      for (Copy copy : batch) {
        advance(copy.delivery);
      }
    }
  }

  /** A node could not sync a batch. */
  public void onNotStored(NodeId from, NotStored failure) {
    peers.setLate(from, true);
    for (Copy copy : answered(from, failure.batch())) {
      copy.status = Status.FAILED;
      copy.wasStored = false;
      advance(copy.delivery);
    }
  }

  /** What it has not confirmed goes elsewhere, or to it again if it comes back in time. */
  public void onPeerDown(NodeId peer) {
    outbox.discard(peer);
    links.remove(peer);
    for (DeltaDelivery delivery : List.copyOf(deliveries)) {
      Copy copy = delivery.copyAt(peer.name());
      if (copy != null && copy.status != Status.STORED) {
        delivery.copies.remove(copy);
        delivery.checked = false;
        advance(delivery);
      }
    }
  }

  private List<Copy> answered(NodeId from, long batch) {
    Link link = links.get(from);
    if (link == null) {
      return List.of();
    }
    link.onAnswer(batch);
    Batch answered = link.batches.remove(batch);
    if (answered == null) {
      return List.of();
    }
    long now = host.nanoTime();
    peers.patience().onAnswer(from, now - link.quietSince, now);
    link.quietSince = now;
    return answered.copies;
  }

  private void advance(DeltaDelivery delivery) {
    if (delivery.ended) {
      return;
    }
    if (needsAnnouncing(delivery)) {
      announce(delivery);
    }
    if (confirmations(delivery) >= copies) {
      hedges.onSuccess(1);
      end(delivery, MutationEnding.ACKNOWLEDGED.outcome());
    } else if (!delivery.clash.isEmpty() && delivery.checked && mayAllClash(delivery)) {
      if (delivery.copies.stream().allMatch(copy -> copy.status == Status.CLASHED)) {
        Row row = delivery.delta.rows().getFirst();
        end(delivery, MutationEnding.wrongType(row.key(), row.place(), delivery.clash));
      }
    } else {
      overruleClashes(delivery);
      if (delivery.hopeful() < copies) {
        spread(delivery);
      }
    }
  }

  /** An announcement can take seconds, so none waits for another once no home is expected. */
  private boolean needsAnnouncing(DeltaDelivery delivery) {
    return (delivery.isStranded && !delivery.isAtHome(true))
        || (delivery.onDisks() >= copies && !delivery.isAtHome(false));
  }

  /** No announcement is waited for if a home has answered after all. */
  private static int confirmations(DeltaDelivery delivery) {
    return delivery.isAtHome(false) ? delivery.onDisks() : delivery.count(Status.STORED);
  }

  /** The copies that were sent while a home was still expected to answer are sent once more. */
  private void announce(DeltaDelivery delivery) {
    delivery.isStranded = true;
    // A node that has gone can announce nothing, and what is sent to it would stay open for ever.
    delivery.copies.removeIf(copy -> !copy.isAnnounced && !peers.isInReach(copy.node.id()));
    for (Copy copy : delivery.copies) {
      if (copy.counts && copy.status == Status.STORED && !copy.isAnnounced) {
        delivery.checked = false;
        copy.wasStored = true;
        send(copy);
      }
    }
  }

  private static boolean mayAllClash(DeltaDelivery delivery) {
    return delivery.copies.stream()
        .allMatch(copy -> copy.status == Status.CLASHED || copy.status == Status.AWAITED);
  }

  private void overruleClashes(DeltaDelivery delivery) {
    for (Copy copy : delivery.copies) {
      if (copy.status == Status.CLASHED) {
        delivery.checked = false;
        send(copy);
      }
    }
  }

  private void spread(DeltaDelivery delivery) {
    int shard = delivery.delta.shard();
    for (Member home : peers.homesInReach(shard)) {
      boolean clogged = peers.isLate(home.id()) && host.backlog(home.id(), Lane.LIVE) > MAX_BACKLOG;
      if (delivery.copyAt(home.name()) == null && !clogged) {
        addCopy(delivery, home);
      }
    }
    if (delivery.hopeful() >= copies) {
      return;
    }
    delivery.isStranded |= !delivery.isAtHome(true);
    while (delivery.hopeful() < copies
        && Fallbacks.next(host, peers, delivery).orElse(null) instanceof Member next) {
      Copy own = delivery.copyAt(next.name());
      (own == null ? addCopy(delivery, next) : own).counts = true;
    }
    if (delivery.isStranded && !peers.homesInReach(shard).isEmpty() && mayBeInACut(delivery)) {
      enlistAll(delivery);
    }
    if (delivery.copyAt(host.self().name()) == null) {
      addCopy(delivery, host.self()).counts = false;
    }
  }

  /** Nodes that are only slow answer an announcement, and more copies would make them slower. */
  private boolean mayBeInACut(DeltaDelivery delivery) {
    return delivery.copies.stream().anyMatch(copy -> host.isSilent(copy.node.id()));
  }

  /**
   * While members are silent but not yet out of reach, an announcement takes seconds. A stand-in
   * that began its own only after another's failure would be too late. So one write goes to all
   * that are heard.
   */
  private void enlistAll(DeltaDelivery delivery) {
    int shard = delivery.delta.shard();
    if (!enlisted.get(shard)) {
      enlisted.set(shard);
      host.schedule(TIMEOUT, () -> enlisted.clear(shard));
      peers.membersInReach().stream()
          .filter(member -> delivery.copyAt(member.name()) == null)
          .filter(member -> !peers.isHome(member.name(), shard) && !host.isSilent(member.id()))
          .toList()
          .forEach(member -> addCopy(delivery, member));
    }
  }

  private Copy addCopy(DeltaDelivery delivery, Member node) {
    var copy = new Copy(delivery, node);
    delivery.copies.add(copy);
    send(copy);
    return copy;
  }

  private void send(Copy copy) {
    copy.status = peers.isLate(copy.node.id()) ? Status.SLOW : Status.AWAITED;
    copy.sentAt = host.nanoTime();
    copy.isAtHome = peers.isHome(copy.node.name(), copy.delivery.delta.shard());
    // A home may have lost its seat in a view that this node has yet to get.
    copy.isAnnounced = copy.isAtHome || copy.delivery.isStranded;
    copy.urgency = copy.delivery.urgency;
    outbox.add(copy.node.id(), copy, copy.delivery.delta.weight(), copy.urgency);
  }

  private void sendBatch(NodeId to, List<Copy> batch) {
    Link link = links.computeIfAbsent(to, _ -> new Link());
    if (link.batches.isEmpty()) {
      link.quietSince = host.nanoTime();
    }
    long oldest = Long.MAX_VALUE;
    var entries = new ArrayList<Put.Entry>(batch.size());
    WriteUrgency urgency = WriteUrgency.LINGERING;
    for (Copy copy : batch) {
      entries.add(new Put.Entry(copy.delivery.delta, copy.delivery.checked, copy.isAnnounced));
      urgency = copy.urgency.compareTo(urgency) < 0 ? copy.urgency : urgency;
      oldest = Math.min(oldest, copy.delivery.number);
    }
    link.batches.put(++lastBatch, new Batch(batch, oldest));
    host.send(to, Lane.LIVE, new Put(lastBatch, List.copyOf(entries), urgency));
  }

  private void check() {
    long now = host.nanoTime();
    for (DeltaDelivery delivery : List.copyOf(deliveries)) {
      if (now - delivery.deadline > 0) {
        String detail = "only %d of %d nodes confirmed it in time";
        int stored = delivery.count(Status.STORED);
        end(delivery, new WriteOutcome.Unknown(detail.formatted(stored, copies)));
      } else {
        delivery.copies.forEach(copy -> checkPace(copy, now));
        advance(delivery);
      }
    }
    // A disk that never answers must not make its batches pile up here.
    links.values().forEach(link -> link.forgetBefore(now - 2 * TIMEOUT.toNanos()));
    if (!deliveries.isEmpty()) {
      check.set(deliveries.size());
    }
  }

  /**
   * Silence counts against a node at once only if another has answered: else this node may be the
   * slow one. A node that is busy but answering is passed over only if another is faster. If all
   * are busy, more copies would only make them busier. So that also takes a hedge from the budget,
   * until the write has only the time left that a stand-in needs.
   */
  private void checkPace(Copy copy, long now) {
    Link link = links.get(copy.node.id());
    if (copy.status == Status.FAILED
        && copy.delivery.hopeful() < copies
        && now - copy.sentAt > StateTiming.HEDGE.toNanos()) {
      // Nobody can take its place, and it may only have been starting or busy.
      copy.delivery.checked = false;
      send(copy);
    }
    if (copy.status != Status.AWAITED || link == null || link.batches.isEmpty()) {
      return; // A node that has yet to be sent anything is not silent.
    }
    long madeAt = copy.delivery.deadline - StateTiming.WRITE_ENDS_WITHIN.toNanos();
    boolean silent = now - link.quietSince > peers.patience().nanos(madeAt, now);
    boolean overdue = now - copy.sentAt > StateTiming.SLOW_HEDGE.toNanos();
    if (copy.delivery.onDisks() > 0
        ? silent || (overdue && mayHedge(copy, now))
        : silent && overdue) {
      copy.status = Status.SLOW;
      if (silent) {
        peers.setLate(copy.node.id(), true);
      }
    }
  }

  private boolean mayHedge(Copy copy, long now) {
    return copy.delivery.deadline - now <= FOR_STAND_INS || hedges.trySpend();
  }

  private void end(DeltaDelivery delivery, WriteOutcome outcome) {
    delivery.ended = true;
    paced -= delivery.isPaced ? 1 : 0;
    lingering -= delivery.isPaced ? 0 : delivery.delta.weight();
    deliveries.remove(delivery);
    delivery.done.accept(outcome, delivery.displaced());
  }
}
