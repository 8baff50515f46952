package dev.troupe.process.supervision;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * How a {@link Supervisor} starts, restarts and stops one child.
 *
 * @param id tells the child from its siblings
 * @param shutdown how long the child may take to obey {@link Reason#SHUTDOWN} before it is killed;
 *     zero kills it straight away
 * @param significant see {@link AutoShutdown}
 * @param supervisor whether the child is itself a supervisor, of either type
 */
public record ChildSpec(
    String id,
    Starter starter,
    Restart restart,
    Duration shutdown,
    boolean significant,
    boolean supervisor) {
  /** How long a worker has to start, and to stop, unless it is given another time. */
  public static final Duration WORKER_TIMEOUT = Duration.ofSeconds(5);

  /** Starts a child, on this node or another. It runs in the supervisor, which waits for it. */
  @FunctionalInterface
  public interface Starter {
    /**
     * Returns a process that has started and is <b>linked</b> to {@code supervisor}.
     *
     * @throws Exception if it did not start. A {@link CallFailedException} with {@link
     *     Reason#NORMAL}, as after {@code self.stop()} in {@code onStart}, is no failure: the child
     *     has declined, and stays down.
     */
    Pid<?> start(Context<?> supervisor) throws Exception;
  }

  /** Checks that the settings fit together. */
  public ChildSpec {
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(starter, "starter");
    Objects.requireNonNull(restart, "restart");
    if (shutdown.isNegative()) {
      throw new IllegalArgumentException("Child '%s' has a negative shutdown time".formatted(id));
    }
    if (significant && restart == Restart.PERMANENT) {
      throw new IllegalArgumentException(
          "Child '%s' is permanent, so it never ends. Make it transient or temporary before making it significant."
              .formatted(id));
    }
  }

  /** A permanent worker that {@code starter} starts. */
  public static ChildSpec of(String id, Starter starter) {
    return new ChildSpec(id, starter, Restart.PERMANENT, WORKER_TIMEOUT, false, false);
  }

  /** A permanent worker, with a fresh behaviour for each start. */
  public static <M> ChildSpec worker(String id, Supplier<? extends Behavior<M>> behavior) {
    return worker(id, behavior, SpawnOptions.DEFAULT);
  }

  /** A permanent worker with a name or a mailbox limit. The link is added. */
  public static <M> ChildSpec worker(
      String id, Supplier<? extends Behavior<M>> behavior, SpawnOptions options) {
    return of(id, parent -> parent.start(behavior.get(), options.withLink(), WORKER_TIMEOUT));
  }

  /** A permanent supervisor, which takes as long to start and stop as its children need. */
  public static ChildSpec supervisor(SupervisorSpec spec) {
    return subtree(spec.name(), parent -> Supervisor.startLinked(parent, spec).pid());
  }

  /** A permanent supervisor of like children. Reach it with {@link DynamicSupervisor#of}. */
  public static ChildSpec supervisor(DynamicSupervisorSpec<?, ?> spec) {
    return subtree(spec.name(), parent -> DynamicSupervisor.startLinked(parent, spec));
  }

  private static ChildSpec subtree(String id, Starter starter) {
    return new ChildSpec(id, starter, Restart.PERMANENT, Supervisor.PATIENCE, false, true);
  }

  /** This child, restarted after other deaths. */
  public ChildSpec withRestart(Restart restart) {
    return new ChildSpec(id, starter, restart, shutdown, significant, supervisor);
  }

  /** This child, with another time to stop. */
  public ChildSpec withShutdown(Duration shutdown) {
    return new ChildSpec(id, starter, restart, shutdown, significant, supervisor);
  }

  /** This child, whose end may end its supervisor; see {@link AutoShutdown}. */
  public ChildSpec asSignificant() {
    return new ChildSpec(id, starter, restart, shutdown, true, supervisor);
  }
}
