package dev.troupe.process.supervision;

import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Signal;
import dev.troupe.process.WorkClass;
import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The children of a {@link SupervisorProcess} in their start order, found by id and by pid. They
 * are started and stopped through this class, which keeps the index of pids.
 *
 * <p>A start or a stop has a timeout, so it is live work, whatever called for it. Behind a recovery
 * it could run out of time before it began.
 */
final class OrderedChildren {
  private final Map<String, Child> byId = new LinkedHashMap<>();
  private final Map<Pid<?>, Child> byPid = new HashMap<>();

  Collection<Child> all() {
    return byId.values();
  }

  Optional<Child> withId(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  void add(Child child) {
    byId.put(child.spec.id(), child);
  }

  void remove(Child child) {
    byId.remove(child.spec.id());
  }

  ChildResult start(Context<?> supervisor, Child child) {
    ChildResult result = WorkClass.LIVE.call(() -> child.start(supervisor));
    if (child.pid != null) {
      byPid.put(child.pid, child);
    }
    return result;
  }

  /** A process has ended. Returns the child that it was, if any. */
  Optional<Child> ended(Pid<?> pid) {
    Child child = byPid.remove(pid);
    if (child != null) {
      child.pid = null;
    }
    return Optional.ofNullable(child);
  }

  void stopInReverse(Context<?> supervisor, List<Child> group) {
    Set<Child> members = new HashSet<>(group);
    Predicate<Signal> isMembersExit =
        signal -> signal instanceof Exit && members.contains(byPid.get(signal.pid()));
    // Beside a fault each dead child's last sends take their whole time, which must not add up.
    Predicate<Monitor> briefly = new SharedWait(supervisor, ProcessTiming.AFTER_THE_END)::awaitDown;
    Predicate<Monitor> forGood =
        monitor -> {
          Child.awaitDown(supervisor, monitor, ProcessTiming.KILL);
          return true;
        };
    for (Predicate<Monitor> waitsForTheDead : List.of(briefly, forGood)) {
      for (Child child : group.reversed()) {
        if (child.pid != null) {
          discard(supervisor, isMembersExit);
        }
        byPid.remove(child.pid);
        WorkClass.LIVE.run(() -> child.stop(supervisor, waitsForTheDead));
      }
    }
  }

  /** Several waits with one time limit for their sum. */
  private static final class SharedWait {
    private final Context<?> supervisor;
    private long left;

    SharedWait(Context<?> supervisor, Duration patience) {
      this.supervisor = supervisor;
      left = patience.toNanos();
    }

    boolean awaitDown(Monitor monitor) {
      long began = supervisor.processes().nanoTime();
      boolean isDown = Child.awaitDown(supervisor, monitor, Duration.ofNanos(Math.max(0, left)));
      left -= supervisor.processes().nanoTime() - began;
      return isDown;
    }
  }

  /**
   * Each stop searches the mailbox, which after a mass death is full of exits. Those of children
   * that are about to be stopped are no news, and would make the searches quadratic.
   */
  private static void discard(Context<?> supervisor, Predicate<Signal> unwanted) {
    Optional<Signal> found;
    do {
      found = supervisor.receiveSignal(unwanted, Duration.ZERO);
    } while (found.isPresent());
  }
}
