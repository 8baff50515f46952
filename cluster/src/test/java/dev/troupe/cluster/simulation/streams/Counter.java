package dev.troupe.cluster.simulation.streams;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts to each peer, and checks the peers' counts. Within one stream a lane's counts have no gap
 * and no repeat; what arrives on one stream was all sent on one; and a node learns within 5 s that
 * its peer has died, stands still, is cut off either way, or has ended their stream.
 */
final class Counter implements Protocol<Counter.Count> {
  private static final long SIGNAL_WITHIN = Duration.ofSeconds(5).toNanos();
  private static final int LANES = Lane.values().length;

  /**
   * @param stream numbers the streams that the sender has had
   * @param number counts the messages on the lane of that stream
   */
  record Count(long stream, Lane lane, long number, long sentAt, Bytes padding) {}

  /** This node's end of a stream. */
  private static final class End {
    final long number;
    final SimulatedNode peer;
    final long[] sent = new long[LANES];
    final long[] received = new long[LANES];
    final long[] latestSentAt = new long[LANES];
    long peersNumber = -1;

    /** When there was last no reason for this end to close. */
    long excusedAt;

    End(long number, SimulatedNode peer, long now) {
      excusedAt = now;
      this.number = number;
      this.peer = peer;
    }
  }

  private final Simulation simulation;
  private final SimulatedNode node;
  private final Host<Count> host;
  private final Map<NodeId, End> ends = new LinkedHashMap<>();
  private final Map<NodeId, Long> newestEnded = new HashMap<>();
  private final Map<NodeId, SimulatedNode> everyNode;
  private long streams;

  Counter(
      Simulation simulation,
      SimulatedNode node,
      Host<Count> host,
      Map<NodeId, SimulatedNode> everyNode) {
    this.simulation = simulation;
    this.node = node;
    this.host = host;
    this.everyNode = everyNode;
  }

  void sendSome() {
    host.execute(
        () -> {
          if (!ends.isEmpty()) {
            End end = simulation.pick(new ArrayList<>(ends.values()));
            for (int i = host.random().nextInt(5); i >= 0; i--) {
              send(end, Lane.values()[host.random().nextInt(LANES)]);
            }
          }
        });
  }

  void sendOnEveryLane() {
    host.execute(
        () -> {
          for (End end : ends.values()) {
            Arrays.stream(Lane.values()).forEach(lane -> send(end, lane));
          }
        });
  }

  private void send(End end, Lane lane) {
    boolean large = lane != Lane.URGENT && host.random().nextInt(200) == 0;
    var padding = large ? Bytes.copyOf(new byte[host.random().nextInt(300_000)]) : Bytes.EMPTY;
    var count = new Count(end.number, lane, end.sent[lane.ordinal()], simulation.now(), padding);
    if (host.send(end.peer.id(), lane, count)) {
      end.sent[lane.ordinal()]++;
    }
  }

  @Override
  public void onPeerUp(Member peer) {
    SimulatedNode other = everyNode.get(peer.id());
    if (other == null) {
      throw new AssertionError(peer + " never started");
    }
    check(
        ends.keySet().stream().noneMatch(id -> id.name().equals(peer.name())),
        "%s has two streams to %s",
        node,
        peer.name());
    ends.put(peer.id(), new End(streams++, other, simulation.now()));
  }

  @Override
  public void onPeerDown(NodeId peer) {
    End end = endOf(peer);
    // The last moment at which the two ends match must not fall between two checks.
    if (end.peer.isRunning()) {
      end.peer.part(Counter.class).checkEndsAreSeen();
    }
    ends.remove(peer);
    newestEnded.merge(peer, end.peersNumber, Math::max);
  }

  @Override
  public void onMessage(NodeId from, Count count) {
    End end = endOf(from);
    if (end.peersNumber < 0) {
      check(
          count.stream > newestEnded.getOrDefault(from, -1L),
          "%s got %s, sent before an end that it has seen",
          node,
          count);
      end.peersNumber = count.stream;
    }
    int lane = count.lane.ordinal();
    check(count.stream == end.peersNumber, "%s missed the end of a stream before %s", node, count);
    check(count.number == end.received[lane]++, "%s got %s out of turn", node, count);
    end.latestSentAt[lane] = count.sentAt;
    simulation.count("messages received");
  }

  /** A paused node cannot notice anything, so its 5 s start when it wakes. */
  void checkEndsAreSeen() {
    for (End end : ends.values()) {
      if (node.isPaused()) {
        end.excusedAt = simulation.now();
      } else if (isMatched(end)) {
        long connectedAt = simulation.network().connectedAt(node.machine(), end.peer.machine());
        end.excusedAt = Math.max(end.excusedAt, Math.min(connectedAt, end.peer.awakeAt()));
      }
      check(
          simulation.now() - end.excusedAt < SIGNAL_WITHIN,
          "%s has not noticed within 5 s that %s is out of reach",
          node,
          end.peer);
    }
  }

  private boolean isMatched(End end) {
    End other = end.peer.part(Counter.class).ends.get(node.id());
    return other != null && (end.peersNumber < 0 || end.peersNumber == other.number);
  }

  boolean hasHeardOnEveryLane(NodeId peer, long since) {
    End end = ends.get(peer);
    return end != null && Arrays.stream(end.latestSentAt).allMatch(sentAt -> sentAt > since);
  }

  private End endOf(NodeId peer) {
    End end = ends.get(peer);
    if (end == null) {
      throw new AssertionError(node + " has no stream to " + peer);
    }
    return end;
  }
}
