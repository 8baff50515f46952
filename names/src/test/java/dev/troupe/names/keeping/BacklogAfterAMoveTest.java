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
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A move loses no message that was sent by name. The process here keeps up with its senders easily.
 * It saves its state when it stops, and loads it when it starts.
 */
class BacklogAfterAMoveTest {
  record Entry(int number) {}

  private static final int AWAITS_A_CALLBACK = -1;
  private static final Duration TO_LOAD = ofMillis(200);
  private static final KeepAliveOptions SMALL =
      KeepAliveOptions.DEFAULT.withMailbox(new MailboxLimit(1_000, 1 << 20));

  private Duration toSave = ofSeconds(2);
  private Duration toHandle = Duration.ZERO;
  private int handled;
  private KeepAliveOptions options = KeepAliveOptions.DEFAULT;
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          Duration.ofMinutes(10),
          node -> {
            node.cluster().register(Entry.class);
            node.names().keepAlive("journal", _ -> new Journal(), options);
          });

  @Test
  void withoutAMoveNothingIsLost() {
    start(SMALL);
    assertAllAreHandled(1, 10, 400, false);
  }

  /** N4. One sender, 1,000 messages a second, and a mailbox for 1,000. */
  @Test
  void whatHasWaitedDoesNotOverflowASmallMailbox() {
    start(SMALL);
    assertAllAreHandled(1, 10, 400, true);
  }

  /** N4. Twelve nodes send 4,500 a second each, so that none of them is ever held back. */
  @Test
  void whatHasWaitedDoesNotOverflowTheDefaultMailbox() {
    start(KeepAliveOptions.DEFAULT, 14);
    assertAllAreHandled(12, 45, 300, true);
  }

  /**
   * Each node's backlog would fit into the room that the successor reports, but not all of them.
   */
  @Test
  void manyNodesShareTheRoomOfASmallMailbox() {
    start(SMALL, 14);
    assertAllAreHandled(12, 2, 300, true);
  }

  /** The backlog waits for room for longer than a message may wait for a holder. */
  @Test
  void aSuccessorMayTakeLongOverItsBacklog() {
    toHandle = ofMillis(8);
    toSave = ofSeconds(6);
    start(KeepAliveOptions.DEFAULT.withMailbox(new MailboxLimit(100, 1 << 20)));
    journal(2).send(new Entry(0));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = journal(0).moveTo("n1");
    cluster.simulation().runFor(ofSeconds(1));
    cluster.run(2, _ -> IntStream.range(0, 2_000).mapToObj(Entry::new).forEach(journal(2)::send));
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(handled).isEqualTo(2_001);
  }

  /** The process waits for a callback, and the sender has a send by pid behind its backlog. */
  @Test
  void whatAFinishingProcessLetsInDoesNotOverflowItsMailbox() {
    start(SMALL);
    Pid<Entry> leaving = cluster.await(journal(2).whereIs()).orElseThrow();
    toHandle = ofMillis(1);
    journal(0).send(new Entry(AWAITS_A_CALLBACK));
    var _ = journal(0).moveTo("n1");
    cluster.simulation().runFor(ofMillis(200));
    cluster.run(
        2,
        _ -> {
          IntStream.range(0, 2_000).mapToObj(Entry::new).forEach(journal(2)::send);
          leaving.send(new Entry(0));
          cluster.node(2).processes().sleep(ofSeconds(25));
        });

    assertThat(handled).isGreaterThanOrEqualTo(2_001);
  }

  /** N12. The stop hook ends well within the 30 s that a move allows. */
  @Test
  void aLongStopHookLosesNothing() {
    toSave = ofSeconds(12);
    start(KeepAliveOptions.DEFAULT);
    assertAllAreHandled(1, 1, 400, true);
  }

  private void start(KeepAliveOptions options) {
    start(options, 3);
  }

  private void start(KeepAliveOptions options, int nodes) {
    this.options = options;
    simulation.start(cluster, nodes);
    cluster.awaitReady();
    cluster.await(journal(0).start(Placement.NEAR_CALLER));
    cluster.simulation().runFor(ofSeconds(1));
  }

  /** Each sender has a node of its own, and sends a batch every 10 ms. */
  private void assertAllAreHandled(int senders, int batch, int batches, boolean move) {
    List<CompletableFuture<?>> sending = new ArrayList<>();
    for (int node = 2; node < 2 + senders; node++) {
      Kept<Entry> journal = journal(node);
      sending.add(
          cluster.spawn(
              node,
              self -> {
                for (int number = 0; number < batch * batches; number++) {
                  journal.send(new Entry(number));
                  if (number % batch == 0) {
                    self.processes().sleep(ofMillis(10));
                  }
                }
              }));
    }
    cluster.simulation().runFor(ofMillis(500));
    if (move) {
      var _ = journal(0).moveTo("n1");
    }
    sending.forEach(cluster::await);
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(handled).isEqualTo(senders * batch * batches);
  }

  private Kept<Entry> journal(int seenFrom) {
    return cluster.node(seenFrom).kept("journal", "main");
  }

  private final class Journal implements Behavior<Entry> {
    @Override
    public void onStart(Context<Entry> self) {
      self.processes().sleep(TO_LOAD);
    }

    @Override
    public void onMessage(Context<Entry> self, Entry entry) {
      handled++;
      if (entry.number() == AWAITS_A_CALLBACK) {
        var answer = new CompletableFuture<Boolean>();
        cluster.simulation().after(ofSeconds(15), () -> answer.complete(true));
        self.onComplete(answer, _ -> {}, _ -> {});
      }
      if (!toHandle.isZero()) {
        self.processes().sleep(toHandle);
      }
    }

    @Override
    public void onStop(Context<Entry> self, Reason reason) {
      self.processes().sleep(toSave);
    }
  }
}
