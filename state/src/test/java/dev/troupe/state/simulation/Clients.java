package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.state.Shared;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the workloads share: the record of how writes ended, and a way to report a violation. */
final class Clients {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  /** One write. It is unknown until it has ended, which it never does if its node crashes. */
  static final class Attempt {
    final NodeId node;
    final long began;

    /** The value of {@link Clients#calmSince} when it began. */
    final long calmSince;

    /** When it had observed all that it ever will. A retry only sends the same facts again. */
    long decided = Long.MAX_VALUE;

    long ended = Long.MAX_VALUE;

    /** Since when there had been no fault, at the time that it ended. */
    long allWellSince = Health.NEVER;

    WriteOutcome outcome = new WriteOutcome.Unknown("in flight");

    Attempt(NodeId node, long began, long calmSince) {
      this.calmSince = calmSince;
      this.node = node;
      this.began = began;
    }

    boolean isAcknowledged() {
      return outcome instanceof WriteOutcome.Acknowledged;
    }

    boolean isRefused() {
      return outcome instanceof WriteOutcome.Refused;
    }

    boolean hasFailed() {
      return ended < Long.MAX_VALUE && !isAcknowledged();
    }

    @Override
    public String toString() {
      return "%s on %s at %d ms".formatted(outcome, node, began / 1_000_000);
    }
  }

  final Simulation simulation;
  final Health health;
  final Causality causality;

  /** Whatever was acknowledged before this time must have reached all its homes. */
  long calmSince;

  private @Nullable AssertionError violation;

  Clients(Simulation simulation, Seats seats) {
    this.simulation = simulation;
    health = new Health(simulation, seats::knowsItIsRemoved);
    causality = new Causality(simulation);
  }

  /** Records a write, which is retried half of the time. */
  Attempt record(SimulatedNode node, Write write, Runnable onAcknowledged) {
    var attempt = new Attempt(node.id(), simulation.now(), calmSince);
    checkDeadline(node, write);
    write
        .outcome()
        .thenAccept(
            first -> {
              if (!(first instanceof WriteOutcome.Refused)) {
                attempt.decided = simulation.now();
              }
            });
    (simulation.random().nextBoolean() ? write : write.retrying(PATIENCE))
        .outcome()
        .thenAccept(
            outcome -> {
              attempt.outcome = outcome;
              attempt.ended = simulation.now();
              attempt.decided = Math.min(attempt.decided, attempt.ended);
              attempt.allWellSince = health.allWellSince();
              simulation.count("writes " + outcome.getClass().getSimpleName());
              if (attempt.isAcknowledged()) {
                verify(onAcknowledged);
              }
            });
    return attempt;
  }

  /** The deadline runs by the node's own clock, and not while the node is paused. */
  private void checkDeadline(SimulatedNode node, Write write) {
    long began = node.nanoTime();
    long madeAt = simulation.now();
    write
        .outcome()
        .thenAccept(
            outcome -> {
              Duration took = Duration.ofNanos(node.nanoTime() - began);
              boolean isInTime =
                  took.compareTo(State.WRITE_DEADLINE) <= 0 || node.awakeSince() > madeAt;
              verify(() -> check(isInTime, "a write on %s took %s: %s", node.id(), took, outcome));
            });
  }

  /** Whether a write was acknowledged, and everywhere, by the time {@code calm}. */
  static boolean isSettled(@Nullable Attempt attempt, long calm) {
    return attempt != null && attempt.isAcknowledged() && attempt.ended < calm;
  }

  /** Runs checks in a callback, where a future would swallow what they throw. */
  void verify(Runnable checks) {
    try {
      checks.run();
    } catch (AssertionError | RuntimeException failure) {
      violation = new AssertionError(failure.toString(), failure);
    }
  }

  void throwIfViolated() {
    if (violation != null) {
      throw violation;
    }
  }

  /** Reads a key from each of its homes alone, and checks their value once they agree. */
  <V> CompletableFuture<Void> survey(
      String key, Function<State, Shared<V, ?>> handle, Consumer<V> checks) {
    State state = StateCluster.state(simulation.pick(simulation.nodes()));
    List<CompletableFuture<V>> reads =
        state.homes(key).stream().map(home -> handle.apply(state.replica(home)).read()).toList();
    return all(reads)
        .thenRun(
            () -> {
              List<V> values = reads.stream().map(CompletableFuture::join).distinct().toList();
              check(values.size() == 1, "the replicas of %s differ: %s", key, values);
              checks.accept(values.getFirst());
            });
  }

  static CompletableFuture<Void> all(List<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
