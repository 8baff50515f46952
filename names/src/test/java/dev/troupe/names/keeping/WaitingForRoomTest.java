package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog goes to its holder only as fast as there is room, and that must cost no message. */
class WaitingForRoomTest {
  /** It takes its receiver so long. */
  record Job(int millis) {}

  private static final Job QUICK = new Job(0);

  private Duration toSave = Duration.ZERO;
  private MailboxLimit mailbox = new MailboxLimit(1_000, 1 << 20);
  private int handled;
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          Duration.ofMinutes(10),
          node -> {
            node.cluster().register(Job.class);
            node.names()
                .keepAlive(
                    "worker", _ -> new Worker(), KeepAliveOptions.DEFAULT.withMailbox(mailbox));
          });

  /** N20. The mailbox is past its high mark for 15 s, and never near its bound. */
  @Test
  void aHolderThatIsBehindLosesNothingFromANewSender() {
    start(3);
    sendByPid(650, new Job(100));
    simulation.runFor(ofMillis(100));
    sendByName(200, QUICK);
    simulation.runFor(ofSeconds(80));

    assertThat(handled).isEqualTo(850);
  }

  /** N20. In the end the messages go to it, as they would have if it had been cached. */
  @Test
  void norDoesOneThatIsStuckForMinutes() {
    start(3);
    sendByPid(1, new Job(120_000));
    sendByPid(600, QUICK);
    simulation.runFor(ofMillis(100));
    sendByName(200, QUICK);
    CompletableFuture<?> last = worker(2).sendTracked(QUICK);
    simulation.runFor(ofSeconds(35));
    assertThat(last).isCompleted();
    simulation.runFor(ofSeconds(90));

    assertThat(handled).isEqualTo(802);
  }

  /** N21. The backlog has waited for room for 12 s when its holder is moved. */
  @Test
  void aMoveLosesNothingThatHasWaitedForRoom() {
    toSave = ofMillis(1_900);
    mailbox = new MailboxLimit(100, 1 << 20);
    start(3);
    sendByName(300, new Job(75));
    simulation.runFor(ofSeconds(12));
    var _ = worker(0).moveTo("n1");
    simulation.runFor(ofSeconds(30));

    assertThat(handled).isEqualTo(300);
  }

  /** N22. One node sends 4,000 a second, and the others nothing. */
  @Test
  void aBacklogIsWorkedOffWhileItsSenderGoesOn() {
    moveWhileSending(40, 400);
    simulation.runFor(ofMillis(100));

    assertThat(handled).isEqualTo(16_000);
  }

  /** N22. It sends 30,000 a second, which is more than the round trips allow for. */
  @Test
  void aSenderThatOutrunsThemIsHeldBackAndNotRefused() {
    moveWhileSending(300, 400);
    simulation.runFor(ofSeconds(5));

    assertThat(handled).isEqualTo(120_000);
  }

  @Test
  void sendsByPidWaitBehindOneByNameOnlyForAMoment() {
    assertThatSendsByPidAreHandled(Duration.ZERO);
  }

  /** N4. They wait in their sender until its node has learnt that the pid has not got the name. */
  @Test
  void whatHasWaitedInItsSenderDoesNotOverflowAMailbox() {
    assertThatSendsByPidAreHandled(ofSeconds(2));
  }

  /** N4. No one of them has sent much, and the receiver is on their node or on another. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void norDoesWhatHasWaitedInManySenders(int node) {
    start(3);
    Pid<Job> pid = cluster.await(worker(node).whereIs()).orElseThrow();
    var audit = cluster.node(node).names().name("audit", Job.class);
    cluster.await(cluster.node(0).names().name("audit", Job.class).register(localPid()));
    cluster.node(node).simulated().holdUp(NamesProtocol.NAME, ofSeconds(2));
    for (int sender = 0; sender < 150; sender++) {
      var _ =
          cluster.spawn(
              node,
              self -> {
                audit.send(QUICK);
                for (int number = 0; number < 19; number++) {
                  pid.send(new Job(1));
                  self.processes().sleep(ofMillis(200));
                }
              });
    }
    simulation.runFor(ofSeconds(10));

    assertThat(handled).isEqualTo(150 * 20);
  }

  @Test
  void afterSuchABurstTheMailboxHasItsOwnLimitAgain() {
    assertThatSendsByPidAreHandled(ofSeconds(2));
    CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(localPid());
    simulation.runFor(ofSeconds(5));
    sendByPid(1_100, new Job(100));
    simulation.runFor(ofSeconds(1));

    assertThat(down).isCompletedWithValue(Reason.MAILBOX_OVERFLOW);
  }

  private Pid<Job> localPid() {
    return cluster.await(worker(0).whereIs()).orElseThrow();
  }

  private void assertThatSendsByPidAreHandled(Duration lagOfNames) {
    start(3);
    Pid<Job> pid = cluster.await(worker(2).whereIs()).orElseThrow();
    cluster.node(2).simulated().holdUp(NamesProtocol.NAME, lagOfNames);
    cluster.await(
        cluster.spawn(
            2,
            self -> {
              cluster.node(2).names().name("audit", Job.class).send(QUICK);
              for (int number = 0; number < 3_000; number++) {
                pid.send(new Job(1));
                self.processes().sleep(Duration.ofNanos(1_500_000));
              }
            }));
    simulation.runFor(ofSeconds(10));

    assertThat(handled).isEqualTo(3_000);
  }

  private void start(int nodes) {
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    cluster.await(worker(0).start(Placement.NEAR_CALLER));
    simulation.runFor(ofSeconds(1));
  }

  private void sendByPid(int count, Job job) {
    Pid<Job> pid = cluster.await(worker(1).whereIs()).orElseThrow();
    cluster.run(1, _ -> IntStream.range(0, count).forEach(_ -> pid.send(job)));
  }

  private void sendByName(int count, Job job) {
    cluster.run(2, _ -> IntStream.range(0, count).forEach(_ -> worker(2).send(job)));
  }

  private void moveWhileSending(int batch, int batches) {
    toSave = ofMillis(500);
    start(24);
    CompletableFuture<?> sending = sendEvery10Millis(batch, batches);
    simulation.runFor(ofMillis(500));
    var _ = worker(0).moveTo("n1");
    cluster.await(sending);
  }

  private CompletableFuture<?> sendEvery10Millis(int batch, int batches) {
    return cluster.spawn(
        2,
        self -> {
          for (int number = 0; number < batches; number++) {
            IntStream.range(0, batch).forEach(_ -> worker(2).send(QUICK));
            self.processes().sleep(ofMillis(10));
          }
        });
  }

  private Kept<Job> worker(int seenFrom) {
    return cluster.node(seenFrom).kept("worker", "main");
  }

  private final class Worker implements Behavior<Job> {
    @Override
    public void onMessage(Context<Job> self, Job job) {
      handled++;
      if (job.millis() > 0) {
        self.processes().sleep(ofMillis(job.millis()));
      }
    }

    @Override
    public void onStop(Context<Job> self, Reason reason) {
      self.processes().sleep(toSave);
    }
  }
}
