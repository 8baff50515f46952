package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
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
 * <p>A node that is removed for its silence, or replaced while it may still run, can yet hand over
 * old writes that no other node has. So it is reported as missing, which keeps all fences, for
 * {@link #WAIT_FOR_REMOVED}. That ends sooner if a removed node's name is in use again and the
 * cluster no longer awaits its handover. Every member that saw such a node go remembers it.
 */
public final class SurveyResponder {
  private static final Duration WAIT_FOR_REMOVED = Duration.ofHours(1);

  private final Host<StateMessage> host;
  private final Peers peers;
  private final StoreQueue queue;
  private final Writer writer;
  private final Map<NodeId, Long> removedAt = new HashMap<>();
  private final Map<NodeId, Long> replacedAt = new HashMap<>();
  private List<NodeId> awaited = List.of();

  /** It tells of this node's writes and of its store. */
  public SurveyResponder(Host<StateMessage> host, Peers peers, StoreQueue queue, Writer writer) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.writer = writer;
  }

  /** These removed nodes have yet to hand over, as of the next view. */
  public void onAwaited(List<NodeId> removed) {
    awaited = removed;
  }

  /** The view is about to change. A member that leaves while it is in reach has handed over. */
  public void onView(View next) {
    View last = peers.view();
    for (Member member : last.members().values()) {
      String name = member.name();
      if (next.members().containsKey(name)) {
        if (!next.holds(member.id()) && next.unconfirmed().containsKey(name)) {
          replacedAt.put(member.id(), host.nanoTime());
        }
      } else if (!last.leaving().contains(name) || !peers.isInReach(member.id())) {
        removedAt.put(member.id(), host.nanoTime());
      }
    }
    removedAt
        .keySet()
        .removeIf(node -> next.members().containsKey(node.name()) && !awaited.contains(node));
  }

  /** The dots are read behind all the writes that have arrived here. A failed disk is silent. */
  public void onSurvey(NodeId from, Survey survey) {
    var outOfReach = new TreeSet<>(peers.view().members().keySet());
    peers.membersInReach().forEach(member -> outOfReach.remove(member.name()));
    for (Map<NodeId, Long> goneAt : List.of(removedAt, replacedAt)) {
      goneAt.values().removeIf(time -> host.nanoTime() - time > WAIT_FOR_REMOVED.toNanos());
      goneAt.keySet().forEach(node -> outOfReach.add(node.toString()));
    }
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
        .map(shard -> new Seen(survey.id(), shard, store.ledger(shard).seen()))
        .toList();
  }
}
