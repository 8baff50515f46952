package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Labelled;
import dev.troupe.process.supervision.ChildResult.Plain;
import dev.troupe.process.supervision.Children.State;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The behaviour behind a {@link Supervisor}.
 *
 * <p>Invariant: a child has at most one process, since the last is known to be gone, or out of
 * reach, before the next starts; and every restart has first been paid for from the budget.
 */
final class SupervisorProcess implements Behavior<SupervisorRequest>, Labelled {
  /** A request about one child. */
  sealed interface Change extends SupervisorRequest {
    Pid<ChildResult> reply();

    record Add(ChildSpec child, Pid<ChildResult> reply) implements Change {}

    record Stop(String id, Pid<ChildResult> reply) implements Change {}

    record Start(String id, Pid<ChildResult> reply) implements Change {}

    record Remove(String id, Pid<ChildResult> reply) implements Change {}
  }

  /** The backoff is over for the children that await this very object. */
  static final class Resume implements SupervisorRequest {
    private final List<Child> group;
    private final boolean afterLoss;

    Resume(List<Child> group, boolean afterLoss) {
      this.group = group;
      this.afterLoss = afterLoss;
    }
  }

  /** It is the turn of the first restart in the queue. */
  private record Next() implements SupervisorRequest {}

  private final SupervisorSpec spec;
  private final Consumer<Context<?>> first;
  private final SupervisorRestarts restarts;
  private final OrderedChildren children = new OrderedChildren();

  /**
   * The restarts after a lost node, which may be as many as the children. They take turns with the
   * mailbox, so that deaths and requests are seen meanwhile. One {@link Next} is under way while
   * any waits.
   */
  private final Deque<Resume> queue = new ArrayDeque<>();

  /** {@code first} runs before anything else in its start. */
  SupervisorProcess(SupervisorSpec spec, Consumer<Context<?>> first) {
    this.first = first;
    this.spec = spec;
    this.restarts = new SupervisorRestarts(spec.name(), spec.limit());
  }

  @Override
  public String label() {
    return spec.name();
  }

  @Override
  public void onStart(Context<SupervisorRequest> self) {
    first.accept(self);
    self.trapExits(true);
    for (ChildSpec child : spec.children()) {
      if (append(self, child) instanceof ChildResult.Failed(Reason reason)) {
        stopAll(self);
        self.stop(
            new Reason.Failed(
                "Child '%s' of supervisor '%s' did not start: %s"
                    .formatted(child.id(), spec.name(), reason)));
        return;
      }
    }
  }

  @Override
  public void onMessage(Context<SupervisorRequest> self, SupervisorRequest request) {
    switch (request) {
      case Resume resume when resume.afterLoss -> enqueue(self, resume);
      case Resume resume -> resume(self, resume);
      case Next _ -> resumeNext(self);
      case Change change -> change.reply().send(apply(self, change));
      case SupervisorRequest.ListChildren(int limit, var reply) ->
          reply.send(
              new Children(
                  children.all().size(),
                  children.all().stream().limit(limit).map(Child::describe).toList()));
      case SupervisorRequest.Stop(var reply) -> self.stopAndReply(Reason.SHUTDOWN, reply, true);
      default -> throw new IllegalArgumentException("Not for this type of supervisor: " + request);
    }
  }

  @Override
  public void onExit(Context<SupervisorRequest> self, Exit exit) {
    Optional<Child> child = children.ended(exit.pid());
    if (child.isPresent()) {
      onChildDeath(self, child.get(), exit);
    } else if (SupervisorEscalation.isFromParent(self, exit)) {
      self.stop(exit.reason());
    }
  }

  @Override
  public void onStop(Context<SupervisorRequest> self, Reason reason) {
    stopAll(self);
  }

  private void stopAll(Context<SupervisorRequest> self) {
    children.stopInReverse(self, List.copyOf(children.all()));
  }

  private void onChildDeath(Context<SupervisorRequest> self, Child child, Exit exit) {
    if (Restart.isDue(child.spec.restart(), exit.pid(), exit.reason())) {
      boolean loss = RestartBudget.isLoss(exit.pid(), exit.reason());
      restart(self, child, exit.reason(), loss, self::continueWith);
      return;
    }
    forgetIfTemporary(child);
    if (child.spec.significant() && workIsDone()) {
      self.stop(Reason.SHUTDOWN);
    }
  }

  private boolean workIsDone() {
    return switch (spec.autoShutdown()) {
      case NEVER -> false;
      case ANY_SIGNIFICANT -> true;
      case ALL_SIGNIFICANT ->
          children.all().stream()
              .noneMatch(c -> c.spec.significant() && c.state() != State.STOPPED);
    };
  }

