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
import java.util.List;
import java.util.TreeSet;

/**
 * Answers the surveys of a {@link FenceCollector}.
 *
 * <p>A former member that has not handed over can yet bring old writes that no other node has. The
 * members agree on a list of those, so it outlives any restart.
 */
public final class SurveyResponder {
  private final Host<StateMessage> host;
  private final Peers peers;
  private final StoreQueue queue;
  private final Writer writer;
  private boolean awaitsFormerMembers;

  /** It tells of this node's writes and of its store. */
  public SurveyResponder(Host<StateMessage> host, Peers peers, StoreQueue queue, Writer writer) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.writer = writer;
  }

  /** These former members have yet to hand over, as of the next view. */
  public void onAwaited(List<NodeId> removed) {
    awaitsFormerMembers = !removed.isEmpty();
  }

  /** The dots are read behind all the writes that have arrived here. A failed disk is silent. */
  public void onSurvey(NodeId from, Survey survey) {
    var outOfReach = new TreeSet<>(peers.view().members().keySet());
    peers.membersInReach().forEach(member -> outOfReach.remove(member.name()));
    var answer =
        new Surveyed(
            survey.id(),
            peers.view().number(),
            writer.begun(),
            writer.arrived(),
            List.copyOf(outOfReach),
            awaitsFormerMembers);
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
