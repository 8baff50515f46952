package dev.troupe.simulator;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.Violation;
import dev.troupe.node.Node;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** An application and a number of nodes, from which {@link TestCluster}s are started. Immutable. */
public final class TestPlan<A> {
  private static final String SEED = "troupe.seed";
  private static final String SEEDS = "troupe.seeds";

  final int nodes;
  final Function<Node, A> application;
  final List<Class<?>> messages;

  TestPlan(int nodes, Function<Node, A> application, List<Class<?>> messages) {
    this.nodes = nodes;
    this.application = application;
    this.messages = messages;
  }

  /** The same, with types registered as by {@link dev.troupe.node.NodeBuilder#messages}. */
  public TestPlan<A> messages(Class<?>... types) {
    return new TestPlan<>(
        nodes, application, Stream.concat(messages.stream(), Stream.of(types)).toList());
  }

  /** Starts a cluster, and lets time pass until it is ready. The seed decides all its chances. */
  public TestCluster<A> start(long seed) {
    return new TestCluster<>(this, new Simulation(seed));
  }

  /**
   * Runs a test on a new cluster for each seed from 1 to {@code count}. The system property {@code
   * troupe.seeds} gives another count, and {@code troupe.seed} one seed to replay.
   *
   * @throws AssertionError at the first seed that fails, naming it and its faults
   */
  public void forSeeds(int count, TestCluster.Action<TestCluster<A>> test) {
    String only = System.getProperty(SEED);
    long last = Long.parseLong(System.getProperty(SEEDS, String.valueOf(count)));
    if (last < 1) {
      throw new IllegalArgumentException("Run at least one seed");
    }
    LongStream seeds =
        only != null ? LongStream.of(Long.parseLong(only)) : LongStream.rangeClosed(1, last);
    seeds.forEach(seed -> run(seed, test));
  }

  private void run(long seed, TestCluster.Action<TestCluster<A>> test) {
    var simulation = new Simulation(seed);
    try {
      test.run(new TestCluster<>(this, simulation));
    } catch (Exception | AssertionError failure) {
      Throwable cause =
          failure instanceof Violation && failure.getCause() != null ? failure.getCause() : failure;
      throw new AssertionError(
          "Seed %s fails at %s ms, and -D%s=%1$s replays it: %s\n%s"
              .formatted(seed, simulation.now() / 1_000_000, SEED, cause, simulation.lastFaults()),
          cause);
    }
  }
}
