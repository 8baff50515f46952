package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.View;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/**
 * Answers the surveys of a {@link FenceCollector}.
 *
 * <p>A node that is removed for its silence may come back with its disk, and with old writes that
 * no other node has. So it is reported as missing, which keeps all fences, until it is a member
 * again or {@link #WAIT_FOR_REMOVED} has passed. Every member that saw the removal remembers it.
 */
public final class SurveyResponder {
  private static final Duration WAIT_FOR_REMOVED = Duration.ofHours(1);

  private final Host<StateMessage> host;
  private final Peers peers;
  private final StoreQueue queue;
  private final Writer writer;
  private final Map<String, Long> removedAt = new HashMap<>();

  /** It tells of this node's writes and of its store. */
  public SurveyResponder(Host<StateMessage> host, Peers peers, StoreQueue queue, Writer writer) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.writer = writer;
  }

  /** The view is about to change. A member that leaves while it is in reach has handed over. */
  public void onView(View next) {
    View last = peers.view();
    last.members()
        .forEach(
            (name, member) -> {
              if (!last.leaving().contains(name) || !peers.isInReach(member.id())) {
                removedAt.put(name, host.nanoTime());
              }
            });
    removedAt.keySet().removeAll(next.members().keySet());
  }

  /** The dots are read behind all the writes that have arrived here. A failed disk is silent. */
  public void onSurvey(NodeId from, Survey survey) {
    removedAt.values().removeIf(time -> host.nanoTime() - time > WAIT_FOR_REMOVED.toNanos());
    var outOfReach = new TreeSet<>(peers.view().members().keySet());
    peers.membersInReach().forEach(member -> outOfReach.remove(member.name()));
    outOfReach.addAll(removedAt.keySet());
    var answer =
        new Surveyed(
            survey.id(),
            peers.view().number(),
            writer.begun(),
            writer.arrived(),
            List.copyOf(outOfReach));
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
        .map(shard -> new Seen(survey.id(), shard, store.ledger(shard).seen().encode()))
        .toList();
  }
}
