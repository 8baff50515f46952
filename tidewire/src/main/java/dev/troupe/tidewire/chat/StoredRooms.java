package dev.troupe.tidewire.chat;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.NodeEvent;
import dev.troupe.node.Node;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Each user's rooms in shared state. One replica may lack a change that has just been acknowledged,
 * or was made beyond a cut. So where a wrong answer would do harm, all of them are asked.
 */
final class StoredRooms {
  private static final Kind<SharedSet<Position>, Set<Position>> JOINS = Kind.set(Position.class);
  private static final int TO_BE_SURE_MILLIS = 1000;

  /** P4: so long after a heal, even all replicas may lack what was written beyond the cut. */
  private static final long TO_CONVERGE = Duration.ofSeconds(3).toNanos();

  private final Node node;
  private final State state;

  /** The nodes out of reach, by name. One that comes back without a restart was cut off. */
  private final Map<String, NodeId> away = new HashMap<>();

  private volatile long unsettledUntil;

  StoredRooms(Node node) {
    this.node = node;
    state = node.state();
    unsettledUntil = node.nanoTime();
    Pid<NodeEvent> watcher = node.spawn((_, event) -> onNodeEvent(event));
    node.cluster().subscribe(watcher, event -> event);
  }

  SharedMap<String, SharedSet<Position>, Set<Position>> of(String user) {
    return of(user, state);
  }

  /** Whether every replica says that the user is not in the room. */
  CompletableFuture<Boolean> isSurelyOutside(String user, String room) {
    if (isUnsettled()) {
      return CompletableFuture.completedFuture(false);
    }
    Stream<String> homes = state.homes(key(user)).stream();
    return all(homes.map(
            home ->
                of(user, state.replica(home))
                    .at(room)
                    .read()
                    .handle((joins, _) -> joins != null && joins.isEmpty())))
        .completeOnTimeout(false, TO_BE_SURE_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Whether every replica in reach confirms this list. One that is too busy to answer may know
   * better.
   */
  CompletableFuture<Boolean> agreeWith(String user, List<Membership> claimed) {
    if (isUnsettled()) {
      return CompletableFuture.completedFuture(false);
    }
    Set<Membership> expected = Set.copyOf(claimed);
    Stream<String> homes = state.homes(key(user)).stream().filter(this::isInReach);
    return all(
        homes.map(
            home ->
                of(user, state.replica(home))
                    .read()
                    .handle(
                        (rooms, _) ->
                            rooms != null
                                && expected.equals(Set.copyOf(Membership.listOf(rooms))))));
  }

  private void onNodeEvent(NodeEvent event) {
    if (event instanceof NodeEvent.Down(var lost, _)) {
      away.put(lost.name(), lost.id());
    } else if (event instanceof NodeEvent.Up(var found)
        && found.id().equals(away.remove(found.name()))) {
      unsettledUntil = node.nanoTime() + TO_CONVERGE;
    }
  }

  /** Positive while the last heal is so recent that any list of rooms may be out of date. */
  Duration untilSettled() {
    return Duration.ofNanos(unsettledUntil - node.nanoTime());
  }

  private boolean isUnsettled() {
    return untilSettled().isPositive();
  }

  private boolean isInReach(String name) {
    Cluster cluster = node.cluster();
    return Stream.concat(Stream.of(cluster.self()), cluster.reachable().stream())
        .anyMatch(member -> member.name().equals(name));
  }

  private static CompletableFuture<Boolean> all(Stream<CompletableFuture<Boolean>> answers) {
    return answers
        .reduce((one, other) -> one.thenCombine(other, Boolean::logicalAnd))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private static SharedMap<String, SharedSet<Position>, Set<Position>> of(
      String user, State replica) {
    return replica.map(key(user), String.class, JOINS);
  }

  private static String key(String user) {
    return "rooms/" + user;
  }
}
