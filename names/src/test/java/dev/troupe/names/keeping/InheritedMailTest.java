package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N94, N97. An entity on n1 must move, and cannot get to its mail. Its successor handles that. */
class InheritedMailTest {
  /** How the first run is kept from its jobs. */
  enum Trouble {
    HANGS,
    LOOPS,
    POSTPONES,
    POLLS_AND_POSTPONES,
    TOILS
  }

  sealed interface Mail {}

  record Begin(Trouble trouble) implements Mail {}

  record Job(int number, String load) implements Mail {}

  record Query(Pid<Boolean> reply) implements Mail {}

  private final List<Integer> done = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          5,
          node -> {
            node.cluster().register(Mail.class);
            node.names().keepAlive("clerk", _ -> new Clerk());
            var patient = KeepAliveOptions.DEFAULT.withStopTimeout(ofSeconds(600));
            node.names().keepAlive("patient", _ -> new Clerk(), patient);
          });
  private String kind = "clerk";
  private String load = "";
  private Duration perJob = Duration.ZERO;
  private int sent;
  private int queries;

  @ParameterizedTest
  @CsvSource({
    "HANGS, 0, move, true",
    "HANGS, 1, drain, true",
    "HANGS, 0, close, true",
    "HANGS, 0, move, false",
    "HANGS, 0, close, false",
    "LOOPS, 0, move, true",
    "LOOPS, 1, close, false",
    "POSTPONES, 0, drain, true",
    "POSTPONES, 1, close, false",
    "POLLS_AND_POSTPONES, 0, drain, true"
  })
  void everyJobIsDoneOnceAndInOrder(Trouble trouble, int from, String how, boolean moreCome) {
    CompletableFuture<Reason> down = whenDown(startWithJobs(trouble, from, 50));

    leave(how);
    for (int second = 0; second < 60; second++) {
      send(from, moreCome ? 1 : 0, ofSeconds(1));
    }

    assertThat(down)
        .isCompletedWithValue(trouble == Trouble.HANGS ? Reason.KILLED : Kept.UNFINISHED);
    assertAllDoneInOrder();
  }

  @Test
  void aCallFailsAndAMessageByPidStaysBehind() {
    Pid<Mail> first = startWithJobs(Trouble.HANGS, 0, 2);
    first.send(new Job(-1, ""));
    CompletableFuture<Boolean> call = clerk(0).ask(Query::new, ofSeconds(100));
    send(0, 2, ofMillis(100));

    leave("move");
    cluster.simulation().runFor(ofSeconds(40));

    assertThat(call).isCompletedExceptionally();
    assertThat(queries).isZero();
    assertAllDoneInOrder();
  }

  @Test
  void aHeavyMailboxHasCrossedBeforeItsNodeExits() {
    load = "x".repeat(40_000);
    startWithJobs(Trouble.HANGS, 1, 1000);

    cluster.await(cluster.node(1).stopKeptProcesses());
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(10));

    assertAllDoneInOrder();
  }

  @Test
  void aCloseDoesNotWaitOutALongStopTimeout() {
    kind = "patient";
    startWithJobs(Trouble.HANGS, 0, 10);
    leave("drain");
    cluster.simulation().runFor(ofSeconds(1));

    var stopped = cluster.node(1).stopKeptProcesses();
    cluster.simulation().runFor(ofSeconds(37));

    assertThat(stopped).isCompleted();
    assertAllDoneInOrder();
  }

  /** It is lost before the process ends, or while the mail is on its way. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifTheNextOwnerIsLostAnotherSuccessorHasIt(boolean early) {
    load = "x".repeat(40_000);
    CompletableFuture<Reason> down = whenDown(startWithJobs(Trouble.POSTPONES, 1, 300));
    leave("move");
    cluster.simulation().runUntil(ofSeconds(40), () -> early || down.isDone());
    cluster.simulation().runFor(ofMillis(early ? 20_000 : 3));

    assertThat(done).isEmpty();
    cluster.machine(2).crash();
    cluster.simulation().runFor(ofSeconds(30));

    assertAllDoneInOrder();
  }

  /** N3032. The run gets on well, so nothing else would end it before that node exits. */
  @Test
  void aNextOwnerThatClosesLosesNoMail() {
    startWithJobs(Trouble.TOILS, 0, 0);
    for (int second = 0; second < 200; second++) {
      clerk(0).send(new Begin(Trouble.TOILS));
      send(0, 1, Duration.ZERO);
    }
    leave("move");
    for (int second = 0; second < 20; second++) {
      send(0, 3, ofSeconds(1));
    }

    var stopped = cluster.node(2).stopKeptProcesses();
    for (int second = 0; second < 40 && !stopped.isDone(); second++) {
      send(0, 3, ofSeconds(1));
    }
    cluster.machine(2).kill();
    cluster.simulation().runFor(ofSeconds(200));

    assertAllDoneInOrder();
  }

  /** N3031. The two mailboxes together are past the limit and its greatest overdraft. */
  @Test
  void anInheritanceDoesNotOverflowItsSuccessor() {
    load = "x".repeat(1 << 20);
    startWithJobs(Trouble.POSTPONES, 1, 120);
    leave("move");
    cluster.simulation().runFor(ofSeconds(16));
    for (int job = 0; job < 90; job++) {
      var next = new Job(sent++, load);
      var _ = cluster.spawn(2, _ -> clerk(2).send(next)); // A heavy sender is held back.
      cluster.simulation().runFor(ofMillis(20));
    }
    cluster.simulation().runFor(ofSeconds(25));

    assertAllDoneInOrder();
  }

  /** N3031. Their mail together is nearly twice the budget of the node that they all move to. */
  @Test
  void inheritancesTakeTurnsAtTheRoomOfTheirNode() {
    String heavy = "x".repeat(1 << 20);
    perJob = ofMillis(100);
    for (int node : List.of(0, 1, 3, 4)) {
      Kept<Mail> clerk = cluster.node(node).kept(kind, "" + node);
      cluster.await(clerk.start(Placement.on("n" + node)));
      clerk.send(new Begin(Trouble.HANGS));
      cluster.simulation().runFor(ofMillis(10));
      IntStream.range(0, 120).forEach(job -> clerk.send(new Job(job, heavy)));
    }
    cluster.simulation().runFor(ofMillis(100));

    for (int node : List.of(0, 1, 3, 4)) {
      var _ = cluster.node(node).kept(kind, "" + node).moveTo("n2");
    }
    cluster.simulation().runFor(ofSeconds(80));

    assertThat(done.size()).isEqualTo(4 * 120);
  }

  @Test
  void inheritedMailIsInheritedAgain() {
    startWithJobs(Trouble.HANGS, 0, 5);
    clerk(0).send(new Begin(Trouble.HANGS));
    send(0, 5, ofMillis(100));

    leave("move");
    cluster.simulation().runFor(ofSeconds(40));
    assertThat(done).hasSize(5);
    var _ = clerk(0).moveTo("n3");
    cluster.simulation().runFor(ofSeconds(40));

    assertAllDoneInOrder();
  }

  @Test
  void aStopPassesNothingOn() {
    startWithJobs(Trouble.HANGS, 0, 5);

    var _ = clerk(0).stop();
    cluster.simulation().runFor(ofSeconds(45));

    assertThat(done).isEmpty();
    assertThat(cluster.await(clerk(0).whereIs())).isEmpty();
  }

  private Pid<Mail> startWithJobs(Trouble trouble, int from, int jobs) {
    Pid<Mail> first = cluster.await(clerk(0).start(Placement.on("n1")));
    clerk(from).send(new Begin(trouble));
    cluster.simulation().runFor(ofMillis(100));
    send(from, jobs, ofMillis(100));
    return first;
  }

  private CompletableFuture<Reason> whenDown(Pid<Mail> pid) {
    return cluster.node(1).processes().whenDown(pid);
  }

  private void leave(String how) {
    var _ =
        switch (how) {
          case "move" -> clerk(0).moveTo("n2");
          case "drain" -> cluster.node(1).drain();
          default -> cluster.node(1).stopKeptProcesses();
        };
  }

  private void send(int from, int jobs, Duration thenWait) {
    for (int i = 0; i < jobs; i++) {
      clerk(from).send(new Job(sent++, load));
    }
    cluster.simulation().runFor(thenWait);
  }

  private void assertAllDoneInOrder() {
    assertThat(done).isEqualTo(IntStream.range(0, sent).boxed().toList());
  }

  private Kept<Mail> clerk(int node) {
    return cluster.node(node).kept(kind, "a");
  }

  private final class Clerk implements Behavior<Mail> {
    private boolean isBusy;

    @Override
    public void onMessage(Context<Mail> self, Mail mail) {
      switch (mail) {
        case Begin(Trouble trouble) -> begin(self, trouble);
        case Job _ when isBusy -> self.postpone();
        case Job job -> {
          if (perJob.isPositive()) {
            self.processes().sleep(perJob);
          }
          done.add(job.number());
        }
        case Query _ -> queries++;
      }
    }

    private void begin(Context<Mail> self, Trouble trouble) {
      isBusy = true;
      switch (trouble) {
        case HANGS -> self.processes().sleep(ofSeconds(3600));
        case LOOPS -> {
          self.processes().sleep(ofMillis(100));
          self.continueWith(new Begin(trouble));
        }
        case POSTPONES -> {}
        case TOILS -> {
          isBusy = false;
          self.processes().sleep(ofSeconds(1));
        }
        case POLLS_AND_POSTPONES -> self.onComplete(Delay.of(self, 100), _ -> begin(self, trouble));
      }
    }
  }
}
