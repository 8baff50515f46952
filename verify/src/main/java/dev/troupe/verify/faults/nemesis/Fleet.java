package dev.troupe.verify.faults.nemesis;

import dev.troupe.testkit.cluster.ForkedCluster;
import dev.troupe.testkit.cluster.JavaCommand;
import dev.troupe.testkit.cluster.LocalCluster;
import dev.troupe.testkit.cluster.LocalNode;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/** The machines of a run, in three zones, with a few spares that may join. */
public final class Fleet implements AutoCloseable {
  private static final int SPARES = 3;
  private static final int ZONES = 3;
  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final Duration SURVEY = Duration.ofSeconds(5);
  private static final long RECOVERY = 120 * RunClock.SECOND;

  private final LocalCluster network;
  private final Recorder recorder;
  private final List<Machine> members = new CopyOnWriteArrayList<>();
  private final Queue<Machine> spares = new ArrayDeque<>();
  private final BiFunction<LocalNode, Path, JavaCommand> command;
  private final ForkedCluster forked;
  private final Thread keeper;
  private volatile boolean closed;

  /**
   * Starts a new cluster, without waiting for it.
   *
   * @param command starts a node from its settings file
   */
  public Fleet(
      LocalCluster network,
      int size,
      BiFunction<LocalNode, Path, JavaCommand> command,
      Recorder recorder) {
    this.network = network;
    this.recorder = recorder;
    this.command = command;
    forked = ForkedCluster.init(network, size, ZONES);
    // Spares exist from the start, so that a cut can put each on a side before it joins.
    for (int spare = 0; spare < SPARES; spare++) {
      forked.initJoiner();
    }
    for (LocalNode node : network.nodes()) {
      var machine =
          new Machine(node, command.apply(node, forked.settingsOf(node.name())), recorder);
      (node.index() < size ? members : spares).add(machine);
    }
    keeper = Thread.ofPlatform().daemon().name("keeper").start(this::keepRunning);
  }

  /** Waits until every member is ready, in touch and fully replicated, and records how it went. */
  boolean awaitRecovery() {
    long began = recorder.now();
    Optional<String> complaint = complaint();
    while (complaint.isPresent() && recorder.now() - began < RECOVERY) {
      Waiting.sleep(GLANCE.multipliedBy(3));
      complaint = complaint();
    }
    recorder.record(new Fact.Recovery(complaint.isEmpty(), began, complaint.orElse("")));
    return complaint.isEmpty();
  }

  /** Stops restarting nodes. */
  @Override
  public void close() {
    closed = true;
    Waiting.join(keeper);
  }

  LocalCluster network() {
    return network;
  }

  List<Machine> members() {
    return List.copyOf(members);
  }

  synchronized List<Machine> spares() {
    return List.copyOf(spares);
  }

  synchronized Optional<Machine> join() {
    Optional<Machine> spare = Optional.ofNullable(spares.poll());
    spare.ifPresent(members::add);
    return spare;
  }

  /** A new machine with the name and the settings of another. It is not restarted by itself. */
  Machine namesakeOf(Machine original) {
    LocalNode node = network.add();
    JavaCommand elsewhere =
        command
            .apply(node, forked.settingsOf(original.name()))
            .withEnvironment("TROUPE_NODE_ADDRESS", node.address())
            .withEnvironment("TROUPE_NODE_DATA", node.dataFolder().toString());
    return new Machine(node, elsewhere, recorder);
  }

  void retire(Machine machine) {
    members.remove(machine);
    recorder.record(new Fact.Retired(machine.name()));
  }

  /** The first answer that any member gives, since some may be dead or paused; or else nothing. */
  String askAny(String question) {
    var first = new CompletableFuture<String>();
    for (Machine machine : members) {
      Thread.ofVirtual()
          .start(
              () ->
                  machine
                      .ask(question, SURVEY)
                      .filter(answer -> !answer.startsWith("failed"))
                      .ifPresent(first::complete));
    }
    return first.completeOnTimeout("", SURVEY.toSeconds(), TimeUnit.SECONDS).join();
  }

  private Optional<String> complaint() {
    for (Machine machine : members) {
      String status = machine.ask("status", Duration.ofSeconds(2)).orElse("no answer");
      if (!status.equals("whole " + members.size())) {
        return Optional.of(machine + ": " + status);
      }
    }
    return Optional.empty();
  }

  private void keepRunning() {
    while (!closed) {
      members.forEach(Machine::startIfDown);
      Waiting.sleep(GLANCE);
    }
  }
}
