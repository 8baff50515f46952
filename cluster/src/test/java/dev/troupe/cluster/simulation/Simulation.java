package dev.troupe.cluster.simulation;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.view.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One simulated cluster. Nothing happens except inside the {@code run} methods, which throw a
 * {@link Violation} as soon as a step or a safety check throws.
 *
 * {@snippet :
 * var simulation = new Simulation(1);
 * var scenario = new StreamScenario(simulation);
 * simulation.start(scenario, 3);
 * var cut = simulation.network().isolate(simulation.machine(0));
 * simulation.runFor(Duration.ofSeconds(10));
 * cut.heal();
 * scenario.onHealed();
 * simulation.runUntilPasses(Duration.ofSeconds(5), scenario::checkProgress);
 * }
 */
public final class Simulation {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(100);

  final Timeline timeline = new Timeline();
  final Trace trace = new Trace();
  final Coroutines coroutines = new Coroutines();
  private final Codec codec = new Codec();
  private final long seed;
  private final SplittableRandom random;
  private final Network network;
  private final List<Machine> machines = new ArrayList<>();
  private final List<Machine> replaced = new ArrayList<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private @Nullable Scenario scenario;
  private @Nullable Throwable reported;
  private boolean stepsMayBlock;
  boolean takesDetours;

  /** A cluster with no machines yet. */
  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
    network = new Network(this);
  }

  /** Makes machines {@code n0}, {@code n1} and so on, and boots the scenario on each. */
  public void start(Scenario scenario, int nodes) {
    this.scenario = scenario;
    for (int i = 0; i < nodes; i++) {
      machines.add(new Machine(this, i));
    }
    machines().forEach(Machine::start);
  }

  /** Starts one more machine. */
  public Machine join() {
    var machine = new Machine(this, machines.size());
    machines.add(machine);
    machine.start();
    return machine;
  }

  /**
   * Makes a new machine, with an empty disk, that has the name and the address of {@code original}
   * and is yet to be started. The original counts as retired, but its node runs until it is
   * stopped.
   */
  public Machine replace(Machine original) {
    fault("replace", original);
    Machine successor = original.makeSuccessor();
    machines.set(original.index(), successor);
    replaced.add(original);
    return successor;
  }

  /** The machines that have not retired, whether running or not. */
  public List<Machine> machines() {
    return machines.stream().filter(machine -> !machine.isRetired()).toList();
  }

  /** The machine {@code n<index>}. */
  public Machine machine(int index) {
    return machines.get(index);
  }

  /** The machine of a node's name. */
  public Machine machine(String name) {
    return machine(Integer.parseInt(name.substring(1)));
  }

  /** The nodes that are running, paused and replaced ones included. */
  public List<SimulatedNode> nodes() {
    return allMachines().filter(Machine::isRunning).map(Machine::node).toList();
  }

  /** What connects the machines. */
  public Network network() {
    return network;
  }

  /** What every node encodes with. The messages of installed protocols are registered. */
  public Codec codec() {
    return codec;
  }

  /** True time in nanoseconds since the start, which no node knows. */
  public long now() {
    return timeline.now();
  }

  /** The source of chance for scenarios. */
  public RandomGenerator random() {
    return random;
  }

  /** A random element. */
  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** The elements in random order. */
  public <T> List<T> shuffled(List<T> elements) {
    var copy = new ArrayList<>(elements);
    Collections.shuffle(copy, random);
    return copy;
  }

  /** Runs an action later, outside any node. */
  public void after(Duration delay, Runnable action) {
    timeline.after(delay.toNanos(), action);
  }

  /** Runs an action for ever, outside any node, at random gaps with the given mean. */
  public void every(Duration meanGap, Runnable action) {
    timeline.after(
        1 + (long) (random.nextExponential() * meanGap.toNanos()),
        () -> {
          action.run();
          every(meanGap, action);
        });
  }

  /** Adds a line to the trace. The detail must not change afterwards. */
  public void note(String what, Object detail) {
    trace.step(now(), "---", what, detail);
  }

  /**
   * Makes the run fail at the end of this step. A check inside a process needs this, since what a
   * process throws only ends that process.
   */
  public void fail(Throwable failure) {
    reported = reported == null ? failure : reported;
  }

  /** Runs checks where what they throw would be swallowed, and {@link #fail}s if they throw. */
  public void guard(Runnable checks) {
    try {
      checks.run();
    } catch (AssertionError | RuntimeException failure) {
      fail(failure);
    }
  }

  /** Runs {@linkplain #guard guarded} checks on the value of a future, unless that fails. */
  public <T> void then(CompletionStage<T> future, Consumer<T> checks) {
    future.thenAccept(value -> guard(() -> checks.accept(value)));
  }

  /** Counts a case, so that a report can show that it was reached. */
  public void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  /** How often each case was {@linkplain #count counted}. */
  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** The nodes that start from now on route around cut links, as real ones do. */
  public void takeDetours() {
    takesDetours = true;
  }

  /** Hands every line of the trace to {@code lines} from now on. */
  public void traceTo(Consumer<String> lines) {
    trace.listen(lines);
  }

  /** The latest faults with their times, one on each line. */
  public String lastFaults() {
    return trace.lastFaults();
  }

  /** Equal for two runs in which the same things happened at the same times. */
  public long digest() {
    return trace.digest();
  }

  /** Lets time pass. */
  public void runFor(Duration duration) {
    run(duration, () -> false);
  }

  /** Runs until the first step after which the condition holds, which must come within a limit. */
  public void runUntil(Duration limit, BooleanSupplier condition) {
    if (!run(limit, condition)) {
      throw violation("the condition did not hold within " + limit.toMillis() + " ms", null);
    }
  }

  /** Runs until a check, made every 100 ms, no longer fails. That must come within a limit. */
  public void runUntilPasses(Duration limit, Runnable check) {
    long deadline = now() + limit.toNanos();
    while (true) {
      try {
        check.run();
        return;
      } catch (Violation violation) {
        throw violation;
      } catch (AssertionError | RuntimeException failure) {
        if (now() >= deadline) {
          throw violation("no progress within " + limit.toMillis() + " ms: " + failure, failure);
        }
      }
      runFor(BETWEEN_CHECKS);
    }
  }

  private boolean run(Duration limit, BooleanSupplier done) {
    if (coroutines.isDriving()) {
      throw new IllegalStateException("A step cannot run the simulation. In a process, sleep");
    }
    long deadline = now() + limit.toNanos();
    try {
      BooleanSupplier step = () -> !done.getAsBoolean() && step(deadline);
      boolean goesOn = true;
      while (goesOn && !stepsMayBlock) {
        goesOn = step.getAsBoolean();
      }
      if (goesOn) {
        coroutines.drive(step);
      }
      return done.getAsBoolean();
    } catch (AssertionError | RuntimeException | StackOverflowError failure) {
      throw violation(failure.toString(), failure);
    }
  }

  private boolean step(long deadline) {
    if (!timeline.runNext(deadline)) {
      return false;
    }
    if (reported != null) {
      throw new AssertionError(reported.getMessage(), reported);
    }
    scenario().checkSafety();
    return true;
  }

  /** Steps run on the caller's thread, which is faster, until a node has processes. */
  void allowBlocking() {
    stepsMayBlock = true;
  }

  Violation violation(String what, @Nullable Throwable cause) {
    return new Violation(
        "Seed " + seed + ", at " + now() / 1_000_000 + " ms: " + what + "\n" + trace.latest(),
        cause);
  }

  Scenario scenario() {
    return Objects.requireNonNull(scenario, "start the simulation first");
  }

  @Nullable Machine machineAt(Address address) {
    return allMachines().filter(m -> m.address().equals(address)).findFirst().orElse(null);
  }

  private Stream<Machine> allMachines() {
    return Stream.concat(machines.stream(), replaced.reversed().stream());
  }

  /** A time in nanoseconds, as likely to fall in any order of magnitude of the range. */
  public long between(Duration least, Duration most) {
    double ratio = (double) most.toNanos() / least.toNanos();
    return (long) (least.toNanos() * StrictMath.pow(ratio, random.nextDouble()));
  }

  void fault(String what, Object detail) {
    trace.fault(now(), what, detail);
  }
}
