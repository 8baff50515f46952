package dev.troupe.cluster.membership;

import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a node says about itself. It is at once a heartbeat, a request to join or leave, the
 * acknowledgement of a write to disk, and news of a newer view.
 *
 * @param cluster 0 if it is not bound to one
 * @param saved the number of the agreement on its disk
 * @param released the newest agreement that it knows to be fit for use
 * @param settled the newest view that its protocols have finished acting on
 * @param leasesSettled the same for its leases alone
 * @param voting the epoch in which it votes, or 0
 * @param sick whether its machine is too slow to take a seat soon
 * @param declared the nodes that an operator has told it are gone
 * @param evidence what it can show that earlier starts under its name have ended
 * @param predecessor the earlier start whose disk it has, if it knows of one
 * @param pulse the one on its disk
 * @param custody what it tells of shared state
 * @param requests what else it wants of the leader
 * @param wantedVersion its newest, while an operator wants the cluster to speak that, or else 0
 * @param known the number of the newest agreement that it has come across, if its disk fails, or
 *     else 0
 */
public record Report(
    Member member,
    Stage stage,
    long cluster,
    long saved,
    long released,
    long settled,
    long leasesSettled,
    long voting,
    boolean leading,
    boolean diskFailing,
    boolean sick,
    List<String> declared,
    Evidence evidence,
    Optional<NodeId> predecessor,
    FolderPulse pulse,
    Custody custody,
    Requests requests,
    int wantedVersion,
    long known) {
  /**
   * A node's part of {@link Logs#limits}.
   *
   * @param areAll if not, it may yet ask for others that its earlier starts have asked for
   */
  public record Limits(Map<String, Long> byName, boolean areAll) {
    /** Makes the map immutable. */
    public Limits {
      byName = Collections.unmodifiableMap(new TreeMap<>(byName));
    }
  }

  /**
   * What a member asks for until its start ends. Granting it twice changes nothing.
   *
   * @param readmitAfter it has lost a store in the view of this number, or 0
   * @param acceptLossThrough an operator accepts the losses that were recorded up to this view
   * @param logs whether it has a use for durable logs
   * @param lostLogs shards whose logs may be lost, each with the number of the roster under which
   *     it has found that
   * @param topicKinds the kinds whose topics it has declared durable
   * @param limits how much of the logs it asks to keep
   */
  public record Requests(
      long readmitAfter,
      long acceptLossThrough,
      boolean logs,
      Map<Integer, Long> lostLogs,
      List<String> topicKinds,
      Limits limits) {
    static final Requests NONE =
        new Requests(0, 0, false, Map.of(), List.of(), new Limits(Map.of(), false));

    /** Makes the map immutable. */
    public Requests {
      lostLogs = Collections.unmodifiableMap(new TreeMap<>(lostLogs));
    }

    Requests readmittingAfter(long view) {
      return new Requests(view, acceptLossThrough, logs, lostLogs, topicKinds, limits);
    }

    Requests acceptingLossThrough(long view) {
      return new Requests(readmitAfter, view, logs, lostLogs, topicKinds, limits);
    }

    Requests usingLogs() {
      return new Requests(readmitAfter, acceptLossThrough, true, lostLogs, topicKinds, limits);
    }

    Requests keepingTopicsOf(String kind) {
      List<String> kinds = Stream.concat(topicKinds.stream(), Stream.of(kind)).toList();
      return new Requests(readmitAfter, acceptLossThrough, true, lostLogs, kinds, limits);
    }

    Requests keeping(Limits asked) {
      return new Requests(readmitAfter, acceptLossThrough, logs, lostLogs, topicKinds, asked);
    }

    Requests recording(Map<Integer, Long> lost) {
      return new Requests(readmitAfter, acceptLossThrough, logs, lost, topicKinds, limits);
    }

    /** Grants them in the next view. */
    View grant(NodeId member, View next) {
      View granted = next.readmitting(member, readmitAfter);
      if (next.loss().shards().values().stream().allMatch(view -> view <= acceptLossThrough)) {
        granted = granted.with(Loss.NONE);
      }
      return granted.with(grant(next.logs(), next.number()));
    }

    private Logs grant(Logs before, long view) {
      var lostIn = new HashMap<>(before.lostIn());
      lostLogs.forEach(
          (shard, roster) -> {
            if (before.lostIn(shard) < roster) {
              lostIn.put(shard, view);
            }
          });
      var kinds = new TreeSet<>(before.topicKinds());
      kinds.addAll(topicKinds);
      return new Logs(
          logs && before.since() == 0 ? view : before.since(),
          lostIn,
          lostIn.isEmpty() ? 0 : Math.max(before.acceptedThrough(), acceptLossThrough),
          kinds,
          before.needThreeDisks(),
          before.limits());
    }
  }
}
