package dev.troupe.verify.faults.load;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.node.NodeFailedException;
import dev.troupe.state.StateMetrics;
import dev.troupe.tidewire.chat.Chat;
import dev.troupe.tidewire.chat.Hooks;
import dev.troupe.tidewire.gateway.Limits;
import dev.troupe.tidewire.gateway.Server;
import dev.troupe.tidewire.gateway.Tokens;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.history.RunClock;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** A node of the chat service that also runs every load on the public API. */
public final class LoadedNode {
  private static final int FAILED = 70;

  private final Node node;
  private final Recorder recorder;
  private final Masses masses;
  private final Offices offices;
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private Fact.Health health = new Fact.Health(false, "");
  private long viewNumber;

  private LoadedNode(Node node, Recorder recorder, Path settings) {
    offices = new Offices(settings);
    this.node = node;
    this.recorder = recorder;
    masses = new Masses(node, recorder);
    node.metrics().bindTo(meters);
  }

  /** Starts the node and its load, which run until the JVM ends. */
  public static LoadedNode start(
      Path settings,
      Tokens tokens,
      InetSocketAddress listen,
      Path histories,
      RunClock clock,
      Load load) {
    var recording = new CompletableFuture<Recorder>();
    var builder = Node.fromFile(settings).onFailure(failure -> fail(recording.join(), failure));
    builder.messages(
        Letters.Letter.class,
        Jobs.Job.class,
        Parcels.Parcel.class,
        Parcels.Watch.class,
        Saves.Order.class);
    Server server =
        load.basic()
            ? Server.start(builder, tokens, listen, Limits.DEFAULT)
            : Server.start(
                builder,
                tokens,
                listen,
                Limits.DEFAULT,
                on -> new Chat(on, Server.RESTARTS, Chat.KEEP_POSTS, Hooks.none()));
    Node node = server.node();
    var recorder = new Recorder(histories, node.id().toString(), clock);
    recording.complete(recorder);
    var loaded = new LoadedNode(node, recorder, settings);
    // A process that nothing else knows of lives until the node stops all its processes.
    var _ =
        node.whenDown(node.spawn((_, _) -> {}))
            .thenRun(() -> recorder.record(new Fact.ProcessesStopped()));
    var watching = new Pulse(recorder, 1);
    watching.every(50, "health", loaded::recordChanges);
    watching.every(1_000, "starvation", new Starvation(recorder));
    new Reads(node, recorder).start(watching);
    var working = new Pulse(recorder, load.slowdown());
    new Talks(node, recorder).start(working);
    new Contests(node, recorder).start(working);
    new Dismissals(node, recorder).start(working);
    new Letters(node, recorder).start(working);
    new MixedLetters(node, recorder).start(working);
    new RenewedMonitors(node, recorder).start(working);
    new FirstSends(node, recorder).start(working);
    new Vigils(node, recorder).start(working);
    new Visits(node, recorder).start(working);
    new Writes(node.state(), recorder).start(working);
    new Saves(node, recorder).start(working);
    if (!load.basic()) {
      new Values(node, recorder).start(working, watching);
      new Jobs(node, recorder).start(working);
      new EntityWrites(node, recorder).start(working, watching);
      new Broadcasts(node, recorder).start(working);
    }
    if (!load.mild()) {
      // These are light, and what they look for is rare, so a small machine does not divide them.
      new Parcels(node, recorder).start(watching);
      new Echoes(node, recorder).start(watching);
      new Reads(node, recorder).startAgreed(watching);
    }
    working.every(500, "crash loops", () -> node.spawn(new CrashLoop(recorder)));
    return loaded;
  }

  /** Carries out an order from whoever inflicts the faults, and answers when it is done. */
  public String obey(List<String> words) {
    return switch (words.getFirst()) {
      case "status" -> status();
      case "ready" -> Boolean.toString(node.isReady());
      case "homes" -> homesOfAComingKey();
      case "admitted" -> Boolean.toString(node.cluster().view().isPresent());
      case "contested" -> Contests.seatsOfOne(node, Integer.parseInt(words.get(1)));
      case "leader" -> offices.leader();
      case "voters" -> offices.voters();
      case "leave" -> done(() -> node.leave().join());
      case "crowd" -> done(() -> masses.watchCrowd(words.get(1)));
      case "flood" -> done(() -> masses.flood(words.get(1)));
      default -> throw new IllegalArgumentException("there is no command " + words);
    };
  }

  /** It is written when a cut that begins now has been noticed. */
  private String homesOfAComingKey() {
    return String.join(",", node.state().homes(Keys.set(Keys.periodAt(recorder.now()) + 2)));
  }

  private static String done(Runnable order) {
    order.run();
    return "done";
  }

  /** Once all nodes are whole, every write has its three copies again. */
  private String status() {
    StateMetrics state = node.state().metrics();
    int owed = state.shardsCatchingUp() + state.shardsShortOfCopies() + state.shardsToHandOver();
    owed += (int) meters.get("troupe.saved.shards.merging").gauge().value();
    int members = node.cluster().view().map(view -> view.members().size()).orElse(0);
    int reachable = node.cluster().reachable().size() + 1;
    boolean confirmed = node.cluster().view().filter(it -> it.unconfirmed().isEmpty()).isPresent();
    return node.isReady() && confirmed && state.diskHealthy() && owed == 0 && reachable == members
        ? "whole " + members
        : "ready=%s, confirmed=%s, reaches %d of %d, %s"
            .formatted(node.isReady(), confirmed, reachable, members, state);
  }

  private void recordChanges() {
    String reachable =
        node.cluster().reachable().stream().map(Member::name).collect(Collectors.joining(","));
    var now = new Fact.Health(node.isReady(), reachable);
    if (!now.equals(health)) {
      health = now;
      recorder.record(now);
    }
    node.cluster().view().filter(view -> view.number() != viewNumber).ifPresent(this::recordView);
  }

  private void recordView(View view) {
    viewNumber = view.number();
    String members = String.join(",", view.members().keySet());
    recorder.record(new Fact.SawView(viewNumber, view.toString().hashCode(), members));
  }

  private static void fail(Recorder recorder, NodeFailedException failure) {
    recorder.record(new Fact.NodeFailed(failure.getMessage() + " " + failure.getCause()));
    Runtime.getRuntime().halt(FAILED);
  }
}
