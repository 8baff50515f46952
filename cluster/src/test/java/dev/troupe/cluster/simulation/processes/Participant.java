package dev.troupe.cluster.simulation.processes;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the {@link History} knows of one process. Times are true times. */
public final class Participant {
  final int index;
  final SimulatedNode node;
  final Pid<Message> pid;

  /** Its links, monitors and calls that it has neither seen fire nor cancelled. */
  final List<Watch> watches = new ArrayList<>();

  /** The name that it is trying to register. It may hold that before it has been told. */
  @Nullable String claim;

  @Nullable String name;
  long namedAt = Long.MAX_VALUE;

  /** Whether the cluster starts it. Then its scenario alone decides when it ends. */
  boolean isKept;

  /** When it was last seen alive on a node that was not paused. */
  long aliveAt;

  boolean hasBegunToStop;

  /** Why it stopped, if it ran its stop hook. */
  @Nullable Reason stoppedWith;

  /** When its stop hook returned. */
  long stoppedAt = Long.MAX_VALUE;

  @Nullable Reason buriedWith;

  /** While a handler blocks, the process cannot look at its mailbox. */
  long blockedUntil;

  /** Until when its code keeps its mail waiting. */
  long slowUntil;

  Participant(int index, SimulatedNode node, Pid<Message> pid, long now) {
    this.index = index;
    this.node = node;
    this.pid = pid;
    aliveAt = now;
  }

  /** Where it runs, or ran. */
  public SimulatedNode node() {
    return node;
  }

  /** Whether it lives, on a node that is running or paused. */
  public boolean isAlive() {
    return node.isRunning() && node.part(SimulatedProcesses.class).engine().isAlive(pid);
  }

  /** When it had surely ended, by its stop hook or by a kill, which runs none. */
  long endedBy() {
    return hasBegunToStop || isAlive() ? stoppedAt : aliveAt + History.BETWEEN_LOOKS.toNanos();
  }

  boolean is(Pid<?> seenAnywhere) {
    return seenAnywhere.node().equals(node.id()) && seenAnywhere.number() == pid.number();
  }

  /** Whether a kill or the loss of its name ended it, even one that came after its stop hook. */
  boolean wasKilled() {
    return buriedWith != null && !buriedWith.equals(stoppedWith);
  }

  /** Whether it was killed before it had begun to stop, and within so long of getting its name. */
  public boolean wasKilledWithin(Duration time) {
    return buriedWith == Reason.KILLED && !hasBegunToStop && aliveAt - namedAt < time.toNanos();
  }

  /** Whether it lives, and has not run its stop hook. */
  boolean takesMessages() {
    return stoppedWith == null && isAlive();
  }

  /** Whether it lives, and has known since before {@code time} that it holds a name. */
  public boolean hasHeldItsNameSince(long time) {
    return namedAt < time && takesMessages();
  }

  /** Its pid as the processes of some node hold it. */
  public Pid<Message> pidOn(SimulatedNode user) {
    return user == node
        ? pid
        : user.part(SimulatedProcesses.class).remote().pidOf(node.id(), pid.number());
  }

  @Override
  public int hashCode() {
    return index;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }

  /** Whether it has run its stop hook, or has ended in a way that runs none. */
  public boolean hasHadItsStopHook() {
    return stoppedWith != null || (!isAlive() && (buriedWith == null || !buriedWith.isOrderly()));
  }

  @Override
  public String toString() {
    return "p" + index + " on " + node + (name == null ? "" : " as " + name);
  }
}
