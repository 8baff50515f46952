package dev.troupe.process.supervision;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.LocalName;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.Spawner;
import dev.troupe.process.supervision.DynamicSupervisorProcess.Keyed;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A supervisor of many like children on this node, at most one for each key. They start, restart
 * and stop independently and concurrently: the supervisor never waits for one.
 *
 * <p>A child past its own limit is logged, reported to the {@link ChildListener} and forgotten.
 * Past the limit for all, the supervisor gives up as a {@link Supervisor} does. It comes back
 * empty.
 *
 * <p>This handle follows the supervisor's name, so it stays good over restarts. Its futures fail
 * with {@link CallFailedException} while no supervisor runs.
 */
public final class DynamicSupervisor<K, M> {
  private final Processes processes;
  private final LocalName<SupervisorRequest> name;

  private DynamicSupervisor(Processes processes, LocalName<SupervisorRequest> name) {
    this.processes = processes;
    this.name = name;
  }

  /** The supervisor that runs, or will run, from {@code spec}; see {@link ChildSpec#supervisor}. */
  public static <K, M> DynamicSupervisor<K, M> of(
      Processes processes, DynamicSupervisorSpec<K, M> spec) {
    return new DynamicSupervisor<>(
        processes, processes.localName(spec.name(), SupervisorRequest.class));
  }

  /** Starts a supervisor with none above it; see {@link Supervisor#startRoot}. */
  public static <K, M> DynamicSupervisor<K, M> startRoot(
      Processes processes, DynamicSupervisorSpec<K, M> spec, Consumer<Reason> onFailure) {
    SupervisorEscalation.startRoot(
        spec.name(),
        onFailure,
        first -> start(processes, processes, spec, SpawnOptions.DEFAULT, first));
    return of(processes, spec);
  }

  /** Starts a supervisor linked to {@code parent}, and returns its process. */
  public static Pid<?> startLinked(Context<?> parent, DynamicSupervisorSpec<?, ?> spec) {
    return start(parent, parent.processes(), spec, SpawnOptions.LINKED, _ -> {});
  }

  private static Pid<?> start(
      Spawner spawner,
      Processes processes,
      DynamicSupervisorSpec<?, ?> spec,
      SpawnOptions options,
      Consumer<Context<?>> first) {
    // Room for a request, a timer and the news of a start for every child at once.
    int messages =
        Math.clamp(MailboxLimit.DEFAULT.messages() + 3L * spec.maxChildren(), 1, Integer.MAX_VALUE);
    return spawner.start(
        new DynamicSupervisorProcess<>(spec, first),
        options
            .withName(processes.localName(spec.name(), SupervisorRequest.class))
            .withMailbox(new MailboxLimit(messages, Integer.MAX_VALUE)),
        Supervisor.PATIENCE);
  }

  /** The supervisor's process, if it runs. */
  public Optional<Pid<?>> pid() {
    return name.whereIs().map(pid -> pid);
  }

  /**
   * The child for {@code key}, once it runs. It is started if there is none. A first start that
   * fails is not retried and spends no limit; the future then fails with {@link
   * CallFailedException}.
   */
  public CompletableFuture<Pid<M>> startChild(K key) {
    Objects.requireNonNull(key, "key");
    return name.<Outcome<Pid<M>>>ask(reply -> new Keyed.Start<>(key, reply), Supervisor.PATIENCE)
        .thenApply(
            outcome ->
                switch (outcome) {
                  case Outcome.Replied<Pid<M>>(var pid) -> pid;
                  case Outcome.Failed<Pid<M>>(var reason) ->
                      throw new CallFailedException("The start of child '" + key + "'", reason);
                });
  }

  /** Stops and forgets a child. Completes when it is gone, with whether there was one. */
  public CompletableFuture<Boolean> stopChild(K key) {
    Objects.requireNonNull(key, "key");
    return name.ask(reply -> new Keyed.Stop<K, M>(key, reply), Supervisor.PATIENCE);
  }

  /** How many children there are, and up to {@code limit} of them. */
  public CompletableFuture<Children> children(int limit) {
    return Children.of(name, limit);
  }

  /** The processes of all children that have one. */
  @SuppressWarnings("unchecked") // A listed pid has lost its type.
  public CompletableFuture<List<Pid<M>>> pids() {
    return children(Integer.MAX_VALUE)
        .thenApply(
            all ->
                all.listed().stream()
                    .map(child -> (Pid<M>) child.pid())
                    .filter(Objects::nonNull)
                    .toList());
  }

  /**
   * Sends one child after another a message that asks it to end, such as a connection that is to go
   * to another node in a drain. A child that starts meanwhile gets it too.
   *
   * @param between the time from one child to the next
   * @param within it goes faster if the last child would not be told in this time
   * @return completes when no child is left, or 3 s after the last of the present ones was told
   */
  public CompletableFuture<Void> dismiss(M message, Duration between, Duration within) {
    var dismissal = new Dismissal<>(this, message, between, within);
    return processes.whenDown(processes.spawn(dismissal)).thenAccept(_ -> {});
  }

  /** Stops all children at once, then the supervisor, with {@link Reason#SHUTDOWN}. */
  public CompletableFuture<?> stop() {
    return name.<Boolean>ask(SupervisorRequest.Stop::new, Supervisor.PATIENCE);
  }
}
