package dev.troupe.state.repair;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.process.NodeId;
import dev.troupe.state.message.StateMessage;
import dev.troupe.state.message.StateMessage.Seen;
import dev.troupe.state.message.StateMessage.Survey;
import dev.troupe.state.message.StateMessage.Surveyed;
import dev.troupe.state.peer.StatePeers;
import dev.troupe.state.replica.StoreQueue;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.write.WriteCoordinator;
import java.util.List;
import java.util.TreeSet;

/** Answers the surveys of a {@link FenceCollector}. */
public final class SurveyResponder {
  private final Host<StateMessage> host;
  private final StatePeers peers;
  private final StoreQueue queue;
  private final WriteCoordinator writer;
  private final HorizonReporter horizonReporter;

  /** It tells of this node's writes and of its store. */
  public SurveyResponder(
      Host<StateMessage> host,
      StatePeers peers,
      StoreQueue queue,
      WriteCoordinator writer,
      HorizonReporter horizonReporter) {
    this.host = host;
    this.peers = peers;
    this.queue = queue;
    this.writer = writer;
    this.horizonReporter = horizonReporter;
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
            !horizonReporter.isHorizonCurrent());
    queue
        .clients()
        .run(
            1 + survey.shards().size(),
            store -> seen(store, survey),
            shards -> {
              shards.forEach(seen -> host.send(from, Lane.REPAIR, seen));
              host.send(from, Lane.REPAIR, answer);
            },
            () -> {});
  }

  private static List<Seen> seen(FactStore store, Survey survey) {
    return survey.shards().stream()
        .filter(store.hashes()::containsKey)
        .map(shard -> new Seen(survey.id(), shard, store.causalContext(shard).seen()))
        .toList();
  }
}
