package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Entities on n1 are cut short, and a fault meets the hand-over of their mail at some step. */
class InheritedMailInFaultsTest {
  enum Fault {
    NONE,
    HEIR_DRAINS,
    HEIR_CLOSES,
    HEIR_PAUSES,
    HEIR_CRASHES,
    LINK_IS_CUT,
    OLD_NODE_IS_CUT_OFF,
    OLD_NODE_CRASHES;

    boolean mayLoseMail() {
      return compareTo(HEIR_CRASHES) >= 0;
    }
  }

  /** Number -1 has the run postpone all others. */
  record Job(int number, String load) {}

  private static final int CLERKS = 6;

  private final List<List<Integer>> done =
      IntStream.range(0, CLERKS).<List<Integer>>mapToObj(_ -> new ArrayList<>()).toList();
  private int sent;

  static LongStream seeds() {
    return LongStream.range(0, 2L * Fault.values().length);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noJobIsDoneTwiceOrOutOfOrder(long seed) {
    var random = new Random(seed * 0x9E37_79B9_7F4A_7C15L);
    Fault fault = Fault.values()[(int) (seed % Fault.values().length)];
    var options = KeepAliveOptions.DEFAULT.withStopTimeout(ofSeconds(2)).withoutRebalancing();
    SimulatedCluster cluster =
        SimulatedCluster.start(
            seed,
            5,
            node -> {
              node.cluster().register(Job.class);
              node.names().keepAlive("clerk", id -> new Clerk(Integer.parseInt(id)), options);
            });
    Simulation simulation = cluster.simulation();
    List<Kept<Job>> clerks =
        IntStream.range(0, CLERKS)
            .mapToObj(id -> cluster.node(0).<Job>kept("clerk", "" + id))
            .toList();
    var downs = new ArrayList<CompletableFuture<Reason>>();
    for (Kept<Job> clerk : clerks) {
      var first = cluster.await(clerk.start(Placement.on("n1")));
      downs.add(cluster.node(1).processes().whenDown(first));
      clerk.send(new Job(-1, ""));
    }
    for (int job = 0; job < 40; job++) {
      sendToAll(clerks, "x".repeat(random.nextInt(40_000)));
      simulation.runFor(ofMillis(5));
    }

    int how = random.nextInt(3);
    switch (how) {
      case 0 -> clerks.forEach(clerk -> begin(clerk.moveTo("n2")));
      case 1 -> begin(cluster.node(1).drain());
      default -> begin(cluster.node(1).stopKeptProcesses());
    }
    if (random.nextBoolean()) {
      for (int step = 0; step < 50; step++) {
        simulation.after(ofMillis(200L * step), () -> sendToAll(clerks, ""));
      }
    }
    simulation.runUntil(ofSeconds(20), () -> downs.stream().anyMatch(CompletableFuture::isDone));
    simulation.runFor(Duration.ofNanos(random.nextInt(20_000_000)));
    inflict(fault, cluster);
    simulation.runFor(ofSeconds(25));
    sendToAll(clerks, "");
    simulation.runFor(ofSeconds(5));

    for (List<Integer> jobs : done) {
      assertThat(jobs).as("%s", fault).isSorted().doesNotHaveDuplicates().endsWith(sent - 1);
      if (!fault.mayLoseMail()) {
        assertThat(jobs).as("%s", fault).hasSize(sent);
      }
    }
  }

  private static void inflict(Fault fault, SimulatedCluster cluster) {
    Simulation simulation = cluster.simulation();
    var sides = List.of(List.of(cluster.machine(1)), List.of(cluster.machine(2)));
    switch (fault) {
      case NONE -> {}
      case HEIR_DRAINS -> begin(cluster.node(2).drain());
      case HEIR_CLOSES -> begin(cluster.node(2).stopKeptProcesses());
      case HEIR_PAUSES -> cluster.node(2).simulated().pause(ofMillis(1300));
      case HEIR_CRASHES -> cluster.machine(2).crash();
      case LINK_IS_CUT -> simulation.after(ofSeconds(6), simulation.network().cut(sides)::heal);
      case OLD_NODE_IS_CUT_OFF ->
          simulation.after(ofSeconds(6), simulation.network().isolate(cluster.machine(1))::heal);
      case OLD_NODE_CRASHES -> cluster.machine(1).crash();
    }
  }

  /** The story goes on without waiting for it. */
  private static void begin(CompletableFuture<?> unused) {}

  private void sendToAll(List<Kept<Job>> clerks, String load) {
    var job = new Job(sent++, load);
    clerks.forEach(clerk -> clerk.send(job));
  }

  private final class Clerk implements Behavior<Job> {
    private final int id;
    private boolean isBusy;

    Clerk(int id) {
      this.id = id;
    }

    @Override
    public void onMessage(Context<Job> self, Job job) {
      if (job.number() < 0) {
        isBusy = true;
      } else if (isBusy) {
        self.postpone();
      } else {
        done.get(id).add(job.number());
      }
    }
  }
}
