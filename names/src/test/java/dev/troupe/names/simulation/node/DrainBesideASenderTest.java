package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** D35. Only the draining node declares the kind, so each message waits until it expires. */
class DrainBesideASenderTest {
  private static final String KIND = "job";
  private static final int LEAVER = 3;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, ofMinutes(10), _ -> {});
  private final AtomicInteger sent = new AtomicInteger();

  @BeforeEach
  void start() {
    simulation.start(cluster, 4);
    cluster.awaitReady();
    cluster.node(LEAVER).names().<String>keepAlive(KIND, _ -> (_, _) -> {});
    simulation.runFor(ofSeconds(5));
  }

  @Test
  void aDrainEndsThoughSomeMessageIsAlwaysWaiting() {
    CompletableFuture<?> drained = cluster.node(LEAVER).drain();
    cluster.await(drained);
    send();
    simulation.every(ofSeconds(1), this::send);
    simulation.runFor(ofSeconds(2));

    CompletableFuture<?> again = cluster.node(LEAVER).drain();
    simulation.runFor(ofSeconds(3));
    assertThat(again).as("it waits for the earlier messages").isNotDone();
    simulation.runFor(ofSeconds(30));

    assertThat(again).isCompleted();
  }

  private void send() {
    WholeNode node = cluster.node(LEAVER);
    node.simulated()
        .execute(() -> node.<String>kept(KIND, "j" + sent.incrementAndGet()).send("work"));
  }
}
