package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.HedgeBudget;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.time.Silences;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Asked;
import dev.troupe.log.wire.LogMessage.Replied;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This node's open questions. Each gets exactly one reply, in a later step. */
public final class Questions {
  static final LogReply NONE = new LogReply.None();

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** A seat that owes so many replies is asked nothing more, so its backlog stays bounded. */
  private static final int MOST_OWED = 4096;

  private record Open(long id, NodeId to, long asked, Consumer<LogReply> then) {}

  final HedgeBudget hedges;

  private final Host<LogMessage> host;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Set<NodeId> peers = new HashSet<>();
  private final Map<NodeId, Integer> owed = new HashMap<>();
  private final Silences silences;
  private long lastId;
  private boolean isLookDue;

  public Questions(Host<LogMessage> host, HedgeBudget hedges, Silences silences) {
    this.silences = silences;
    this.hedges = hedges;
    this.host = host;
    peers.add(host.self().id());
  }

  public void onReplied(NodeId from, Replied replied) {
    owed.computeIfPresent(from, (_, count) -> count == 1 ? null : count - 1);
    if (!(replied.reply() instanceof LogReply.None)) {
      silences.onAnswer(from, host.nanoTime());
    }
    end(replied.id(), replied.reply());
  }

  private void end(long id, LogReply reply) {
    if (open.remove(id) instanceof Open question) {
      question.then().accept(reply);
    }
  }

  /** See {@link HedgeBudget#spent}. */
  public long hedges() {
    return hedges.spent();
  }

  public void onPeerUp(NodeId peer) {
    peers.add(peer);
  }

  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    owed.remove(peer);
    silences.forget(peer);
    giveUp(question -> question.to().equals(peer));
  }

  /** With this one. */
  int nodesInReach() {
    return peers.size();
  }

  boolean reaches(NodeId node) {
    return peers.contains(node);
  }

  List<Roster.Seat> absentFrom(List<Roster.Seat> seats) {
    return seats.stream().filter(seat -> !reaches(seat.node())).toList();
  }

  /** How many replies a seat has yet to send, those that were given up included. */
  int owedBy(NodeId seat) {
    return owed.getOrDefault(seat, 0);
  }

  Duration silenceOf(NodeId seat, long asked) {
    return Duration.ofNanos(silences.nanosOf(seat, asked, host.nanoTime()));
  }

  void ask(
      NodeId to,
      int shard,
      long roster,
      LogQuestion question,
      boolean isAwaited,
      Consumer<LogReply> then) {
    if (owedBy(to) < MOST_OWED
        && host.send(to, Lane.BULK, new Asked(++lastId, shard, roster, question, isAwaited))) {
      open.put(lastId, new Open(lastId, to, host.nanoTime(), then));
      owed.merge(to, 1, Integer::sum);
      lookLater();
    } else {
      host.execute(() -> then.accept(NONE));
    }
  }

  private void lookLater() {
    if (!isLookDue && !open.isEmpty()) {
      isLookDue = true;
      host.schedule(BETWEEN_LOOKS, this::look);
    }
  }

  private void look() {
    giveUp(it -> silenceOf(it.to(), it.asked()).compareTo(LogTiming.QUESTION) > 0);
    isLookDue = false;
    lookLater();
  }

  private void giveUp(Predicate<Open> which) {
    open.values().stream().filter(which).toList().forEach(it -> end(it.id(), NONE));
  }
}
