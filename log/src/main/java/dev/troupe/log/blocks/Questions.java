package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Asked;
import dev.troupe.log.wire.LogMessage.Replied;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** This node's open questions. Each gets exactly one reply, in a later step. */
public final class Questions {
  static final LogReply NONE = new LogReply.None();

  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  private record Open(long id, NodeId to, long asked, Consumer<LogReply> then) {}

  private final Host<LogMessage> host;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Set<NodeId> peers = new HashSet<>();
  private long lastId;
  private boolean isLookDue;

  public Questions(Host<LogMessage> host) {
    this.host = host;
    peers.add(host.self().id());
  }

  public void onReplied(Replied replied) {
    if (open.remove(replied.id()) instanceof Open question) {
      question.then().accept(replied.reply());
    }
  }

  public void onPeerUp(NodeId peer) {
    peers.add(peer);
  }

  public void onPeerDown(NodeId peer) {
    peers.remove(peer);
    giveUp(question -> question.to().equals(peer));
  }

  boolean reaches(NodeId node) {
    return peers.contains(node);
  }

  void ask(NodeId to, int shard, long roster, LogQuestion question, Consumer<LogReply> then) {
    if (host.send(to, Lane.BULK, new Asked(++lastId, shard, roster, question))) {
      open.put(lastId, new Open(lastId, to, host.nanoTime(), then));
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
    long now = host.nanoTime();
    giveUp(question -> now - question.asked() > LogTiming.QUESTION.toNanos());
    isLookDue = false;
    lookLater();
  }

  private void giveUp(Predicate<Open> which) {
    open.values().stream()
        .filter(which)
        .toList()
        .forEach(it -> onReplied(new Replied(it.id(), NONE)));
  }
}
