package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.Shared;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.Clients.Attempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Several nodes at once write to, and remove from, the same entries of small maps of counters, sets
 * and registers. They remove at every level, from one value to the whole key.
 *
 * <p>Each write can be told in the final value: an increment adds a power of two of its own, and a
 * register is set to a number of its own. An acknowledged write must be there unless a removal can
 * have seen it, and must be gone if an acknowledged removal must have seen it.
 */
final class ContestedWorkload implements Workload {
  private static final int ENTRIES = 2;
  private static final int ELEMENTS = 2;
  private static final int ALL = -1;

  /** A map is written for a while, and then left for the survey, so that its last writes count. */
  private static final int MAPS_IN_USE = 10;

  /** One for each bit of a counter, with room for the writes that are under way. */
  private static final int MOST_WRITES = 48;

  private enum Values {
    COUNTERS,
    SETS,
    REGISTERS
  }

  /** A write of the value with its {@code number}, a removal, or both, as a register's is. */
  private record Op(
      int number, Attempt attempt, int entry, int element, boolean writes, boolean removes) {
    boolean touches(Op other) {
      return (entry == ALL || entry == other.entry) && (element == ALL || element == other.element);
    }
  }

  private record Contest(String key, Values values, List<Op> ops) {}

  private final Clients clients;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Contest> contests = new ArrayList<>();
  private final List<Contest> inUse = new ArrayList<>();

  ContestedWorkload(Clients clients) {
    this.clients = clients;
    simulation = clients.simulation;
    random = simulation.random();
  }

  @Override
  public void act(SimulatedNode node) {
    if (random.nextInt(3) == 0) {
      race(node, newContest(simulation.pick(List.of(Values.values()))));
    } else {
      crowd(node);
    }
  }

  /** Another node removes what this one has written, while this one writes there again. */
  private void race(SimulatedNode writer, Contest contest) {
    write(writer, contest, 0);
    SimulatedNode remover = simulation.pick(simulation.nodes());
    simulation.after(
        Duration.ofMillis(100),
        () -> {
          soon(remover, () -> remove(remover, contest, 0));
          for (int more = random.nextInt(4); more > 0; more--) {
            soon(writer, () -> write(writer, contest, 0));
          }
        });
  }

  /** Writes to a map that has a past, and has a few other nodes do so at about the same time. */
  private void crowd(SimulatedNode node) {
    if (inUse.isEmpty() || random.nextInt(3) == 0) {
      inUse.add(newContest(simulation.pick(List.of(Values.values()))));
    }
    Contest contest = simulation.pick(inUse);
    writeOrRemove(node, contest);
    for (int more = random.nextInt(5); more > 0; more--) {
      SimulatedNode other = random.nextBoolean() ? node : simulation.pick(simulation.nodes());
      soon(other, () -> writeOrRemove(other, contest));
    }
    if (inUse.size() > MAPS_IN_USE) {
      inUse.removeFirst();
    }
  }

  /** Within about the time that one write takes. */
  private void soon(SimulatedNode node, Runnable action) {
    simulation.after(Duration.ofNanos(random.nextLong(8_000_000)), () -> node.execute(action));
  }

  /** Two nodes that have just been cut off from each other write to the same things. */
  void onSplit(SimulatedNode one, SimulatedNode other) {
    // On a side of fewer than three nodes, only the writes that happen to be retried will count.
    for (int i = 0; i < 8; i++) {
      Contest registers = newContest(Values.REGISTERS);
      one.execute(() -> write(one, registers, 0));
      other.execute(() -> write(other, registers, 0));
    }
    for (Contest contest : inUse) {
      int entry = random.nextInt(ENTRIES);
      one.execute(() -> write(one, contest, entry));
      other.execute(() -> remove(other, contest, entry));
    }
    inUse.clear();
  }

  private Contest newContest(Values values) {
    contests.add(new Contest("contest/" + contests.size(), values, new ArrayList<>()));
    return contests.getLast();
  }

  private void writeOrRemove(SimulatedNode node, Contest contest) {
    if (random.nextInt(3) > 0) {
      write(node, contest, random.nextInt(ENTRIES));
    } else {
      remove(node, contest, random.nextInt(ENTRIES));
    }
  }

  private void write(SimulatedNode node, Contest contest, int entry) {
    State state = StateCluster.state(node);
    int number = contest.ops.size();
    if (number > MOST_WRITES) {
      return;
    }
    int element = contest.values == Values.SETS ? random.nextInt(ELEMENTS) : ALL;
    Write write =
        switch (contest.values) {
          case COUNTERS -> counters(state, contest).at(entry).add(1L << number);
          case SETS -> sets(state, contest).at(entry).add(element);
          case REGISTERS -> registers(state, contest).at(entry).set(number);
        };
    Attempt attempt = clients.record(node, write, () -> {});
    contest.ops.add(
        new Op(number, attempt, entry, element, true, contest.values == Values.REGISTERS));
  }

