package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.KilledError;
import dev.troupe.process.Launch;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.Labelled;
import dev.troupe.process.supervision.Children.State;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The behaviour behind a {@link DynamicSupervisor}. No handler blocks.
 *
 * <p>Invariant: a key has at most one process, since the last is known to be gone before the next
 * is launched. A child that is not running has one deadline, or waits behind others that have one,
 * so nobody waits for it for ever. The end of a process is reported once: by its launch if it never
 * started, otherwise by its link.
 */
final class DynamicSupervisorProcess<K, M> implements Behavior<SupervisorRequest>, Labelled {
  private static final Logger LOG = LoggerFactory.getLogger(DynamicSupervisor.class);

  /** A message about one child. */
  sealed interface Keyed<K, M> extends SupervisorRequest {
    record Start<K, M>(K key, Pid<Outcome<Pid<M>>> reply) implements Keyed<K, M> {}

    record Stop<K, M>(K key, Pid<Boolean> reply) implements Keyed<K, M> {}

    record Deadline<K, M>(DynamicChild<K, M> child) implements Keyed<K, M> {}
  }

  private final DynamicSupervisorSpec<K, M> spec;
  private final ChildPolicy policy;
  private final Consumer<Context<?>> first;
  private final SupervisorRestarts restarts;
  private final ChildTable<K, M> children = new ChildTable<>();
  private final RestartWindow<DynamicChild<K, M>> window = new RestartWindow<>();
  private boolean shuttingDown;
  private long givenUp;
  private long notLaunched;

  /** {@code first} runs before anything else in its start. */
  DynamicSupervisorProcess(DynamicSupervisorSpec<K, M> spec, Consumer<Context<?>> first) {
    this.first = first;
    this.spec = spec;
    this.policy = spec.policy();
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
  }

  @Override
  @SuppressWarnings("unchecked") // The handle has the spec's types.
  public void onMessage(Context<SupervisorRequest> self, SupervisorRequest request) {
    switch (request) {
      case Keyed<?, ?> keyed -> onKeyed(self, (Keyed<K, M>) keyed);
      case SupervisorRequest.ListChildren(int limit, var reply) ->
          reply.send(children.describe(limit));
      case SupervisorRequest.Stop(var reply) -> shutDown(self, Reason.SHUTDOWN).await(reply);
      default -> throw new IllegalArgumentException("Not for this type of supervisor: " + request);
    }
  }

  private void onKeyed(Context<SupervisorRequest> self, Keyed<K, M> request) {
    switch (request) {
      case Keyed.Start<K, M>(K key, var reply) -> start(self, key, reply);
      case Keyed.Stop<K, M>(K key, var reply) -> stop(self, key, reply);
      case Keyed.Deadline<K, M>(var child) -> onDeadline(self, child);
    }
    launchWaiting(self);
  }

  @Override
  public void onExit(Context<SupervisorRequest> self, Exit exit) {
    DynamicChild<K, M> child = children.withPid(exit.pid());
    if (child != null && child.pid != null) {
      // The link of a failed start is silent, so the child did start, though that news may be
      // behind.
      confirmStart(self, child, child.pid);
      onDeath(self, child, exit.reason());
      launchWaiting(self);
    } else if (SupervisorEscalation.isFromParent(self, exit)) {
      shutDown(self, exit.reason());
    }
  }

  /** Only children that were killed for being late are monitored, in case they have unlinked. */
  @Override
  public void onDown(Context<SupervisorRequest> self, Down down) {
    DynamicChild<K, M> child = children.withPid(down.pid());
    if (child != null) {
      onDeath(self, child, down.reason());
      launchWaiting(self);
    }
  }

