package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Name;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** N74. A kept process is moved or passivated while it is sent to by a name that it registered. */
class AliasesTest {
  private final List<String> heard = new ArrayList<>();
  private final CompletableFuture<Boolean> released = new CompletableFuture<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private final Kept<String> room = cluster.node(0).kept("room", "main");
  private final List<Pid<String>> pollers = new ArrayList<>();
  private int undelivered;
  private int restSeconds = 13;

  record Ask(Pid<Boolean> reply) {}

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void eachMessageIsHandledOrComesBackInAMove(int node) {
    start();
    Pid<String> sender = senderOn(node);
    for (int i = 0; i < 1000; i++) {
      sender.send("" + i);
      if (i == 300) {
        var _ = room.moveTo("n2");
      }
      cluster.simulation().runFor(Duration.ofNanos(100_000));
    }
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(heard.size() + undelivered).isEqualTo(1000);
    assertThat(heard.stream().map(Integer::valueOf).toList()).isSorted();
  }

  @Test
  void aMessageComesBackIfItIsSentDuringABriefOnIdleThatStops() {
    restSeconds = 1;
    sendDuringAnOnIdleThatStops();

    assertThat(heard).containsExactly("rest, then stop");
    assertThat(undelivered).isOne();
    assertThat(cluster.await(room.whereIs())).isEmpty();
  }

  @Test
  void itCallsOffTheStopOfALongOne() {
    sendDuringAnOnIdleThatStops();

    assertThat(heard).containsExactly("rest, then stop", "hello");
    assertThat(undelivered).isZero();
  }

  @Test
  void aMessageOutwaitsALongOnIdleThatDoesNotStop() {
    start();
    Pid<String> sender = senderOn(0);
    sender.send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    sender.send("hello");
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(heard).containsExactly("rest", "hello");
  }

  /** N93. The kind's stop timeout is 60 s. */
  @Test
  void itDoesSoForAsLongAsTheProcessMayTakeToStop() {
    restSeconds = 50;
    start();
    Pid<String> sender = senderOn(0);
    sender.send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    sender.send("hello");
    cluster.simulation().runFor(ofSeconds(60));

    assertThat(heard).containsExactly("rest", "hello");
  }

  /** N93. The second waits behind the goodbye of the sender's earlier run. */
  @Test
  void messagesOfTwoRunsOutwaitALongHandlerInAMove() {
    start();
    Kept<String> user = cluster.node(0).kept("user", "main");
    cluster.await(user.start(Placement.on("n0")));
    room.send("toil");
    room.send("toil");
    cluster.simulation().runFor(ofMillis(500));
    var _ = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(500));
    user.send("crash");
    cluster.simulation().runFor(ofSeconds(30));

