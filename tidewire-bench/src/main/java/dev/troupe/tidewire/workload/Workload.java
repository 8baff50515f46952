package dev.troupe.tidewire.workload;

import java.util.List;
import java.util.OptionalInt;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * One run, as {@code workloads/README.md} defines it. All times of a run are seconds from the end
 * of its warm-up, so those of the warm-up are negative.
 *
 * @param maxPostsPerRoom infinite if there is no cap
 * @param ramp the first seconds of the warm-up, in which the rate of posts rises evenly from 0
 */
public record Workload(
    long seed,
    int nodes,
    int zones,
    int usersPerNode,
    int roomsPerNode,
    Range sessionsPerUser,
    RoomSize roomSize,
    double remoteMemberShare,
    double roomSkew,
    double messagesPerNode,
    Range payloadBytes,
    double sessionChurn,
    double membershipChurn,
    RankBy rankBy,
    double maxPostsPerRoom,
    double presenceWatchedShare,
    double pastMemberShare,
    double plainClientShare,
    boolean ignoresRetryAfter,
    boolean hasDurablePosts,
    RestartLimit restartLimit,
    OptionalInt coresPerNode,
    OptionalInt memoryMibPerNode,
    double warmup,
    double ramp,
    double duration,
    List<Event> events) {

  /** The most nodes that a run may have, those that join included. */
  public static final int MAX_NODES = 1024;

  /** The longest run in seconds, warm-up included. */
  public static final int MAX_SECONDS = 4 * 3600;

  /** Whole numbers from {@code min} to {@code max}, both included. */
  public record Range(int min, int max) {
    int count() {
      return max - min + 1;
    }
  }

  /** A bounded Pareto distribution. */
  public record RoomSize(int min, int max, double alpha) {}

  /** So many restarts of one process are allowed within so many seconds. */
  public record RestartLimit(int max, double within) {}

  /** What makes a room busy. */
  public enum RankBy {
    SHUFFLE,
    SIZE
  }

  /** The users of all nodes. */
  public int users() {
    return nodes * usersPerNode;
  }

  /** The rooms of all nodes, without hot rooms. */
  public int rooms() {
    return nodes * roomsPerNode;
  }

  /** The first nodes and those that join later, which take the next numbers. */
  public int nodesEver() {
    return nodes + events(Event.Join.class).stream().mapToInt(Event.Join::count).sum();
  }

  /** When the traffic and the last fault are both over. */
  public double end() {
    return events(Event.Fault.class).stream().mapToDouble(Event::until).reduce(duration, Math::max);
  }

  /** When the first event begins, or else the traffic ends. */
  public double calmUntil() {
    return events.stream().mapToDouble(Event::at).min().orElse(duration);
  }

  /** The nodes that run at the end, in order. */
  public SortedSet<Integer> survivors() {
    SortedSet<Integer> running = new TreeSet<>(IntStream.range(0, nodesEver()).boxed().toList());
    for (Event.Fault fault : events(Event.Fault.class)) {
      if (fault.restartAfter().isPresent()) {
        running.addAll(fault.nodes());
      } else if (fault instanceof Event.Kill || fault instanceof Event.Drain) {
        fault.nodes().forEach(running::remove);
      }
    }
    return running;
  }

  /** The events of one kind, in order of time. */
  public <E extends Event> List<E> events(Class<E> kind) {
    return events.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
