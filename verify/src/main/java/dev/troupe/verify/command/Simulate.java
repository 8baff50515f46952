package dev.troupe.verify.command;

import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.Trial;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/verify sim}. */
@Command(
    name = "sim",
    description = "Runs the protocols over simulated time, network and disk, under random faults.",
    sortOptions = false)
final class Simulate implements Callable<Integer> {
  private final Map<String, Function<Simulation, Scenario>> known;

  @Spec private CommandSpec command = CommandSpec.create();

  @Option(
      names = "--scenario",
      split = ",",
      paramLabel = "NAME",
      description = "What to run. Default: all scenarios.")
  private @Nullable List<String> scenarios;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed. Default: random.")
  private @Nullable Long seed;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description = "How many seeds to run, on all cores. Default: 1 with --seed, otherwise 100.")
  private @Nullable Integer seeds;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Simulated seconds of faults for each seed. Default: ${DEFAULT-VALUE}.")
  private int seconds = 120;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes at the start. Default: 3 to 9, by the seed.")
  private @Nullable Integer nodes;

  @Option(
      names = "--failures",
      paramLabel = "N",
      description = "Begin no more seeds once so many have failed. Default: ${DEFAULT-VALUE}.")
  private int failures = 10;

  // This runs the protocols over detours too. It is off because a cut that is routed around tests
  // them less. Use it after a change to the streams (journal/sick-machines.md).
  @Option(names = "--detours", description = "Let the nodes route around cut links.")
  private boolean detours;

  // This shows how a seed came to its violation, and is off because it prints far too much for a
  // batch. Use it to replay one seed that has failed. There is no gain to measure
  // (journal/simulating-the-cluster.md).
  @Option(names = "--trace", description = "Print every step of one seed.")
  private boolean trace;

  Simulate() {
    this(Scenarios.all());
  }

  Simulate(Map<String, Function<Simulation, Scenario>> known) {
    this.known = new LinkedHashMap<>(known);
  }

  @Override
  public Integer call() {
    int count = seeds != null ? seeds : seed != null ? 1 : 100;
    long first = seed != null ? seed : ThreadLocalRandom.current().nextLong(1_000_000_000_000L);
    List<String> names = scenarios != null ? scenarios : List.copyOf(known.keySet());
    require(count > 0 && seconds > 0, "--seeds and --seconds must be at least 1");
    require(failures > 0, "--failures must be at least 1");
    require(nodes == null || nodes > 0, "--nodes must be at least 1");
    require(!trace || count == 1, "--trace needs a single --seed");
    for (String name : names) {
      require(known.containsKey(name), "no scenario '" + name + "'; choose from " + known.keySet());
    }
    PrintWriter out = command.commandLine().getOut();
    boolean held = true;
    for (String name : names) {
      var batch =
          new Batch(name, failures, each -> runOne(name, each, out), each -> replay(name, each));
      held &= batch.run(first, count, out);
    }
    return held ? 0 : 1;
  }

  private Simulation runOne(String name, long seed, PrintWriter out) {
    var simulation = new Simulation(seed);
    if (detours) {
      simulation.takeDetours();
    }
    if (trace) {
      simulation.traceTo(out::println);
    }
    var scenario = Objects.requireNonNull(known.get(name));
    return new Trial(scenario, nodesFor(seed), Duration.ofSeconds(seconds)).run(simulation);
  }

  private int nodesFor(long seed) {
    return nodes != null ? nodes : 3 + Math.floorMod(seed, 7);
  }

  private String replay(String name, long seed) {
    return "bin/verify sim --scenario %s --seed %d --nodes %d --seconds %d%s"
        .formatted(name, seed, nodesFor(seed), seconds, detours ? " --detours" : "");
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }
}
