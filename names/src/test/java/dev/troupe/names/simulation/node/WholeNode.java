package dev.troupe.names.simulation.node;

import dev.troupe.cluster.Cluster;
import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.names.Names;
import dev.troupe.names.resource.Resources;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.Processes;
import dev.troupe.state.State;
import dev.troupe.state.author.Author;
import dev.troupe.state.author.NoteLog;
import dev.troupe.state.service.StateService;
import dev.troupe.state.simulation.SimulatedStorage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** One start of a simulated node, as an application sees it. Its parts are those of a real one. */
public final class WholeNode {
  private final SimulatedNode simulated;
  private final SimulatedProcesses processes;
  final StateService state;
  private final NamesService names;
  private LongSupplier settledAbove = () -> Long.MAX_VALUE;
  private long servingSince = Long.MAX_VALUE;

  WholeNode(Simulation simulation, SimulatedNode node) {
    simulated = node;
    processes = SimulatedProcesses.install(simulation, node);
    var engine = processes.engine();
    var remote = processes.remote();
    var storage = SimulatedStorage.of(node.machine());
    state = new StateService(node, storage, Group.HOMES, remote.codec(), engine, remote::pidOf);
    names = new NamesService(node, engine, remote::pidOf, state.ownState());
    CompletableFuture.allOf(names.whenServing(), state.whenReady())
        .thenRun(() -> servingSince = simulation.now());
  }

  /** The whole node that runs on a simulated one. */
  public static WholeNode of(SimulatedNode node) {
    return node.part(WholeNode.class);
  }

  /** For pausing it, and for its machine. */
  public SimulatedNode simulated() {
    return simulated;
  }

  /** Its own processes. */
  public Processes processes() {
    return processes.engine();
  }

  /** The other nodes, and where the types of messages are registered. */
  public Cluster cluster() {
    return processes.remote();
  }

  /** Shared state. */
  public State state() {
    return state.state();
  }

  /** See {@link StateService#stateWith}. */
  public State stateWith(Codec codec) {
    return state.stateWith(codec);
  }

  /** See {@link StateService#keepNotesIn}. */
  public void keepNotesIn(Function<Author, NoteLog> logs) {
    state.keepNotesIn(logs);
  }

  /** Names and kept processes. */
  public Names names() {
    return names;
  }

  /** The resources that belong to the holds on names. */
  public Resources resources() {
    return names;
  }

  /** A kept process of a kind that this node has declared. */
  @SuppressWarnings("unchecked") // Names are untyped between nodes anyway.
  public <M> Kept<M> kept(String kind, String id) {
    return (Kept<M>)
        names.kinds().stream()
            .filter(declared -> declared.kind().equals(kind))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException(this + " has no kind '" + kind + "'"))
            .get(id);
  }

  /** How many kept processes of a kind run here. */
  public int localCount(String kind) {
    return names.kinds().stream()
        .filter(it -> it.kind().equals(kind))
        .mapToInt(KeepAlive::localCount)
        .sum();
  }

  /** Whether it is in the view, grants names and has caught up with shared state. */
  public boolean isReady() {
    return servingSince != Long.MAX_VALUE && simulated.view().isPresent();
  }

  boolean wasReadyAt(long time) {
    return servingSince <= time;
  }

  /** Hands its kept processes to other nodes, and hosts none from now on. */
  public CompletableFuture<?> drain() {
    return names.drain();
  }

  /** Takes back one drain that has ended, as a leave does that fails. */
  public void callOffDrain() {
    names.callOffDrain();
  }

  /** What a node that is closed waits for first, for a second at most. */
  public CompletableFuture<?> whenOutboxesAreEmpty() {
    return names.whenOutboxesAreEmpty();
  }

  /** What it waits for too, before it stops anything. */
  public CompletableFuture<?> whenStartsAreWritten() {
    return names.whenStartsAreWritten();
  }

  /** What a node does next when it is closed without a drain. */
  public CompletableFuture<?> stopKeptProcesses() {
    names.beginClosing();
    return names.stopKept(Duration.ofSeconds(5));
  }

  /** Makes the steps of groups wait for a protocol of a higher module too. */
  public void settlesWith(LongSupplier settledView) {
    settledAbove = settledView;
  }

  long leasesSettledView() {
    return names.settledView();
  }

  long settledView() {
    return Math.min(settledAbove.getAsLong(), Math.min(state.settledView(), names.settledView()));
  }

  @Override
  public String toString() {
    return simulated.toString();
  }
}