  private void start(Context<SupervisorRequest> self, K key, Pid<Outcome<Pid<M>>> reply) {
    DynamicChild<K, M> child = children.withKey(key);
    if (child == null && children.size() == spec.maxChildren()) {
      String why =
          "Supervisor '%s' is full, with %d children".formatted(spec.name(), children.size());
      reply.send(new Outcome.Failed<>(new Reason.Failed(why)));
    } else if (child == null) {
      child = children.add(key);
      child.awaitStart(reply);
      launch(self, child);
    } else if (child.state() == State.RUNNING && child.pid != null) {
      reply.send(new Outcome.Replied<>(child.pid));
    } else {
      child.awaitStart(reply);
      if (window.skipQueue(child)) {
        relaunch(self, child);
      }
    }
  }

  /** Ends each turn in which a restart may have become due, or may have made room for another. */
  private void launchWaiting(Context<SupervisorRequest> self) {
    for (DynamicChild<K, M> next; !shuttingDown && (next = window.next()) != null; ) {
      relaunch(self, next);
    }
  }

  /** It is live work: behind a recovery it could time out, which would count as another failure. */
  private void relaunch(Context<SupervisorRequest> self, DynamicChild<K, M> child) {
    WorkClass.LIVE.run(() -> launch(self, child));
  }

  private void launch(Context<SupervisorRequest> self, DynamicChild<K, M> child) {
    // With one turn for each pass of a long queue it would be what a whole crowd waits for.
    self.setUrgent(WorkClass.current() == WorkClass.RECOVERY);
    child.enter(State.STARTING, self.sendAfter(policy.startTimeout(), new Keyed.Deadline<>(child)));
    child.launched(self.processes().nanoTime());
    Launch<M> launch;
    try {
      launch = spec.launcher().launch(self, child.key);
    } catch (KilledError supervisorIsDead) {
      throw supervisorIsDead;
    } catch (Throwable thrown) {
      if (isWorthALine(++notLaunched)) {
        LOG.error(
            "Supervisor '{}' could not launch child '{}' ({} so far)",
            spec.name(),
            child.key,
            notLaunched,
            thrown);
      }
      onDeath(self, child, Reason.Crashed.by(thrown), CallFailedException.isLoss(thrown));
      return;
    }
    Pid<M> pid = launch.pid();
    children.setPid(child, pid);
    self.onComplete(
        launch.started(),
        _ -> {
          self.link(pid); // In case the launcher forgot, which would leave the child unwatched.
          confirmStart(self, child, pid);
          launchWaiting(self);
        },
        failure -> {
          if (!shuttingDown && pid.equals(child.pid)) {
            onDeath(self, child, reasonOf(failure));
            launchWaiting(self);
          }
        });
  }

  private void confirmStart(Context<SupervisorRequest> self, DynamicChild<K, M> child, Pid<M> pid) {
    if (!shuttingDown
        && pid.equals(child.pid)
        && child.state() == State.STARTING
        && !child.isOverdue()) {
      window.remove(child);
      child.started(pid, self.processes().nanoTime());
      spec.listener().onStarted(child.key, pid);
    }
  }

  private void stop(Context<SupervisorRequest> self, K key, Pid<Boolean> reply) {
    DynamicChild<K, M> child = children.withKey(key);
    if (child == null) {
      reply.send(false);
      return;
    }
    State before = child.state();
    child.takeAwaitingStart().forEach(caller -> caller.send(new Outcome.Failed<>(Reason.SHUTDOWN)));
    child.awaitStop(reply);
    if (before == State.STOPPING) {
      return;
    }
    child.enter(State.STOPPING, self.sendAfter(policy.shutdown(), new Keyed.Deadline<>(child)));
    if (child.pid == null) {
      onDeath(self, child, Reason.SHUTDOWN);
    } else if (policy.shutdown().isZero()) {
      onDeadline(self, child);
    } else {
      Pid<M> stopping = child.pid;
      // Behind a recovery, the child could be killed before it has heard of this.
      WorkClass.LIVE.run(() -> self.exit(stopping, Reason.SHUTDOWN));
    }
  }