  private void remove(SimulatedNode node, Contest contest, int entry) {
    State state = StateCluster.state(node);
    switch (random.nextInt(6)) {
      case 0 -> removing(node, contest, ALL, ALL, state.delete(contest.key));
      case 1 -> removing(node, contest, ALL, ALL, map(state, contest).clear());
      case 2, 3 -> removing(node, contest, entry, ALL, map(state, contest).remove(entry));
      default -> {
        int element = contest.values == Values.SETS ? random.nextInt(ELEMENTS) : ALL;
        Write write =
            switch (contest.values) {
              case COUNTERS -> counters(state, contest).at(entry).reset();
              case SETS -> sets(state, contest).at(entry).remove(element);
              case REGISTERS -> registers(state, contest).at(entry).clear();
            };
        removing(node, contest, entry, element, write);
      }
    }
  }

  private void removing(SimulatedNode node, Contest contest, int entry, int element, Write write) {
    Attempt attempt = clients.record(node, write, () -> {});
    contest.ops.add(new Op(contest.ops.size(), attempt, entry, element, false, true));
  }

  @Override
  public CompletableFuture<?> survey() {
    return Clients.all(contests.stream().map(this::survey).toList());
  }

  private CompletableFuture<Void> survey(Contest contest) {
    return switch (contest.values) {
      case COUNTERS ->
          clients.survey(
              contest.key, state -> counters(state, contest), map -> judgeCounters(contest, map));
      case SETS ->
          clients.survey(
              contest.key,
              state -> sets(state, contest),
              map -> judge(contest, map, op -> holds(map, op.entry, op.element)));
      case REGISTERS ->
          clients.survey(
              contest.key,
              state -> registers(state, contest),
              map -> judge(contest, map, op -> holds(map, op.entry, op.number)));
    };
  }

  private static boolean holds(Map<Integer, Set<Integer>> map, int entry, int value) {
    return map.getOrDefault(entry, Set.of()).contains(value);
  }

  private void judgeCounters(Contest contest, Map<Integer, Long> map) {
    map.forEach(
        (entry, sum) -> {
          long added =
              contest.ops.stream()
                  .filter(op -> op.writes && op.entry == entry)
                  .mapToLong(op -> 1L << op.number)
                  .sum();
          check((sum & ~added) == 0, "%d is no sum of the increments in %s", sum, contest);
        });
    judge(contest, map, op -> (map.getOrDefault(op.entry, 0L) >> op.number & 1) == 1);
  }

  private void judge(Contest contest, Object value, Predicate<Op> isThere) {
    for (Op write : contest.ops.stream().filter(Op::writes).toList()) {
      if (mustStay(contest, write)) {
        simulation.count("contested writes that had to stay");
        check(isThere.test(write), "%s has lost write %d of %s", value, write.number, contest);
      } else if (twins(contest, write).stream().allMatch(twin -> mustBeGone(contest, twin))) {
        simulation.count("contested writes that had to go");
        check(!isThere.test(write), "%s still has write %d of %s", value, write.number, contest);
      }
    }
  }

  /** The writes that look the same in the value, as all adds of one element do. */
  private static List<Op> twins(Contest contest, Op write) {
    return contest.values == Values.SETS
        ? contest.ops.stream().filter(op -> op.writes && op.touches(write)).toList()
        : List.of(write);
  }

  private boolean mustStay(Contest contest, Op write) {
    return write.attempt.isAcknowledged()
        && removals(contest, write).stream()
            .allMatch(op -> clients.causality.cannotHaveSeen(op.attempt, write.attempt));
  }

  private boolean mustBeGone(Contest contest, Op write) {
    return write.attempt.isRefused()
        || removals(contest, write).stream()
            .filter(op -> op.attempt.isAcknowledged())
            .anyMatch(
                op ->
                    op.writes
                        ? clients.causality.mustHaveSeen(op.attempt, write.attempt)
                        : clients.causality.mustHaveRemoved(op.attempt, write.attempt));
  }

  private static List<Op> removals(Contest contest, Op write) {
    return contest.ops.stream()
        .filter(op -> op != write && op.removes && op.touches(write) && !op.attempt.isRefused())
        .toList();
  }

  private static SharedMap<Integer, ? extends Shared<?, ?>, ?> map(State state, Contest contest) {
    return switch (contest.values) {
      case COUNTERS -> counters(state, contest);
      case SETS -> sets(state, contest);
      case REGISTERS -> registers(state, contest);
    };
  }

  private static SharedMap<Integer, SharedCounter, Long> counters(State state, Contest contest) {
    return state.map(contest.key, Integer.class, Kind.counter());
  }

  private static SharedMap<Integer, SharedSet<Integer>, Set<Integer>> sets(
      State state, Contest contest) {
    return state.map(contest.key, Integer.class, Kind.set(Integer.class));
  }

  private static SharedMap<Integer, SharedRegister<Integer>, Set<Integer>> registers(
      State state, Contest contest) {
    return state.map(contest.key, Integer.class, Kind.register(Integer.class));
  }
}
