package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.state.protocol.StateProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** N1073. What is told of an entity's own end is true, whatever then becomes of its node. */
class ConfirmedEndsTest {
  enum Fault {
    CUT,
    CRASH,
    CRASH_OF_ALL,
    CLOSE
  }

  /** Has a job stop and reply, which it does in a callback if that comes {@code later}. */
  record Finish(Pid<String> reply, Duration later) {}

  private static final int NODES = 5;
  private static final int JOBS = 120;

  private final Map<String, Integer> starts = new HashMap<>();
  private final Map<String, Reason> told = new HashMap<>();
  private final Set<String> answered = new HashSet<>();

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          NODES,
          node -> {
            node.cluster().register(Finish.class);
            node.names()
                .<Finish>keepAlive(
                    "job",
                    id -> {
                      starts.merge(id, 1, Integer::sum);
                      return (self, finish) -> finish(id, self, finish);
                    });
          });

  /** The ends lie so closely that the fault meets one at each step. */
  @ParameterizedTest
  @EnumSource
  void noneRunsAgainAfterItsWatcherOrCallerWasToldThatItHasEnded(Fault fault) {
    List<Kept<Finish>> jobs = IntStream.range(0, JOBS).mapToObj(id -> job(0, id)).toList();
    jobs.forEach(job -> cluster.await(job.start(Placement.on("n0"))));
    for (int id = 0; id < JOBS; id++) {
      ask(jobs.get(id), ofMillis(100 + id));
    }
    cluster.simulation().runFor(ofMillis(100 + JOBS * 2 / 3));

    inflict(fault);
    cluster.simulation().runFor(ofMinutes(6)); // By then the audit has been through every shard.

    assertThat(answered).hasSizeBetween(1, JOBS - 1);
    assertThat(answered).allSatisfy(id -> assertThat(starts).containsEntry(id, 1));
    told.forEach(
        (id, reason) ->
            assertThat(reason == Reason.NORMAL).as(id).isEqualTo(answered.contains(id)));
    assertThat(starts).containsValue(2);
  }

  /** Such a job ends while its start is still on its way to the ledger. */
  @Test
  void norDoesOneThatEndsAtItsFirstMessage() {
    for (int id = 0; id < JOBS; id++) {
      ask(job(1, id), Duration.ZERO);
    }
    cluster.simulation().runUntil(ofSeconds(1), () -> answered.size() == JOBS);

    inflict(Fault.CRASH_OF_ALL);
    cluster.simulation().runFor(ofMinutes(6));

    assertThat(starts.values()).hasSize(JOBS).containsOnly(1);
  }

  /** For some jobs, the only disk that still has the removal is the slow one. */
  @Test
  void norDoOldDisksBringOneBackWhileAnotherIsSlow() {
    List<Kept<Finish>> jobs = IntStream.range(0, JOBS).mapToObj(id -> job(0, id)).toList();
    jobs.forEach(job -> cluster.await(job.start(Placement.on("n0"))));
    cluster.simulation().runFor(ofSeconds(5));
    List<Machine> rolledBack = List.of(cluster.machine(3), cluster.machine(4));
    rolledBack.forEach(Machine::backUpDisk);
    jobs.forEach(job -> cluster.await(ask(job, Duration.ZERO)));
    cluster.simulation().runFor(ofSeconds(5));

    rolledBack.forEach(Machine::crash);
    rolledBack.forEach(Machine::restoreOldDisk);
    rolledBack.forEach(Machine::start);
    cluster.node(2).simulated().holdUp(StateProtocol.NAME, ofSeconds(40));
    cluster.simulation().runFor(ofMinutes(6));

    assertThat(starts.values()).hasSize(JOBS).containsOnly(1);
  }

  @Test
  void anEndThatCannotBeStoredIsSignalledInTimeAsALostName() {
    Kept<Finish> job = job(0, 0);
    cluster.await(job.start(Placement.on("n0")));
    IntStream.range(2, NODES).forEach(node -> cluster.machine(node).crash());

    var reply = ask(job, Duration.ZERO);
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(told).containsExactly(Map.entry("0", Reason.NAME_LOST));
    assertThat(reply).isCompletedExceptionally();
  }

  @Test
  @KnownBug("N1073")
  void oneThatEndsJustAfterItsNodeIsCutOffDoesNotRunAgain() {
    Kept<Finish> job = job(0, 0);
    cluster.await(job.start(Placement.on("n0")));
    var _ = ask(job, ofMillis(200));
    cluster.simulation().runFor(ofMillis(100));

    inflict(Fault.CUT);
    cluster.simulation().runFor(ofMinutes(1));

    assertThat(starts).containsEntry("0", 1);
  }

  @Test
  void inCalmEachRunRepliesAndTheNextMessageStartsAnother() {
    Kept<Finish> job = job(1, 0);
    cluster.await(job.start(Placement.on("n0")));
    List<CompletableFuture<String>> replies = new ArrayList<>();

    for (int run = 0; run < 20; run++) {
      replies.add(ask(job, Duration.ZERO));
      cluster.simulation().runFor(ofMillis(100));
    }

    assertThat(replies).allSatisfy(reply -> assertThat(reply).isCompletedWithValue("0"));
    assertThat(starts).containsEntry("0", 20);
  }

  private void inflict(Fault fault) {
    switch (fault) {
      case CUT -> {
        var cut = cluster.simulation().network().isolate(cluster.machine(0));
        cluster.simulation().after(ofSeconds(20), cut::heal);
      }
      case CRASH -> restart(1);
      case CRASH_OF_ALL -> restart(NODES);
      case CLOSE -> {
        cluster.await(cluster.node(0).stopKeptProcesses());
        restart(1);
      }
    }
  }

  private void restart(int nodes) {
    IntStream.range(0, nodes).forEach(node -> cluster.machine(node).crash());
    IntStream.range(0, nodes).forEach(node -> cluster.machine(node).start());
  }

  private CompletableFuture<String> ask(Kept<Finish> job, Duration later) {
    var reply = job.<String>ask(caller -> new Finish(caller, later), ofSeconds(10));
    var _ = reply.thenAccept(answered::add);
    return reply;
  }

  private void finish(String id, Context<Finish> self, Finish finish) {
    var _ = self.processes().whenDown(self.pid()).thenAccept(reason -> told.put(id, reason));
    if (finish.later.isZero()) {
      self.stopAndReply(Reason.NORMAL, finish.reply, id);
      return;
    }
    var due = new CompletableFuture<String>();
    cluster.simulation().after(finish.later, () -> due.complete(id));
    self.onComplete(due, reply -> self.stopAndReply(Reason.NORMAL, finish.reply, reply));
  }

  private Kept<Finish> job(int node, int id) {
    return cluster.node(node).kept("job", "" + id);
  }
}
