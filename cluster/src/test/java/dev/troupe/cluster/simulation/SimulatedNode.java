package dev.troupe.cluster.simulation;

import dev.troupe.cluster.membership.Platform;
import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Streams;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One start of a node on a {@link Machine}. */
public final class SimulatedNode implements Hosts {
  final DriftingClock clock;
  final SimulatedTcp tcp;
  final Map<String, SimulatedHost<?>> hosts = new LinkedHashMap<>();
  private final Simulation simulation;
  private final Machine machine;
  private final Member member;
  private final Disk disk;
  private final SimulatedThread application;
  private final Map<Class<?>, Object> parts = new HashMap<>();
  long bytesSent;
  private @Nullable View view;
  private boolean running = true;
  private long stillSince;
  private long pausedUntil;
  private long signalsWaitUntil;

  SimulatedNode(Simulation simulation, Machine machine, Member member) {
    this.simulation = simulation;
    this.machine = machine;
    this.member = member;
    clock = new DriftingClock(simulation.timeline, simulation.random());
    disk = machine.store(SimulatedDisk.class, SimulatedDisk::new);
    application = new SimulatedThread(simulation, this);
    tcp = new SimulatedTcp(simulation, this);
  }

  @Override
  public <M, P extends Protocol<M>> P install(
      String name, Class<M> messages, Function<Host<M>, P> make) {
    simulation.codec().register(messages);
    var host = new SimulatedHost<>(simulation, this, name, messages);
    if (hosts.putIfAbsent(name, host) != null) {
      throw new IllegalArgumentException("there is already a protocol called " + name);
    }
    return attach(host.install(make));
  }

  @Override
  public void publish(View newer) {
    if (view == null || newer.number() > view.number()) {
      view = newer;
      hosts.values().forEach(host -> host.view(newer));
      tcp.streamManager.keepOpen(newer.number(), newer.members().values());
    }
  }

  /** Remembers something of this start, for {@link #part}. Installed protocols already are. */
  public <T> T attach(T part) {
    parts.put(part.getClass(), part);
    return part;
  }

  /** What was attached or installed of exactly this class. */
  public <T> T part(Class<T> type) {
    return type.cast(Objects.requireNonNull(parts.get(type), type::getName));
  }

  /** Runs a task as the application would: soon, unless the node is paused or stops first. */
  public void execute(Runnable task) {
    application.execute(task);
  }

  /** Where it runs. */
  public Machine machine() {
    return machine;
  }

  /** Its incarnation, address and zone. */
  public Member member() {
    return member;
  }

  /** Its name and incarnation. */
  public NodeId id() {
    return member.id();
  }

  /** Its streams to other nodes. */
  public Streams streams() {
    return tcp.streamManager;
  }

  /** How much it has written to its connections. */
  public long bytesSent() {
    return bytesSent;
  }

  /** Its machine's small files. */
  public Disk disk() {
    return disk;
  }

  /** Where it runs, as membership sees that. The machines' times of day differ by up to 2 s. */
  public Platform platform() {
    Instant start = Instant.parse("2030-01-01T00:00:00Z").plusSeconds(machine.index() % 3);
    return new Platform(
        machine.location(), Optional.empty(), () -> start.plusNanos(simulation.now()));
  }

  /** The newest view that was published here. */
  public Optional<View> view() {
    return Optional.ofNullable(view);
  }

  /** What its own clock says. */
  public long nanoTime() {
    return clock.nanoTime();
  }

  /** False once it has stopped. A paused node is running. */
  public boolean isRunning() {
    return running;
  }

  /** Completes once a peer has shown that another node has taken its place. */
  public CompletableFuture<String> whenReplaced() {
    return tcp.streamManager.whenReplaced();
  }

  /** Tells of the member that holds its name, each time that it is refused for that. */
  public void whenTurnedAway(Consumer<NodeId> listener) {
    tcp.streamManager.whenTurnedAway(listener);
  }

  /** Whether it is standing still. */
  public boolean isPaused() {
    return pauseLeft() > 0;
  }

  /** The latest true time at which it was running, and not paused. */
  public long awakeAt() {
    return isPaused() || !running ? stillSince : simulation.now();
  }

  /** The true time at which its last pause ended or will end, or 0. */
  public long awakeSince() {
    return pausedUntil;
  }

  /** Runs none of its steps for a while. Its clock goes on. */
  public void pause(Duration duration) {
    simulation.fault("pause", this + " for " + duration.toMillis() + " ms");
    stillSince = awakeAt();
    pausedUntil = Math.max(pausedUntil, simulation.now() + duration.toNanos());
  }

  /** Runs none of one protocol's steps for a while, as if the last had taken so long. */
  public void holdUp(String protocol, Duration duration) {
    Objects.requireNonNull(hosts.get(protocol)).thread.holdUp(duration);
  }

  /** Signals that are made meanwhile wait in line for its end, as behind a crowd of others. */
  public void holdUpSignals(Duration duration) {
    signalsWaitUntil = simulation.now() + duration.toNanos();
  }

  long waitOfSignals() {
    return Math.max(0, signalsWaitUntil - simulation.now());
  }

  long pauseLeft() {
    return Math.max(0, pausedUntil - simulation.now());
  }

  void goOnline() {
    tcp.streamManager.serve(Channel.PROTOCOLS, stream -> new Dispatcher(simulation, this, stream));
    tcp.streamManager.start();
  }

  void stop(boolean closingConnections) {
    stillSince = awakeAt();
    running = false;
    if (closingConnections) {
      tcp.resetAll();
    }
  }

  @Override
  public String toString() {
    return id().toString();
  }
}
