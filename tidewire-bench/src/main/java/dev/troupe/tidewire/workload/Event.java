package dev.troupe.tidewire.workload;

import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;

/** Something that happens during a run. See {@code workloads/README.md} for each kind. */
public sealed interface Event {
  /** When it begins, in seconds from the end of the warm-up. */
  double at();

  /** How many seconds it lasts. */
  default double lasts() {
    return 0;
  }

  /** When it is over. */
  default double until() {
    return at() + lasts();
  }

  /** Whether it is going on at {@code time}. */
  default boolean covers(double time) {
    return time >= at() && time < until();
  }

  /** Its name in a file. */
  default String kind() {
    return getClass().getSimpleName().replaceAll("(?<=.)(?=[A-Z])", "_").toLowerCase(Locale.ROOT);
  }

  /** An event that is done to the cluster from outside. The nodes carry out the others. */
  sealed interface Fault extends Event {
    /** The nodes that it is done to; none for a partition or a join. */
    default List<Integer> nodes() {
      return List.of();
    }

    /** When the nodes that it stops are started again, in seconds from its beginning. */
    default OptionalDouble restartAfter() {
      return OptionalDouble.empty();
    }

    /** Whether it touches either node, or the way between them. */
    default boolean comesBetween(int one, int other) {
      return nodes().contains(one) || nodes().contains(other);
    }
  }

  /** What a killed node finds when it starts again. */
  enum Disk {
    KEPT,
    EMPTY,
    OLD
  }

  /** The role of a chat process. */
  enum Role {
    SESSION,
    USER,
    ROOM
  }

  record Kill(
      double at, List<Integer> nodes, OptionalDouble restartAfter, Disk disk, boolean silent)
      implements Fault {
    @Override
    public double lasts() {
      return restartAfter.orElse(0);
    }
  }

  record Pause(double at, List<Integer> nodes, double lasts) implements Fault {}

  record Partition(double at, List<List<Integer>> sides, double lasts, boolean oneWay)
      implements Fault {
    @Override
    public boolean comesBetween(int one, int other) {
      int first = sideOf(one);
      int second = sideOf(other);
      return first >= 0 && second >= 0 && first != second;
    }

    private int sideOf(int node) {
      for (int side = 0; side < sides.size(); side++) {
        if (sides.get(side).contains(node)) {
          return side;
        }
      }
      return -1;
    }
  }

  /** Each figure is 0 if that part of the machines stays well. */
  record Degrade(
      double at,
      List<Integer> nodes,
      double lasts,
      int lossPercent,
      double megabits,
      double syncMillis,
      int cores)
      implements Fault {
    /** Whether packets are lost. */
    public boolean harmsLinks() {
      return lossPercent > 0 || megabits > 0;
    }

    /** Whether their clients go elsewhere. A node that only lacks cores has to catch up. */
    public boolean movesClients() {
      return harmsLinks() || syncMillis > 0;
    }
  }

  record Reset(double at, List<Integer> nodes) implements Fault {}

  /** The new nodes are numbered from {@code firstNode} on. */
  record Join(double at, int firstNode, int count) implements Fault {}

  /** With {@code restartAfter} the nodes stop on SIGTERM and return. Without, they leave. */
  record Drain(double at, List<Integer> nodes, OptionalDouble restartAfter) implements Fault {
    @Override
    public double lasts() {
      return restartAfter.orElse(0);
    }
  }

  record SlowReceivers(double at, int count, double handleMillis, double lasts) implements Event {}

  record Crash(double at, Role role, double perNode, double lasts) implements Event {}

  record Surge(double at, double factor, double lasts) implements Event {}

  record HotRoom(double at, int members, double postsPerSecond, double lasts) implements Event {}

  record NameRace(double at, int names, double lasts) implements Event {}
}
