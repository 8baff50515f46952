package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Seen;
import dev.troupe.state.message.StateMessage.Survey;
import dev.troupe.state.message.StateMessage.Surveyed;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.Store;
import dev.troupe.state.write.Writer;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Answers the surveys of a {@link FenceCollector}.
 *
 * <p>A former member that has not handed over can yet bring old writes that no other node has. The
 * members agree on a list of those, so it outlives any restart. How long each has been listed is
 * only counted here, from when this start first heard of it, which can only make fences last
 * longer.
 */
public final class SurveyResponder {
  private static final Duration OVERDUE_AFTER = Duration.ofHours(1);

  private final Host<StateMessage> host;
  private final Peers peers;
  private final StoreQueue queue;
  private final Writer writer;
  private final Map<NodeId, Long> awaitedSince = new LinkedHashMap<>();

  /** It tells of this node's writes and of its store. */
  public SurveyResponder(Host<StateMessage> host, Peers peers, StoreQueue queue, Writer writer) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.writer = writer;
  }

  /** These former members have yet to hand over, as of the next view. */
  public void onAwaited(List<NodeId> removed) {
    awaitedSince.keySet().retainAll(new HashSet<>(removed));
    removed.forEach(node -> awaitedSince.putIfAbsent(node, host.nanoTime()));
  }

  /** The dots are read behind all the writes that have arrived here. A failed disk is silent. */
  public void onSurvey(NodeId from, Survey survey) {
    var outOfReach = new TreeSet<>(peers.view().members().keySet());
    peers.membersInReach().forEach(member -> outOfReach.remove(member.name()));
    List<NodeId> overdue =
        awaitedSince.entrySet().stream()
            .filter(each -> host.nanoTime() - each.getValue() > OVERDUE_AFTER.toNanos())
            .map(Map.Entry::getKey)
            .toList();
    var answer =
        new Surveyed(
            survey.id(),
            peers.view().number(),
            writer.begun(),
            writer.arrived(),
            List.copyOf(outOfReach),
            List.copyOf(awaitedSince.keySet()),
            overdue);
    queue
        .clients()
        .run(
            1 + survey.shards().size(),
            store -> seen(store, survey),
            shards -> {
              shards.forEach(seen -> host.send(from, Lane.BULK, seen));
              host.send(from, Lane.BULK, answer);
            },
            () -> {});
  }

  private static List<Seen> seen(Store store, Survey survey) {
    return survey.shards().stream()
        .filter(store.hashes()::containsKey)
        .map(shard -> new Seen(survey.id(), shard, store.ledger(shard).seen()))
        .toList();
  }
}
