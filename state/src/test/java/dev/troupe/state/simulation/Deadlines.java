package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.NodeId;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks what must happen in time, also while faults last elsewhere. It enables one flag after
 * another, and reads each from its homes until they all show it. It demands that:
 *
 * <ul>
 *   <li>a node that is linked to two others gets its write acknowledged;
 *   <li>a node that is linked to a home which answers gets its read answered;
 *   <li>a home shows a write 3 s after a home that it is linked to did;
 *   <li>3 s after the last fault every home answers, and shows each write that is 3 s old.
 * </ul>
 */
final class Deadlines {
  /** The time that P4 gives connected replicas. */
  static final long CONVERGENCE = Duration.ofSeconds(3).toNanos();

  private static final Duration BETWEEN_READS = Duration.ofMillis(250);

  /** Ample for a node without a fault to read its own disk. */
  private static final long READING = Duration.ofMillis(500).toNanos();

  /** Of more flags than this that some home lacks, the oldest are enough to watch. */
  private static final int MOST_WATCHED = 12;

  private static final class Flag {
    final String key;
    final long acknowledgedAt;
    final Map<NodeId, Long> shownAt = new HashMap<>();
    final Map<NodeId, Long> askedAt = new HashMap<>();

    Flag(String key, long acknowledgedAt) {
      this.key = key;
      this.acknowledgedAt = acknowledgedAt;
    }
  }

  private final Clients clients;
  private final Simulation simulation;
  private final Health health;
  private final List<Flag> watched = new ArrayList<>();
  private int flags;

  Deadlines(Clients clients) {
    this.clients = clients;
    simulation = clients.simulation;
    health = clients.health;
  }

  void start() {
    watched.removeIf(this::readFromHomes);
    simulation.after(BETWEEN_READS, this::start);
  }

  /** Writes one more flag. */
  void act(SimulatedNode node) {
    String key = "deadline/" + flags++;
    long began = simulation.now();
    StateCluster.state(node)
        .flag(key)
        .enable()
        .outcome()
        .thenAccept(outcome -> clients.verify(() -> onWritten(node, key, began, outcome)));
  }

  private void onWritten(SimulatedNode writer, String key, long began, WriteOutcome outcome) {
    List<SimulatedNode> linked =
        simulation.nodes().stream()
            .filter(node -> health.linkedSince(writer, node) + CONVERGENCE < began)
            .filter(node -> !node.view().orElseThrow().leaving().contains(node.id().name()))
            .toList();
    boolean acknowledged = outcome instanceof WriteOutcome.Acknowledged;
    if (linked.size() >= Group.HOMES) {
      check(acknowledged, "%s could write to %s, but %s ended as %s", writer, linked, key, outcome);
      countDuringFault("writes that had to succeed during a fault");
    }
    if (acknowledged && watched.size() < MOST_WATCHED) {
      watched.add(new Flag(key, simulation.now()));
    }
  }

  /** Returns whether all homes have shown the flag. */
  private boolean readFromHomes(Flag flag) {
    List<SimulatedNode> homes =
        simulation.nodes().stream().filter(node -> isHome(node, flag.key)).toList();
    List<SimulatedNode> lacking =
        homes.stream().filter(home -> shownAt(flag, home) == Health.NEVER).toList();
    for (SimulatedNode home : lacking) {
      Long askedAt = flag.askedAt.get(home.id());
      if (askedAt != null) {
        long due = Math.max(askedAt, allAgreedSince(home) + CONVERGENCE) + READING;
        check(simulation.now() < due, "%s answers no read of %s, with no fault", home, flag.key);
      } else if (health.wellSince(home) != Health.NEVER) {
        read(flag, home, homes);
      }
    }
    return lacking.isEmpty() && homes.size() >= Group.HOMES;
  }

  private void read(Flag flag, SimulatedNode home, List<SimulatedNode> homes) {
    long now = simulation.now();
    boolean isDue =
        Math.max(flag.acknowledgedAt, health.allWellSince()) + CONVERGENCE < now
            || homes.stream().anyMatch(other -> sharedSince(flag, other, home) + CONVERGENCE < now);
    flag.askedAt.put(home.id(), now);
    home.execute(
        () ->
            StateCluster.state(home)
                .replica(home.id().name())
                .flag(flag.key)
                .read()
                .whenComplete(
                    (isOn, failure) -> {
                      flag.askedAt.remove(home.id());
                      if (failure == null) {
                        clients.verify(() -> onRead(flag, home, isOn, isDue));
                      }
                    }));
  }

  private void onRead(Flag flag, SimulatedNode home, boolean isOn, boolean isDue) {
    if (!isOn) {
      simulation.count("reads of a home that was behind");
      check(
          !isDue,
          "%s still lacks %s, acknowledged at %d ms, after 3 s of being connected",
          home,
          flag.key,
          flag.acknowledgedAt / 1_000_000);
    } else {
      if (flag.shownAt.isEmpty()) {
        readElsewhere(flag.key, simulation.pick(simulation.nodes()), home);
      }
      flag.shownAt.put(home.id(), simulation.now());
    }
  }

  private void readElsewhere(String key, SimulatedNode reader, SimulatedNode home) {
    long began = simulation.now();
    reader.execute(
        () ->
            StateCluster.state(reader)
                .flag(key)
                .read()
                .whenComplete(
                    (_, failure) -> {
                      if (health.agreedSince(reader, home) + CONVERGENCE < began) {
                        countDuringFault("reads that had to succeed during a fault");
                        clients.verify(
                            () ->
                                check(
                                    failure == null,
                                    "%s could read %s from %s, but got %s",
                                    reader,
                                    key,
                                    home,
                                    failure));
                      }
                    }));
  }

  /** Since when a home that has the flag could have passed it on to one that has not. */
  private long sharedSince(Flag flag, SimulatedNode from, SimulatedNode to) {
    return Math.max(shownAt(flag, from), health.agreedSince(from, to));
  }

  /** What a home showed before its last fault does not count: its disk may have been lost. */
  private long shownAt(Flag flag, SimulatedNode home) {
    long at = flag.shownAt.getOrDefault(home.id(), Health.NEVER);
    return at >= health.wellSince(home) ? at : Health.NEVER;
  }

  private long allAgreedSince(SimulatedNode home) {
    return simulation.nodes().stream()
        .mapToLong(other -> health.agreedSince(home, other))
        .reduce(health.allWellSince(), Math::max);
  }

  private void countDuringFault(String what) {
    if (health.allWellSince() == Health.NEVER) {
      simulation.count(what);
    }
  }

  private static boolean isHome(SimulatedNode node, String key) {
    return node.view()
        .filter(view -> view.holds(node.id()))
        .filter(view -> view.group(view.shardOf(key)).homes().contains(node.id().name()))
        .isPresent();
  }
}
