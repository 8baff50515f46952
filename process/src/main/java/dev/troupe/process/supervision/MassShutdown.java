package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Children.State;
import dev.troupe.process.supervision.DynamicSupervisorProcess.Keyed;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last behaviour of a {@link DynamicSupervisor}: it tells all children to stop at once, kills
 * those left after one shutdown time, and ends when the last is gone.
 */
final class MassShutdown<K, M> implements Behavior<SupervisorRequest> {
  private static final Logger LOG = LoggerFactory.getLogger(DynamicSupervisor.class);

  private record TimeIsUp() implements SupervisorRequest {}

  private final DynamicSupervisorSpec<K, M> spec;
  private final ChildTable<K, M> children;
  private final Reason reason;
  private final Outcome<Pid<M>> refusal = new Outcome.Failed<>(Reason.SHUTDOWN);
  private final List<Pid<Boolean>> awaitingStop = new ArrayList<>();

  MassShutdown(DynamicSupervisorSpec<K, M> spec, ChildTable<K, M> children, Reason reason) {
    this.spec = spec;
    this.children = children;
    this.reason = reason;
  }

  void begin(Context<SupervisorRequest> self) {
    boolean brutal = spec.policy().shutdown().isZero();
    for (DynamicChild<K, M> child : children.all()) {
      Pid<M> pid = child.pid;
      if (pid == null) {
        forget(child);
        continue;
      }
      if (child.state() != State.RUNNING) {
        self.monitor(pid); // The link of a child that is still starting stays silent.
      }
      if (brutal) {
        self.kill(pid);
      } else {
        self.exit(pid, Reason.SHUTDOWN);
      }
    }
    self.sendAfter(spec.policy().shutdown(), new TimeIsUp());
    endIfEmpty(self);
  }

  void await(Pid<Boolean> caller) {
    awaitingStop.add(caller);
  }

  @Override
  public void onMessage(Context<SupervisorRequest> self, SupervisorRequest request) {
    switch (request) {
      case TimeIsUp() -> killTheRest(self);
      case SupervisorRequest.ListChildren(int limit, var reply) ->
          reply.send(children.describe(limit));
      case SupervisorRequest.Stop(var reply) -> await(reply);
      case Keyed.Start<?, ?> start -> start.reply().send(new Outcome.Failed<>(Reason.SHUTDOWN));
      default -> {} // Old deadlines; and callers of stopChild, who will see the supervisor end.
    }
  }

  @Override
  public void onExit(Context<SupervisorRequest> self, Exit exit) {
    onGone(self, exit.pid());
  }

  @Override
  public void onDown(Context<SupervisorRequest> self, Down down) {
    onGone(self, down.pid());
  }

  @Override
  public void onStop(Context<SupervisorRequest> self, Reason reason) {
    awaitingStop.forEach(caller -> caller.send(true));
  }

  private void killTheRest(Context<SupervisorRequest> self) {
    int late = 0;
    for (DynamicChild<K, M> child : children.all()) {
      if (child.pid != null) {
        late += self.processes().isAlive(child.pid) ? 1 : 0;
        self.monitor(child.pid); // It may have unlinked.
        self.kill(child.pid);
      }
    }
    if (late > 0) {
      LOG.warn(
          "Supervisor '{}' killed {} children that did not stop within {} ms",
          spec.name(),
          late,
          spec.policy().shutdown().toMillis());
    }
  }

  private void onGone(Context<SupervisorRequest> self, Pid<?> pid) {
    DynamicChild<K, M> child = children.withPid(pid);
    if (child != null) {
      forget(child);
      endIfEmpty(self);
    }
  }

  private void forget(DynamicChild<K, M> child) {
    children.remove(child);
    child.settle(refusal);
  }

  private void endIfEmpty(Context<SupervisorRequest> self) {
    if (children.size() == 0) {
      self.stop(reason);
    }
  }
}
