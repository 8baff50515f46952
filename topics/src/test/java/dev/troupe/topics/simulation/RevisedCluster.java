package dev.troupe.topics.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopic;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Reviser;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.TopicLimits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Five simulated nodes with one durable topic of texts, which its entity revises when asked. */
final class RevisedCluster {
  sealed interface Request {}

  record Say(String text, Ticket ticket) implements Request {}

  /** It is published after so many seconds. */
  record Hold(String text, int seconds, Ticket ticket) implements Request {}

  record Replace(long offset, String text, Ticket ticket) implements Request {}

  record Held(String text, int seconds, Ticket ticket) implements Request {}

  record Withdraw(List<Long> offsets, Ticket ticket) implements Request {}

  record Clear(Ticket ticket) implements Request {}

  /** One handler makes all of these. */
  record Together(List<Request> all) implements Request {}

  record Keep(TopicLimits limits, Ticket ticket) implements Request {}

  /** By then each seat has sealed its changes, and applied what they tell. */
  static final Duration TO_SETTLE = Duration.ofSeconds(75);

  private static final String ID = "hall";

  final TopicCluster cluster;
  final Simulation simulation;

  /** The age that nodes state from now on. */
  Duration kept;

  private final Numbering numbering;
  private final Map<Integer, EntityTopics<Request, String>> kinds = new HashMap<>();

  RevisedCluster(long seed, Duration kept) {
    this(seed, kept, Numbering.FROM_ONE);
  }

  RevisedCluster(long seed, Duration kept, Numbering numbering) {
    this.numbering = numbering;
    this.kept = kept;
    cluster = TopicCluster.startDurable(seed, 5, TopicCluster.AMPLE);
    simulation = cluster.simulation();
    simulation.machines().forEach(this::declare);
    simulation.runFor(Duration.ofSeconds(5));
  }

  EntityTopics<Request, String> kind(int machine) {
    return Objects.requireNonNull(kinds.get(machine));
  }

  EntityTopic<Request, String> topic(int machine) {
    return kind(machine).get(ID);
  }

  /** The homes first. */
  List<Machine> seats() {
    var view = simulation.nodes().getLast().view().orElseThrow();
    return view.group(view.shardOf("texts/" + ID)).seats().stream()
        .map(simulation::machine)
        .toList();
  }

  void start(Machine machine) {
    machine.start();
    declare(machine);
  }

  /** Tries through a running node until it has an answer that stands. */
  Receipt ask(@Nullable Key key, Function<Ticket, Request> request) {
    for (int tries = 0; tries < 100; tries++) {
      CompletableFuture<Receipt> answer = topic(running()).submit(key, request);
      awaitUnlessItsNodeDies(answer);
      Receipt receipt = answer.getNow(new Receipt.Unconfirmed());
      if (receipt instanceof Receipt.Accepted || receipt instanceof Receipt.Rejected) {
        return receipt;
      }
      simulation.runFor(Duration.ofMillis(500));
    }
    throw new AssertionError("no answer");
  }

  long say(String text) {
    return offsetIn(ask(new Key("said", text), ticket -> new Say(text, ticket)));
  }

  Receipt replace(long offset, String text) {
    return ask(new Key("said", text), ticket -> new Replace(offset, text, ticket));
  }

  Receipt withdraw(Long... offsets) {
    return ask(null, ticket -> new Withdraw(List.of(offsets), ticket));
  }

  /** With a notice as its revision's own words. */
  List<String> history() {
    return retried(machine -> topic(machine).history(null, 1000, null)).messages().stream()
        .map(RevisedCluster::brief)
        .toList();
  }

  <T> T retried(Function<Integer, CompletableFuture<T>> read) {
    for (int tries = 0; ; tries++) {
      CompletableFuture<T> result = read.apply(running());
      awaitUnlessItsNodeDies(result);
      if (result.state() == Future.State.SUCCESS || tries == 20) {
        return result.resultNow();
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** Every record on every disk, with a character for each byte. */
  String onDisks() {
    return simulation.machines().stream().map(RevisedCluster::onDisk).collect(Collectors.joining());
  }

  static String onDisk(Machine machine) {
    return LogDisk.of(machine).records().stream()
        .map(bytes -> new String(bytes.toArray(), ISO_8859_1))
        .collect(Collectors.joining());
  }

  /** The bytes of messages that all disks read during an action. */
  long bytesReadBy(Runnable action) {
    LongSupplier soFar =
        () ->
            simulation.machines().stream().mapToLong(it -> LogDisk.of(it).payloadBytesRead()).sum();
    long before = soFar.getAsLong();
    action.run();
    return soFar.getAsLong() - before;
  }

  static long offsetIn(Receipt receipt) {
    return ((Receipt.Accepted) receipt).position().offset();
  }

  static String brief(Event.Published<String> event) {
    return switch (event.revision()) {
      case null -> event.message();
      case Revision.Replaced(long by, _) -> event.message() + " by " + by;
      case Revision.Replacement(long offset) -> offset + " is " + event.message();
      case Revision.Withdrawal(var offsets) -> "gone " + offsets;
      case Revision.Clearing _ -> "all gone";
    };
  }

  private void awaitUnlessItsNodeDies(CompletableFuture<?> future) {
    long end = simulation.now() + Duration.ofSeconds(12).toNanos();
    simulation.runUntil(Duration.ofSeconds(30), () -> future.isDone() || simulation.now() > end);
  }

  private int running() {
    return simulation
        .pick(simulation.machines().stream().filter(Machine::isRunning).toList())
        .index();
  }

  private void declare(Machine machine) {
    machine.node().part(SimulatedProcesses.class).remote().codec().register(Request.class);
    kinds.put(
        machine.index(),
        TopicsNode.of(machine.node())
            .service
            .durableTopics(
                "texts",
                String.class,
                Editor::new,
                KeepAliveOptions.DEFAULT,
                Durability.DEFAULT.withAge(kept).withNumbering(numbering)));
  }

  private static final class Editor implements Behavior<Request> {
    private final Publisher<String> topic;
    private @Nullable Reviser<String> reviser;

    Editor(Publisher<String> topic) {
      this.topic = topic;
    }

    @Override
    public void onMessage(Context<Request> self, Request request) {
      reviser = reviser != null ? reviser : topic.reviser(self, "");
      switch (request) {
        case Hold(var text, int seconds, var ticket) -> {
          Duration held = Duration.ofSeconds(seconds);
          if (!topic.answerIfRetry(ticket)) {
            self.sendAfter(held, new Held(text, seconds, ticket));
          }
        }
        case Held(var text, int seconds, var ticket) ->
            topic.publish(text, topic.afterHolding(ticket, Duration.ofSeconds(seconds)));
        case Say(var text, var ticket) -> topic.publish(text, ticket);
        case Replace(long offset, var text, var ticket) -> reviser.replace(offset, text, ticket);
        case Withdraw(var offsets, var ticket) -> reviser.withdraw(offsets, ticket);
        case Clear(var ticket) -> reviser.clear(ticket);
        case Together(var all) -> all.forEach(it -> onMessage(self, it));
        case Keep(var limits, var ticket) -> reviser.keep(limits, ticket);
      }
    }
  }
}
