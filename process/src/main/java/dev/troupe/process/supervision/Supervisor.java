package dev.troupe.process.supervision;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Spawner;
import dev.troupe.process.supervision.SupervisorProcess.Change;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A running supervisor on this node. Children start one by one in order, and stop in reverse.
 *
 * <p>Past its {@link RestartLimit} a supervisor <b>gives up</b>: it logs an error, stops all its
 * children and ends with a {@link Reason.Shutdown} that says why, which its parent treats like any
 * child's death. A supervisor also ends when its parent does.
 *
 * <p>The futures fail with {@link CallFailedException} if the supervisor is gone. A child must not
 * wait for one while it starts or stops, since the supervisor is then waiting for the child.
 */
public final class Supervisor {
  /** Supervisors bound each of their own waits, so this only has to outlast the sum of them. */
  static final Duration PATIENCE = Duration.ofHours(1);

  private final Pid<SupervisorRequest> pid;

  private Supervisor(Pid<SupervisorRequest> pid) {
    this.pid = pid;
  }

  /**
   * Starts the top of a tree, and blocks until all children have started.
   *
   * @param onFailure runs if the root gives up or is killed. Nothing will restart the tree, so this
   *     usually ends the program with an error status. It runs on a thread of its own.
   * @throws CallFailedException if a child did not start. Those before it have been stopped.
   */
  public static Supervisor startRoot(
      Processes processes, SupervisorSpec spec, Consumer<Reason> onFailure) {
    return SupervisorEscalation.startRoot(
        spec.name(),
        onFailure,
        first -> start(processes, processes, spec, SpawnOptions.DEFAULT, first));
  }

  /** Like {@link #startRoot}, but linked to {@code parent}, which gets the failure as a signal. */
  public static Supervisor startLinked(Context<?> parent, SupervisorSpec spec) {
    return start(parent, parent.processes(), spec, SpawnOptions.LINKED, _ -> {});
  }

  private static Supervisor start(
      Spawner spawner,
      Processes processes,
      SupervisorSpec spec,
      SpawnOptions options,
      Consumer<Context<?>> first) {
    spec.children().forEach(spec::checkAdmits);
    if (spec.registered()) {
      options = options.withName(processes.localName(spec.name(), SupervisorRequest.class));
    }
    return new Supervisor(spawner.start(new SupervisorProcess(spec, first), options, PATIENCE));
  }

  /**
   * The {@linkplain SupervisorSpec#asRegistered registered} supervisor of that name, if it runs.
   */
  public static Optional<Supervisor> find(Processes processes, String name) {
    return processes.localName(name, SupervisorRequest.class).whereIs().map(Supervisor::new);
  }

  /** The supervisor's process, to watch it. */
  public Pid<?> pid() {
    return pid;
  }

  /** Starts one more child, after the others. A restart of this supervisor forgets it. */
  public CompletableFuture<ChildResult> addChild(ChildSpec child) {
    return change(reply -> new Change.Add(child, reply));
  }

  /**
   * Stops a child, which stays down until it or its group is restarted. Its spec is kept. If it was
   * waiting for a restart, the siblings that its {@link Strategy} restarts with it stay down too.
   */
  public CompletableFuture<ChildResult> stopChild(String id) {
    return change(reply -> new Change.Stop(id, reply));
  }

  /** Starts a stopped child again. This spends nothing of the limit. */
  public CompletableFuture<ChildResult> restartChild(String id) {
    return change(reply -> new Change.Start(id, reply));
  }

  /** Forgets a stopped child. */
  public CompletableFuture<ChildResult> removeChild(String id) {
    return change(reply -> new Change.Remove(id, reply));
  }

  /** All children, in start order. */
  public CompletableFuture<Children> children() {
    return Children.of(pid, Integer.MAX_VALUE);
  }

  /** Stops all children in reverse order, then the supervisor, with {@link Reason#SHUTDOWN}. */
  public CompletableFuture<?> stop() {
    return pid.<Boolean>ask(SupervisorRequest.Stop::new, PATIENCE);
  }

  private CompletableFuture<ChildResult> change(Function<Pid<ChildResult>, Change> request) {
    return pid.ask(request, PATIENCE);
  }
}
