package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/**
 * N2. A worker sends its result by name and ends normally. Nothing fails, so a bystander that is
 * linked to the worker must live on, and a supervisor must not run the job again.
 */
class TrueReasonTest {
  record Result(Pid<?> from) {}

  private Duration stopHook = Duration.ZERO;
  private final List<Result> handled = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Result.class);
            node.names().keepAlive("archive", _ -> new Archive());
          });

  @Test
  void inCalmALinkedBystanderOutlivesANormalEnd() {
    startArchiveOn(2);
    assertBystanderOutlives(() -> {});
  }

  @Test
  void soItDoesIfTheNamesOfTheSendersNodeLagForASecond() {
    startArchiveOn(2);
    assertBystanderOutlives(
        () -> cluster.node(0).simulated().holdUp(NamesProtocol.NAME, ofMillis(1_100)));
  }

  @Test
  void soItDoesIfTheReceiverIsInItsStopHookOnTheBystandersNode() {
    startArchiveOn(1);
    stopHook = ofSeconds(2);
    assertBystanderOutlives(
        () -> {
          var _ = archive(1).moveTo("n2");
          cluster.simulation().runFor(ofMillis(100));
        });
  }

  @Test
  void aTransientChildThatHasEndedNormallyIsNotRunAgain() {
    startArchiveOn(0);
    stopHook = ofMillis(4_500);
    var _ = archive(0).moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));

    Behavior<String> job =
        new Behavior<>() {
          @Override
          public void onStart(Context<String> self) {
            self.continueWith("work");
          }

          @Override
          public void onMessage(Context<String> self, String work) {
            archive(0).send(new Result(self.pid()));
            self.stop();
          }
        };
    var child = ChildSpec.worker("job", () -> job).withRestart(Restart.TRANSIENT);
    cluster.run(
        0,
        self -> {
          Supervisor.startLinked(self, SupervisorSpec.of("jobs", Strategy.ONE_FOR_ONE, child));
          self.processes().sleep(ofSeconds(10));
        });

    assertThat(handled).as("the results of one job").hasSize(1);
  }

  /** The worker is on n0 and the bystander on n1. */
  private void assertBystanderOutlives(Runnable justBefore) {
    Pid<String> worker =
        cluster
            .node(0)
            .processes()
            .spawn(
                (self, _) -> {
                  archive(0).send(new Result(self.pid()));
                  self.stop();
                });
    CompletableFuture<Reason> bystanderDown = linkedBystander(worker);

    justBefore.run();
    worker.send("go");
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(handled).hasSize(1);
    assertThat(bystanderDown.getNow(null)).as("why the bystander died").isNull();
  }

  private CompletableFuture<Reason> linkedBystander(Pid<String> worker) {
    var bystander = new AtomicReference<Pid<Result>>();
    var _ =
        cluster.<Result>spawn(
            1,
            self -> {
              bystander.set(self.pid());
              var name = cluster.node(1).names().name("bystander", Result.class);
              cluster.join(self, name.register(self.pid()));
              self.link(self.receive(_ -> true, ofSeconds(5)).orElseThrow().from());
              self.processes().sleep(ofSeconds(60));
            });
    cluster.simulation().runFor(ofSeconds(1));
    cluster.node(0).names().name("bystander", Result.class).send(new Result(worker));
    cluster.simulation().runFor(ofSeconds(1));
    return cluster.node(1).processes().whenDown(bystander.get());
  }

  private void startArchiveOn(int node) {
    cluster.await(archive(node).start(Placement.NEAR_CALLER));
  }

  private Kept<Result> archive(int seenFrom) {
    return cluster.node(seenFrom).kept("archive", "main");
  }

  private final class Archive implements Behavior<Result> {
    @Override
    public void onMessage(Context<Result> self, Result result) {
      handled.add(result);
    }

    @Override
    public void onStop(Context<Result> self, Reason reason) {
      self.processes().sleep(stopHook);
    }
  }
}
