package dev.troupe.process.supervision;

import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Timer;
import dev.troupe.process.supervision.Children.State;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One child of a {@link DynamicSupervisorProcess}. Most children run and have never failed, so
 * whatever the others need is in objects that these do not have.
 */
final class DynamicChild<K, M> {
  /** The state of a child that is not simply running, and who waits for it to change. */
  private static final class Transition<M> {
    State state = State.STARTING;
    @Nullable Timer deadline;
    boolean overdue;
    long launchedAt;
    final List<Pid<Outcome<Pid<M>>>> awaitingStart = new ArrayList<>(1);
    final List<Pid<Boolean>> awaitingStop = new ArrayList<>(0);
  }

  record History(RestartBudget budget, Failures failures) {}

  final K key;

  /** Null while it has no process. Only {@link ChildTable} sets it. */
  @Nullable Pid<M> pid;

  private @Nullable Transition<M> transition;
  private @Nullable History history;
  private boolean everStarted;

  DynamicChild(K key) {
    this.key = key;
  }

  State state() {
    return transition == null ? State.RUNNING : transition.state;
  }

  /** Changes state, and cancels the deadline of the state before. */
  void enter(State state, @Nullable Timer deadline) {
    Transition<M> current = transition();
    if (current.deadline != null) {
      current.deadline.cancel();
    }
    current.state = state;
    current.deadline = deadline;
    current.overdue = false;
  }

  void launched(long now) {
    transition().launchedAt = now;
  }

  /** When its present start began. */
  long launchedAt() {
    return transition().launchedAt;
  }

  void markOverdue() {
    transition().overdue = true;
  }

  /** Whether it was killed for missing its deadline. */
  boolean isOverdue() {
    return transition != null && transition.overdue;
  }

  void awaitStart(Pid<Outcome<Pid<M>>> caller) {
    transition().awaitingStart.add(caller);
  }

  void awaitStop(Pid<Boolean> caller) {
    transition().awaitingStop.add(caller);
  }

  /** Removes and returns those who wait for its start. */
  List<Pid<Outcome<Pid<M>>>> takeAwaitingStart() {
    if (transition == null) {
      return List.of();
    }
    var callers = List.copyOf(transition.awaitingStart);
    transition.awaitingStart.clear();
    return callers;
  }

  void started(Pid<M> started, long now) {
    everStarted = true;
    settle(new Outcome.Replied<>(started));
    if (history != null) {
      history.failures.childStarted(now);
    }
  }

  /** Ends the transition, if any, and answers all who wait for it. */
  void settle(Outcome<Pid<M>> start) {
    Transition<M> ended = transition;
    if (ended != null) {
      enter(State.STOPPED, null);
      transition = null;
      ended.awaitingStart.forEach(caller -> caller.send(start));
      ended.awaitingStop.forEach(caller -> caller.send(true));
    }
  }

  /** Its failures so far. Only ask once it has failed, since this makes room for them. */
  History history(RestartLimit limit) {
    if (history == null) {
      history = new History(new RestartBudget(limit), new Failures());
    }
    return history;
  }

  boolean everStarted() {
    return everStarted;
  }

  Children.Entry describe() {
    int failures = history == null ? 0 : history.failures.total();
    return new Children.Entry(String.valueOf(key), state(), pid, false, failures);
  }

  private Transition<M> transition() {
    if (transition == null) {
      transition = new Transition<>();
    }
    return transition;
  }
}