  private void restart(
      Context<SupervisorRequest> self,
      Child failed,
      Reason reason,
      boolean loss,
      Consumer<SupervisorRequest> withoutDelay) {
    Optional<Reason> givingUp =
        restarts.spend(self, failed.spec.id(), reason, loss, failed.failures);
    if (givingUp.isPresent()) {
      self.stop(givingUp.get());
      return;
    }
    long now = self.processes().nanoTime();
    List<Child> group = spec.strategy().affected(children.all(), failed);
    for (Child sibling : group) {
      if (loss && sibling.pid != null) {
        // Or the siblings could take turns in dying, each for the first time.
        sibling.failures.countRestart(now, spec.limit());
      }
    }
    children.stopInReverse(self, group);
    var resume = new Resume(group, loss);
    for (Child child : group) {
      child.awaited = resume;
      forgetIfTemporary(child);
    }
    Duration delay = failed.failures.childFailed(now, spec.backoff());
    if (delay.isZero()) {
      withoutDelay.accept(resume);
    } else {
      self.sendAfter(delay, resume);
    }
  }

  /** A child that has failed before goes first, so that a loop shows. */
  private void enqueue(Context<SupervisorRequest> self, Resume resume) {
    if (queue.isEmpty()) {
      self.sendAfter(Duration.ZERO, new Next());
    }
    if (resume.group.getFirst().failures.isRepeating()) {
      queue.addFirst(resume);
    } else {
      queue.addLast(resume);
    }
  }

  private void resumeNext(Context<SupervisorRequest> self) {
    resume(self, queue.removeFirst());
    if (!queue.isEmpty()) {
      self.sendAfter(Duration.ZERO, new Next());
    }
  }

  private void resume(Context<SupervisorRequest> self, Resume resume) {
    for (Child child : resume.group) {
      long began = self.processes().nanoTime();
      if (child.awaited == resume
          && children.start(self, child) instanceof ChildResult.Failed(var reason)) {
        restarts.leaveOut(self.processes().nanoTime() - began);
        // Through the mailbox, so that a child that never starts cannot keep the parent's exit out.
        restart(
            self,
            child,
            reason,
            child.startWasLost || RestartBudget.isLoss(null, reason),
            later -> self.sendAfter(Duration.ZERO, later));
        return;
      }
    }
  }

  private ChildResult apply(Context<SupervisorRequest> self, Change change) {
    return switch (change) {
      case Change.Add(ChildSpec child, _) -> add(self, child);
      case Change.Stop(String id, _) ->
          children.withId(id).map(c -> stop(self, c)).orElse(Plain.NOT_FOUND);
      case Change.Start(String id, _) ->
          ifStopped(
              id, child -> groupIsRestarting() ? Plain.RESTARTING : children.start(self, child));
      case Change.Remove(String id, _) -> ifStopped(id, this::remove);
    };
  }

  private ChildResult add(Context<SupervisorRequest> self, ChildSpec child) {
    try {
      spec.checkAdmits(child);
    } catch (IllegalArgumentException misfit) {
      return new ChildResult.Failed(Reason.Crashed.by(misfit));
    }
    if (children.withId(child.id()).isPresent()) {
      return ifStopped(child.id(), _ -> Plain.ALREADY_PRESENT);
    }
    return groupIsRestarting() ? Plain.RESTARTING : append(self, child);
  }

  /** Whether a child that started now could miss a sibling that it depends on. */
  private boolean groupIsRestarting() {
    return spec.strategy() != Strategy.ONE_FOR_ONE
        && children.all().stream().anyMatch(child -> child.state() == State.RESTARTING);
  }

  private ChildResult append(Context<SupervisorRequest> self, ChildSpec childSpec) {
    var child = new Child(childSpec);
    ChildResult result = children.start(self, child);
    if (result instanceof ChildResult.Started
        || (result == Plain.DECLINED && childSpec.restart() != Restart.TEMPORARY)) {
      children.add(child);
    }
    return result;
  }

  private ChildResult stop(Context<SupervisorRequest> self, Child child) {
    if (child.state() == State.RESTARTING) {
      // Those that depend on it were stopped along with it, and must not start without it.
      spec.strategy().affected(children.all(), child).forEach(sibling -> sibling.awaited = null);
    }
    children.stopInReverse(self, List.of(child));
    forgetIfTemporary(child);
    return Plain.DONE;
  }

  private ChildResult remove(Child child) {
    children.remove(child);
    return Plain.DONE;
  }

  private ChildResult ifStopped(String id, Function<Child, ChildResult> action) {
    Child child = children.withId(id).orElse(null);
    if (child == null) {
      return Plain.NOT_FOUND;
    }
    if (child.pid != null) {
      return new ChildResult.AlreadyRunning(child.pid);
    }
    return child.state() == State.RESTARTING ? Plain.RESTARTING : action.apply(child);
  }

  private void forgetIfTemporary(Child child) {
    if (child.spec.restart() == Restart.TEMPORARY) {
      child.awaited = null;
      children.remove(child);
    }
  }
}