    assertThat(heard).containsSubsequence("toil", "leave", "join");
  }

  /** N88. */
  @Test
  void soDoesAMonitor() {
    start();
    senderOn(0).send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    var down = cluster.node(0).processes().whenDown(alias(0));
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(down).isNotDone();
  }

  /** N88. The process is in a handler, waits for callbacks, or is in its stop hook. */
  @ParameterizedTest
  @CsvSource({
    "toil, 0, true",
    "toil, 1, true",
    "toil, 0, false",
    "toil, 1, false",
    "plod, 0, true",
    "plod, 0, false"
  })
  void aMonitorThatIsMadeInASlowMoveTellsOfThatMove(String work, int node, boolean byAlias) {
    start();
    room.send(work);
    cluster.simulation().runFor(ofMillis(100));
    var _ = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(300));
    Recipient<String> name = byAlias ? alias(node) : cluster.node(node).kept("room", "main");
    var down = cluster.node(node).processes().whenDown(name);
    cluster.simulation().runFor(ofSeconds(10));
    assertThat(down).isNotDone();

    assertThat(cluster.await(down)).isEqualTo(Kept.MOVED);
  }

  @Test
  void aRegisteredNameHasNoHolderOnceTheMoveHasCommitted() {
    start();
    room.send("linger");
    cluster.simulation().runFor(ofMillis(100));
    var _ = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(300));
    var down = cluster.node(0).processes().whenDown(alias(0));
    senderOn(0).send("hello");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(down).isCompletedWithValue(Reason.NO_PROCESS);
    assertThat(undelivered).isOne();
    assertThat(cluster.await(alias(0).whereIs())).as("it has the lock until it dies").isPresent();
  }

  /** N107. The backlog takes four of the kind's stop timeouts. */
  @Test
  void messagesAreHandledOrComeBackInAMoveThatHasEarnedMoreTime() {
    sendThroughoutASlowMove();

    assertThat(undelivered + heard.stream().filter("hello"::equals).count()).isEqualTo(200);
  }

  /** N930. */
  @Test
  void noneComesBackWhileTheHolderStillWorks() {
    sendThroughoutASlowMove();

    assertThat(undelivered).isZero();
  }

  @Test
  @KnownBug("N930")
  void norWhileItIsGivenMoreThanItCanDo() {
    start();
    Pid<String> sender = senderOn(0);
    sender.send("toil");
    cluster.simulation().runFor(ofMillis(100));
    var _ = room.moveTo("n2");
    for (int job = 0; job < 20; job++) {
      sender.send("toil");
      cluster.simulation().runFor(ofSeconds(6));
    }

    assertThat(undelivered).isZero();
  }

  private void sendThroughoutASlowMove() {
    start();
    for (int i = 0; i < 20; i++) {
      room.send("toil");
    }
    cluster.simulation().runFor(ofMillis(100));
    var _ = room.moveTo("n2");
    var down = cluster.node(0).processes().whenDown(alias(0));
    Pid<String> sender = senderOn(0);
    for (int second = 0; second < 200; second++) {
      sender.send("hello");
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(cluster.await(down)).isEqualTo(Kept.MOVED);
  }

  /** N107. */
  @Test
  void aMonitorTellsOfThoseThatDieWithAHandlerThatNeverReturns() {
    restSeconds = 3600;
    start();
    Pid<String> sender = senderOn(0);
    sender.send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    var _ = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(500));
    var down = cluster.node(0).processes().whenDown(alias(0));
    sender.send("hello");
    cluster.simulation().runFor(ofSeconds(80));

    assertThat(down).isCompletedWithValue(Reason.KILLED);
  }

  @Test
  void suchAMonitorFiresInTimeIfTheNodeIsLost() {
    start();
    senderOn(0).send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    var down = cluster.node(0).processes().whenDown(alias(0));
    cluster.simulation().runFor(ofSeconds(6));
    assertThat(down).isNotDone();
    var _ = cluster.simulation().network().isolate(cluster.machine(1));
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);
  }

  @Test
  void aMessageThatTheWorkDependsOnIsLetIn() {
    start();
    room.send("await");
    cluster.simulation().runFor(ofMillis(100));
    var moved = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(100));
    alias(0).send("release");
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(heard).containsExactly("await", "release", "released");
    assertThat(moved).isCompleted();
  }

  /** N87. The try delays the message by up to a second. */
  @Test
  void aMessageThatAReceiveWaitsForIsLetIn() {
    start();
    room.send("receive");
    cluster.simulation().runFor(ofMillis(100));
    var moved = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(1500));
    alias(0).send("release");
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(heard).containsExactly("receive", "release");
    assertThat(moved).isCompleted();
  }

  /** N90. Each poll that is handled brings another. */
  @Test
  void sendersThatKeepItInAReceiveDoNotHoldUpItsMove() {
    start();
    pollers.add(senderOn(0));
    for (int i = 0; i < 4; i++) {
      alias(0).send("poll");
    }
    cluster.simulation().runFor(ofSeconds(1));
    var moved = room.moveTo("n2");
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(moved).isCompletedWithValue(true);
  }

  @Test
  void aMessageThatHoldsUpAReplyIsLetIn() {
    start();
    Pid<Ask> server =
        cluster
            .node(0)
            .processes()
            .spawn(
                (Behavior<Ask>)
                    (self, ask) -> {
                      self.processes().sleep(ofMillis(200));
                      alias(0).send("note");
                      ask.reply().send(true);
                    });
    cluster.await(cluster.node(0).names().name("server", Ask.class).register(server));
    room.send("ask");
    cluster.simulation().runFor(ofMillis(100));
    var moved = room.moveTo("n2");
    cluster.simulation().runFor(ofMillis(350));

    assertThat(heard).containsExactly("ask", "note", "answered");
    cluster.await(moved);
  }

  private void sendDuringAnOnIdleThatStops() {
    start();
    Pid<String> sender = senderOn(0);
    sender.send("rest, then stop");
    cluster.simulation().runFor(ofMillis(1500));
    sender.send("hello");
    cluster.simulation().runFor(ofSeconds(20));
  }

  private void start() {
    cluster.await(room.start(Placement.on("n1")));
    cluster.simulation().runFor(ofSeconds(1));
  }

  private Name<String> alias(int node) {
    return cluster.node(node).names().name("alias", String.class);
  }

  private Pid<String> senderOn(int node) {
    return cluster
        .node(node)
        .processes()
        .spawn(
            new Behavior<String>() {
              @Override
              public void onMessage(Context<String> self, String word) {
                alias(node).send(word);
              }

              @Override
              public void onUndelivered(Context<String> self, Undelivered message) {
                undelivered++;
              }
            });
  }

  private void declare(WholeNode node) {
    node.cluster().register(Ask.class);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names().keepAlive("room", _ -> new Room(node), options.withStopTimeout(ofSeconds(60)));
    node.names()
        .keepAlive("user", _ -> new User(node.names().name("alias", String.class)), options);
  }

  private record User(Name<String> room) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      room.send("join");
    }

    @Override
    public void onMessage(Context<String> self, String word) {
      throw new IllegalStateException("It was told to crash");
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      room.send("leave");
    }
  }

  private final class Room implements Behavior<String> {
    private final WholeNode node;
    private boolean hasRested;

    Room(WholeNode node) {
      this.node = node;
    }

    @Override
    public void onStart(Context<String> self) {
      var _ = node.names().name("alias", String.class).register(self.pid());
    }

    @Override
    public void onMessage(Context<String> self, String word) {
      heard.add(word);
      switch (word) {
        case "rest", "rest, then stop" -> self.idleTimeout(ofSeconds(1));
        case "await" -> self.onComplete(released, _ -> heard.add("released"));
        case "receive" -> heard.add(self.receive(ofSeconds(3)).orElse("nothing"));
        case "poll" -> {
          var _ = self.receive("never"::equals, ofMillis(100));
          pollers.getFirst().send("poll");
        }
        case "toil" -> self.processes().sleep(ofSeconds(12));
        case "plod" -> {
          for (int i = 1; i <= 240; i++) {
            self.onComplete(Delay.of(self, 50 * i), _ -> {});
          }
        }
        case "release" -> released.complete(true);
        case "ask" -> {
          Name<Ask> server = node.names().name("server", Ask.class);
          self.<Ask, Boolean>ask(server, Ask::new, ofSeconds(5), _ -> heard.add("answered"));
        }
        default -> {}
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      if (heard.contains("linger")) {
        self.processes().sleep(ofSeconds(12));
      }
    }

    @Override
    public void onIdle(Context<String> self) {
      if (!hasRested) {
        hasRested = true;
        self.processes().sleep(ofSeconds(restSeconds));
        if (heard.contains("rest, then stop")) {
          self.stop();
        }
      }
    }
  }
}