  private void onDeadline(Context<SupervisorRequest> self, DynamicChild<K, M> child) {
    if (child.pid == null) {
      window.add(child, child.history(policy.limit()).failures().isRepeating());
    } else {
      child.markOverdue();
      self.monitor(child.pid);
      self.kill(child.pid);
    }
  }

  private void onDeath(
      Context<SupervisorRequest> self, DynamicChild<K, M> child, Reason signalled) {
    onDeath(self, child, signalled, RestartBudget.isLoss(child.pid, signalled));
  }

  private void onDeath(
      Context<SupervisorRequest> self, DynamicChild<K, M> child, Reason signalled, boolean loss) {
    Pid<M> dead = child.pid;
    children.setPid(child, null);
    window.remove(child);
    boolean starting = child.state() == State.STARTING;
    Reason reason = starting && child.isOverdue() ? Reason.TIMEOUT : signalled;
    if (child.state() == State.STOPPING) {
      onStopped(self, child, reason);
    } else if (!child.everStarted()) {
      forget(child, reason);
    } else if (!Restart.isDue(policy.restart(), dead, reason)
        || (starting && reason.equals(Reason.NORMAL))) {
      forget(child, reason);
      spec.listener().onEnded(child.key, reason);
    } else {
      restart(self, child, reason, loss);
    }
  }

  private void onStopped(Context<SupervisorRequest> self, DynamicChild<K, M> child, Reason reason) {
    var askedSince = child.takeAwaitingStart();
    forget(child, reason);
    if (child.everStarted()) {
      spec.listener().onEnded(child.key, reason);
    }
    askedSince.forEach(caller -> start(self, child.key, caller));
  }

  private void restart(
      Context<SupervisorRequest> self, DynamicChild<K, M> child, Reason reason, boolean loss) {
    long now = self.processes().nanoTime();
    DynamicChild.History history = child.history(policy.limit());
    if (child.state() == State.STARTING) {
      history.budget().leaveOut(now - child.launchedAt());
    }
    if (!history.budget().spend(now)) {
      giveUpOn(child, reason);
      return;
    }
    Optional<Reason> givingUp = restarts.spend(self, child.key, reason, loss, history.failures());
    if (givingUp.isPresent()) {
      shutDown(self, givingUp.get());
    } else {
      Duration delay = history.failures().childFailed(now, policy.backoff());
      child.enter(State.RESTARTING, self.sendAfter(delay, new Keyed.Deadline<>(child)));
      spec.listener().onRestarting(child.key, reason);
    }
  }

  private void giveUpOn(DynamicChild<K, M> child, Reason reason) {
    if (isWorthALine(++givenUp)) {
      LOG.error(
          "Supervisor '{}' gave up on child '{}' after {}: {} ({} children so far)",
          spec.name(),
          child.key,
          policy.limit(),
          reason,
          givenUp);
    }
    forget(child, reason);
    spec.listener().onGaveUp(child.key, reason);
  }

  private void forget(DynamicChild<K, M> child, Reason reason) {
    children.remove(child);
    child.settle(new Outcome.Failed<>(reason));
  }

  private MassShutdown<K, M> shutDown(Context<SupervisorRequest> self, Reason reason) {
    shuttingDown = true;
    var shutdown = new MassShutdown<>(spec, children, reason);
    self.become(shutdown);
    shutdown.begin(self);
    return shutdown;
  }

  /** The first ten, then one for each doubling, so that a storm makes a few lines. */
  private static boolean isWorthALine(long count) {
    return count <= 10 || Long.bitCount(count) == 1;
  }

  private static Reason reasonOf(Throwable failure) {
    return switch (failure) {
      case CallFailedException refusal -> refusal.reason();
      case CompletionException wrapper when wrapper.getCause() instanceof Throwable cause ->
          reasonOf(cause);
      default -> Reason.Crashed.by(failure);
    };
  }
}
