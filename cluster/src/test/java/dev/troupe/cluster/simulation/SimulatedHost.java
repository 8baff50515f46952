package dev.troupe.cluster.simulation;

import dev.troupe.cluster.protocol.Addressed;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Stream;
import dev.troupe.cluster.stream.StreamEnding;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Runs one protocol of one node on a simulated thread of its own. */
final class SimulatedHost<M> implements Host<M> {
  private final Simulation simulation;
  private final SimulatedNode node;
  private final String name;
  private final String label;
  private final Class<M> messages;
  final SimulatedThread thread;
  private final RandomGenerator random;
  private final Map<NodeId, Stream> streams = new HashMap<>();
  private @Nullable Protocol<M> protocol;

  SimulatedHost(Simulation simulation, SimulatedNode node, String name, Class<M> messages) {
    this.simulation = simulation;
    this.node = node;
    this.name = name;
    this.messages = messages;
    label = node + "/" + name;
    thread = new SimulatedThread(simulation, node);
    random = new SplittableRandom(simulation.random().nextLong());
  }

  <P extends Protocol<M>> P install(Function<Host<M>, P> make) {
    step("starts", "", () -> protocol().onStart());
    P made = make.apply(this);
    protocol = made;
    return made;
  }

  void deliver(Stream stream, Object message) {
    deliver(stream.peer().id(), message, streams.get(stream.peer().id()) == stream);
  }

  private void deliver(NodeId from, Object message, boolean isKnown) {
    if (isKnown
        && Addressed.skipsTheLine(message)
        && protocol().onArrival(from, () -> messages.cast(message))) {
      simulation.trace.step(simulation.now(), label, "takes", new From(from, message));
      return;
    }
    step("gets", new From(from, message), () -> protocol().onMessage(from, messages.cast(message)));
  }

  /** A protocol sends on the stream that it has been told of, even if a newer one is open. */
  void peerUp(Stream stream) {
    Member peer = stream.peer();
    step(
        "peer up",
        peer.id(),
        () -> {
          streams.put(peer.id(), stream);
          protocol().onPeerUp(peer);
        });
  }

  void peerDown(NodeId peer, StreamEnding ending) {
    step(
        "peer down",
        new From(peer, ending),
        () -> {
          streams.remove(peer);
          protocol().onPeerDown(peer);
        });
  }

  void view(View view) {
    step("view", view.number(), () -> protocol().onView(view));
  }

  @Override
  public Member self() {
    return node.member();
  }

  @Override
  public Marks marks(String name) {
    return node.machine().marks(name);
  }

  @Override
  public long nanoTime() {
    return node.clock.nanoTime();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public boolean send(NodeId to, Lane lane, M message) {
    if (to.equals(node.id())) {
      Objects.requireNonNull(node.hosts.get(Addressed.receiverOf(message, name)))
          .deliver(to, message, true);
      return true;
    }
    Stream stream = streams.get(to);
    if (stream == null) {
      return false;
    }
    byte[] frame =
        Dispatcher.frame(simulation.codec(), Addressed.receiverOf(message, name), message);
    return stream.send(lane, Channel.PROTOCOLS, frame, 0, frame.length);
  }

  @Override
  public boolean sendUnhurried(NodeId to, Lane lane, M message) {
    Stream stream = streams.get(to);
    if (stream == null) {
      return send(to, lane, message);
    }
    byte[] frame =
        Dispatcher.frame(simulation.codec(), Addressed.receiverOf(message, name), message);
    return stream.sendUnhurried(lane, Channel.PROTOCOLS, frame, 0, frame.length);
  }

  @Override
  public long backlog(NodeId to, Lane lane) {
    Stream stream = streams.get(to);
    return stream == null ? 0 : stream.backlog(lane);
  }

  @Override
  public boolean isSilent(NodeId peer) {
    return streams.get(peer) instanceof Stream stream && stream.isSilent();
  }

  @Override
  public void dial(Address address) {
    node.tcp.streamManager.dial(address);
  }

  @Override
  public void bindTo(long founding) {
    node.tcp.streamManager.bindTo(founding);
  }

  @Override
  public Scheduled schedule(Duration delay, Runnable task) {
    var timer = new Timer(task);
    node.clock.at(nanoTime() + delay.toNanos(), () -> thread.execute(timer));
    return timer;
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  /** Time passes both before and after the work, so that a crash can fall on either side of it. */
  @Override
  public <T> void offload(Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
    afterDiskDelay(
        () -> {
          Runnable outcome = attempt(work, done, failed);
          afterDiskDelay(() -> step("offloaded work ends", "", outcome));
        });
  }

  private static <T> Runnable attempt(
      Callable<T> work, Consumer<T> done, Consumer<Exception> failed) {
    try {
      T result = work.call();
      return () -> done.accept(result);
    } catch (Exception failure) {
      return () -> failed.accept(failure);
    }
  }

  private void afterDiskDelay(Runnable action) {
    simulation.timeline.after(
        node.machine().diskDelay(), () -> new SimulatedThread(simulation, node).execute(action));
  }

  private void step(String what, Object detail, Runnable action) {
    thread.execute(
        () -> {
          simulation.trace.step(simulation.now(), label, what, detail);
          action.run();
        });
  }

  private Protocol<M> protocol() {
    return Objects.requireNonNull(protocol);
  }

  private record From(NodeId sender, Object message) {
    @Override
    public String toString() {
      return "from " + sender + " " + message;
    }
  }

  private static final class Timer implements Scheduled, Runnable {
    private @Nullable Runnable task;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }
  }
}
