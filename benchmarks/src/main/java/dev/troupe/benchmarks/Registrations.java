package dev.troupe.benchmarks;

import dev.troupe.cluster.Factory;
import dev.troupe.names.Registration;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;

/** Fresh names, each for a fresh process, on three nodes, as for the Erlang peer. */
final class Registrations {
  /** Register so many names, and tell the length of their texts. */
  record Order(int names, Pid<Long> replyTo) {}

  static final Factory<String, Order> REGISTRAR =
      new Factory<>("registrar", String.class, Order.class);

  private static final Duration TIME = Duration.ofSeconds(3);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int IN_FLIGHT = 1024;
  private static final Behavior<String> IDLE = (_, _) -> {};

  private final Node node;
  private long textBytes;

  private Registrations(Node node) {
    this.node = node;
  }

  static Behavior<Order> registrar(Node node) {
    return (_, order) -> {
      var registrations = new Registrations(node);
      registrations.register(IN_FLIGHT, made -> made < order.names());
      order.replyTo().send(registrations.textBytes);
    };
  }

  /**
   * With many in flight, and with one, as in the Erlang peer. Each follows a round of warming up.
   */
  static Map<String, Number> rate(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(2)) {
      var registrations = new Registrations(nodes.near());
      registrations.perSecond(IN_FLIGHT);
      long many = registrations.perSecond(IN_FLIGHT);
      registrations.perSecond(1);
      return Map.of(key, many, "registrations_one_in_flight_per_s", registrations.perSecond(1));
    }
  }

  /** This node holds none and is a replica of all. The worst of several sizes is reported. */
  static Map<String, Number> replicaBytes(String key) throws Exception {
    try (Nodes nodes = Nodes.withFar(2)) {
      Pid<Order> far = nodes.startFar(REGISTRAR);
      far.<Long>call(replyTo -> new Order(1_000, replyTo), PATIENCE);
      long before = ProcessCosts.liveHeap();
      long names = 0;
      long text = 0;
      double worst = 0;
      for (int more : List.of(200_000, 100_000, 100_000, 200_000, 200_000, 200_000)) {
        text += far.<Long>call(replyTo -> new Order(more, replyTo), PATIENCE);
        names += more;
        worst = Math.max(worst, (ProcessCosts.liveHeap() - before - text) / (double) names);
      }
      return Map.of(key, worst);
    }
  }

  private long perSecond(int inFlight) throws InterruptedException {
    long start = System.nanoTime();
    int made = register(inFlight, _ -> System.nanoTime() - start < TIME.toNanos());
    return made * 1_000_000_000L / (System.nanoTime() - start);
  }

  private int register(int inFlight, IntPredicate goOn) throws InterruptedException {
    var room = new Semaphore(inFlight);
    var held = new AtomicInteger();
    int made = 0;
    for (; goOn.test(made); made++) {
      room.acquire();
      String text = "user-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
      textBytes += text.length();
      node.name(text, String.class)
          .register(node.spawn(IDLE))
          .whenComplete(
              (outcome, _) -> {
                held.addAndGet(outcome instanceof Registration.Held ? 1 : 0);
                room.release();
              });
    }
    room.acquire(inFlight);
    if (held.get() != made) {
      throw new IllegalStateException("Of " + made + " fresh names, only " + held + " were held");
    }
    return made;
  }
}
