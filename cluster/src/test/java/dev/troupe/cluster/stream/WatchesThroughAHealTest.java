package dev.troupe.cluster.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.remote.RemoteProcesses;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.EngineSettings;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import dev.troupe.process.time.ManualClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The two ends of a stream close and open at different times. Here, between any two steps of the
 * network, the receiver monitors the sender again if its monitor has fired, and the sender sends.
 */
class WatchesThroughAHealTest {
  enum Fault {
    CUT,
    CUT_TOWARDS_RECEIVER,
    CUT_TOWARDS_SENDER,
    SENDER_PAUSED,
    RECEIVER_PAUSED
  }

  private static final class Monitor extends Watch {
    boolean fired;

    @Override
    public void fire(Pid<?> pid, Reason reason) {
      fired = true;
    }
  }

  private record Side(ToyWorld.Node node, Engine engine, RemoteProcesses cluster) {
    <M> AnyPid<M> see(Pid<M> pid) {
      return AnyPid.of(cluster.pidOf(pid.node(), pid.number()));
    }
  }

  private final ToyWorld world = new ToyWorld(1);
  private final List<Engine> engines = new ArrayList<>();
  private final Set<Integer> arrived = ConcurrentHashMap.newKeySet();

  /** For each message, the receiver's monitor that was there before it was sent. */
  private final List<Monitor> monitors = new ArrayList<>();

  private Monitor monitor = new Monitor();
  private BiConsumer<Pid<Integer>, Integer> send = Pid::send;
  private long sentAt;

  @AfterEach
  void close() {
    engines.forEach(Engine::close);
  }

  // The node with the lesser name opens its end first.
  @ParameterizedTest
  @CsvSource({
    "a,CUT", "a,CUT_TOWARDS_RECEIVER", "a,CUT_TOWARDS_SENDER", "a,SENDER_PAUSED",
        "a,RECEIVER_PAUSED",
    "z,CUT", "z,CUT_TOWARDS_RECEIVER", "z,CUT_TOWARDS_SENDER", "z,SENDER_PAUSED",
        "z,RECEIVER_PAUSED"
  })
  void aMessageArrivesOrTheMonitorThatWasThereBeforeItFires(String receiverName, Fault fault) {
    talkThrough(fault, receiverName);
  }

  /** The caller's end may still refuse watches, and so fail the call, when the other takes them. */
  @ParameterizedTest
  @CsvSource({"a", "z"})
  void soDoesTheRequestOfACall(String receiverName) {
    send =
        (receiver, number) -> {
          var _ = receiver.ask(_ -> number, Duration.ofMinutes(1));
        };
    talkThrough(Fault.CUT, receiverName);
  }

  private void talkThrough(Fault fault, String receiverName) {
    Side from = start("m");
    Side to = start(receiverName);
    from.node.keep(to.node);
    to.node.keep(from.node);
    AnyPid<Object> sender = to.see(from.engine.spawn((_, _) -> {}));
    AnyPid<Integer> receiver = from.see(to.engine.spawn((_, number) -> arrived.add(number)));

    sender.watch(monitor);
    talk(sender, receiver, 1_000);
    strike(fault, from.node, to.node);
    talk(sender, receiver, 5_000);
    world.heal();
    world.nodes.forEach(ToyWorld.Node::resume);
    talk(sender, receiver, 2_000);
    world.run(100);
    assertThat(to.engine.awaitQuiet(Duration.ofSeconds(30))).isTrue();

    assertThat(from.node.recorder.to(receiverName).getFirst().ending()).isNotNull();
    assertThat(to.node.recorder.to("m").getFirst().ending()).isNotNull();
    assertThat(monitors.getLast().fired).as("the last monitor holds").isFalse();
    assertThat(IntStream.range(0, monitors.size()))
        .filteredOn(number -> !arrived.contains(number) && !monitors.get(number).fired)
        .as("lost without a signal")
        .isEmpty();
  }

  private void strike(Fault fault, ToyWorld.Node sender, ToyWorld.Node receiver) {
    switch (fault) {
      case CUT -> world.cut(sender, receiver);
      case CUT_TOWARDS_RECEIVER -> world.cutOneWay(sender, receiver);
      case CUT_TOWARDS_SENDER -> world.cutOneWay(receiver, sender);
      case SENDER_PAUSED -> sender.pause();
      case RECEIVER_PAUSED -> receiver.pause();
    }
  }

  /** Sends as soon as a new monitor holds, and otherwise once in a millisecond. */
  private void talk(AnyPid<?> sender, AnyPid<Integer> receiver, long millis) {
    world.runUntil(
        () -> {
          boolean renewed = monitor.fired;
          if (renewed) {
            monitor = new Monitor();
            sender.watch(monitor);
          }
          if ((renewed && !monitor.fired) || sentAt != world.millis()) {
            sentAt = world.millis();
            send.accept(receiver, monitors.size());
            monitors.add(monitor);
          }
          return false;
        },
        millis);
  }

  private Side start(String name) {
    List<RemoteProcesses> made = new ArrayList<>();
    ToyWorld.Node node =
        world.start(
            name,
            streams -> {
              var settings = EngineSettings.of(streams.self().id()).withWorkers(1);
              engines.add(Engine.start(settings, new ManualClock()));
              made.add(new RemoteProcesses(engines.getLast(), streams, () -> null));
            });
    return new Side(node, engines.getLast(), made.getFirst());
  }
}
