package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** While a room is slow to end or to start, its mail goes to the mailbox of its next activation. */
class SuccessorTest {
  private static final int SENDER = 0;
  private static final int OLD = 1;
  private static final int NEXT_OWNER = 2;

  private final List<String> handled = new ArrayList<>();
  private final List<Reason> ownCalls = new ArrayList<>();

  /** The node of each activation that has started, and how many of them are running. */
  private final List<String> starts = new ArrayList<>();

  private int running;
  private @Nullable Pid<String> last;
  private Duration firstHook = ofSeconds(20);
  private Duration opening = Duration.ZERO;
  private KeepAliveOptions options = KeepAliveOptions.DEFAULT;
  private boolean hasResource;
  private boolean callsItself;
  private @Nullable SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inAMoveItWaitsOnTheHeir(boolean withResource) {
    hasResource = withResource;
    start();
    var _ = room().moveTo("n2");
    Pid<String> successor = sendThree();

    assertThat(successor.node().name()).isEqualTo("n2");
    assertThat(cluster().await(room().whereIs()).orElseThrow().node().name()).isEqualTo("n1");
    assertThatAllGoTo(successor, "n1", "n2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLookUpDoesNotDivertAMove(boolean withResource) {
    firstHook = Duration.ZERO;
    hasResource = withResource;
    start();

    for (int move = 0; move < 40; move++) {
      String target = "n" + (2 + move % 3);
      cluster()
          .run(
              SENDER,
              _ -> room().moveTo(target).thenAccept(moved -> room().send(target + " " + moved)));
      runFor(ofMillis(300));

      assertThat(handled).hasSize(move + 1).endsWith(target + " true");
      assertThat(starts).hasSize(move + 2).endsWith(target);
    }
  }

  /** In the last two cases, the sender has the old activation cached. */
  @ParameterizedTest
  @CsvSource({"crash, 1", "stop, 1", "crash, 0", "stop, 0"})
  void afterAnEndOfItsOwnItWaitsOnTheSameNode(String order, int from) {
    start();
    cluster().run(from, _ -> cluster().node(from).<String>kept("room", "lobby").send(order));

    assertThatAllGoTo(sendThree(), "n1", "n1");
  }

  @Test
  void aMonitorThatIsMadeInTheStopHookWatchesTheSuccessor() {
    start();
    var moved = room().moveTo("n2");
    runFor(ofMillis(500));
    var down = cluster().node(SENDER).processes().whenDown(room());
    runFor(ofSeconds(30));
    assertThat(down).isNotDone();

    cluster().await(moved.exceptionally(_ -> true).thenCompose(_ -> room().moveTo("n3")));
    assertThat(cluster().await(down)).isEqualTo(Kept.MOVED);
  }

  @Test
  void itOutwaitsABackoff() {
    firstHook = Duration.ZERO;
    options = options.withBackoff(new Backoff(ofSeconds(20), ofSeconds(20), 0));
    start();
    cluster().run(SENDER, _ -> room().send("crash"));

    assertThatAllGoTo(sendThree(), "n1", "n1");
  }

  @Test
  void aMoveDuringThatBackoffComesAfterIt() {
    firstHook = Duration.ZERO;
    options = options.withBackoff(new Backoff(ofSeconds(20), ofSeconds(20), 0));
    start();
    cluster().run(SENDER, _ -> room().send("crash"));
    sendThree();
    cluster().await(cluster().node(OLD).drain());

    assertThat(handled).containsExactly("1", "2", "3");
    assertThat(starts).hasSize(3).startsWith("n1", "n1");
  }

  @Test
  void itOutwaitsAResourceThatIsSlowToOpenOnTheHeir() {
    firstHook = Duration.ZERO;
    hasResource = true;
    start();
    opening = ofSeconds(20);
    assertThat(cluster().await(room().moveTo("n2"))).isTrue();

    assertThatAllGoTo(sendThree(), "n1", "n2");
  }

  @Test
  void aStopIsDoneAndTheMailThatFollowsItStartsTheRoomAgain() {
    firstHook = ofSeconds(5);
    start();
    var stopped = cluster().node(3).kept("room", "lobby").stop();

    assertThatAllGoTo(sendThree(), "n1", "n1");
    assertThat(stopped).isCompletedWithValue(true);
  }

  @Test
  void aStopOfItsSenderComesAfterTheMail() {
    firstHook = ofSeconds(5);
    start();
    var _ = room().moveTo("n2");
    sendThree();

    assertThat(cluster().await(room().stop())).isTrue();
    runFor(ofSeconds(20));
    assertThat(handled).containsExactly("1", "2", "3");
    assertThat(running).isZero();
  }

  @Test
  void aStopHookThatHangsAfterACrashIsKilled() {
    firstHook = Duration.ofHours(1);
    options = options.withStopTimeout(ofSeconds(10));
    start();
    cluster().run(OLD, _ -> cluster().node(OLD).<String>kept("room", "lobby").send("crash"));

    assertThatAllGoTo(sendThree(), "n1", "n1");
  }

  @Test
  void itsMailboxIsOverdrawnUntilItHasCaughtUp() {
    options = options.withMailbox(new MailboxLimit(100, 1 << 20));
    start();
    var _ = room().moveTo("n2");
    Pid<String> successor = sendThree();
    List<String> all = IntStream.rangeClosed(1, 1000).mapToObj(String::valueOf).toList();
    cluster().run(SENDER, _ -> all.stream().skip(3).forEach(room()::send));
    var down = whenDown(successor);
    runFor(ofSeconds(30));

    assertThat(handled).isEqualTo(all);
    assertThat(down).isNotDone();
  }

  /** Unchecked, it would send 600 MB, and the mailbox would overflow. */
  @ParameterizedTest
  @ValueSource(ints = {SENDER, NEXT_OWNER})
  void aHeavySenderIsHeldBackUntilTheStartAndALightOneIsNot(int node) {
    options = options.withMailbox(new MailboxLimit(10_000, 8 << 20));
    start();
    var _ = room().moveTo("n2");
    var down = whenDown(sendThreeFrom(node));
    Kept<String> room = cluster().node(node).kept("room", "lobby");
    String heavy = "x".repeat(100_000);
    var flood =
        cluster()
            .spawn(
                node,
                self -> {
                  for (int count = 0; count < 6000 && starts.size() == 1; count++) {
                    room.send(heavy);
                    self.processes().sleep(ofMillis(1));
                  }
                });
    runFor(ofSeconds(5));
    var light = cluster().spawn(node, _ -> List.of("4", "5").forEach(room::send));
    runFor(ofMillis(10));
    assertThat(light).isDone();
    cluster().await(flood);
    runFor(ofSeconds(30));

    assertThat(down).isNotDone();
    assertThat(handled).containsSubsequence("1", "2", "3", "4", "5").hasSizeBetween(45, 200);
  }

  @Test
  void theOldActivationsCallByItsNameIsStillACallToItself() {
    callsItself = true;
    start();
    var _ = room().moveTo("n2");
    sendThreeFrom(OLD);
    runFor(ofSeconds(30));

    assertThat(ownCalls).containsExactly(Reason.CALLING_SELF);
  }

  @Test
  void ifTheRoomIsGivenUpItsSuccessorDiesOfThat() {
    options = options.withRestartLimit(new RestartLimit(0, ofSeconds(5)));
    start();
    cluster().run(OLD, _ -> cluster().node(OLD).<String>kept("room", "lobby").send("crash"));

    assertThat(cluster().await(whenDown(sendThree())).toString()).contains("given up after");
    assertThat(handled).isEmpty();
  }

  @Test
  void aSuccessorThatIsKilledIsReplaced() {
    start();
    var _ = room().moveTo("n2");
    Pid<String> killed = sendThree();
    cluster().node(SENDER).processes().kill(killed);

    assertThatAllGoTo(sendThree(), "n1", "n2");
  }

  @Test
  void anHeirThatDrainsRunsItFirst() {
    start();
    var _ = room().moveTo("n2");
    sendThree();
    cluster().await(cluster().node(NEXT_OWNER).drain());
    cluster().machine(NEXT_OWNER).crash();

    assertThat(handled).containsExactly("1", "2", "3");
    assertThat(starts).hasSize(3).startsWith("n1", "n2");
  }

  @Test
  void soDoesAnHeirThatCloses() {
    firstHook = ofSeconds(3);
    start();
    var _ = room().moveTo("n2");
    sendThree();
    cluster().await(cluster().node(NEXT_OWNER).stopKeptProcesses());
    cluster().machine(NEXT_OWNER).crash();
    runFor(ofSeconds(10));

    assertThat(handled).containsExactly("1", "2", "3");
    assertThat(starts).hasSize(3).startsWith("n1", "n2");
  }

  /** N125. The old stop hook outlasts the time that a closing node gives its entities. */
  @Test
  void andGivesItTimeToFinishItsWork() {
    firstHook = ofSeconds(8);
    start();
    var _ = room().moveTo("n2");
    var down = whenDown(sendThree());
    cluster().run(SENDER, _ -> room().send("save"));
    cluster().await(cluster().node(NEXT_OWNER).stopKeptProcesses());

    assertThat(cluster().await(down)).isEqualTo(Reason.SHUTDOWN);
    assertThat(handled).containsExactly("1", "2", "3", "saved");
  }

  @Test
  void aNodeThatClosesFindsAnHeir() {
    firstHook = ofSeconds(4);
    start();
    var stopped = cluster().node(OLD).stopKeptProcesses();
    Pid<String> successor = sendThree();
    cluster().await(stopped);
    cluster().machine(OLD).crash();

    assertThatAllGoTo(successor, "n1", successor.node().name());
  }

  @Test
  void ifTheHeirIsLostThatIsSignalledAndTheOldNodePicksAnother() {
    start();
    var drained = cluster().node(OLD).drain();
    Pid<String> first = sendThreeFrom(OLD);
    var down = cluster().node(OLD).processes().whenDown(first);
    cluster().machine(Integer.parseInt(first.node().name().substring(1))).crash();
    assertThat(cluster().await(down)).isEqualTo(Reason.NO_CONNECTION);

    Pid<String> second = sendThreeFrom(OLD);
    cluster().await(drained);
    assertThatAllGoTo(second, "n1", second.node().name());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ifTheOldNodeIsLostTheSuccessorDiesUnstarted(boolean isOnlyCutOff) {
    start();
    var _ = room().moveTo("n2");
    var down = whenDown(sendThree());
    if (isOnlyCutOff) {
      cluster().simulation().network().isolate(cluster().machine(OLD));
    } else {
      cluster().machine(OLD).crash();
    }
    running = 0;
    runFor(ofSeconds(5));

    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);
    runFor(ofSeconds(30));
    assertThat(handled).isEmpty();
    assertThat(running).isOne();
  }

  @Test
  void noOtherNodeGetsTheNameWhileASlowHeirHasNotClaimedIt() {
    firstHook = ofSeconds(3);
    start();
    var down = whenDown(cluster().await(room().whereIs()).orElseThrow());
    var _ = room().moveTo("n2");
    Pid<String> successor = sendThree();
    cluster().await(down);
    cluster().node(NEXT_OWNER).simulated().pause(ofSeconds(2));
    runFor(ofMillis(100));
    var _ = cluster().node(3).kept("room", "lobby").start(Placement.NEAR_CALLER);

    assertThatAllGoTo(successor, "n1", "n2");
  }

  /** N360. Most replicas are slow to reserve the name. */
  @Test
  void aDrainOutlastsTheHandOverOfAnEarlierMove() {
    firstHook = ofSeconds(1);
    start();
    var _ = room().moveTo("n2");
    Pid<String> successor = sendThree();
    IntStream.of(0, 3, 4)
        .forEach(node -> cluster().node(node).simulated().holdUp(NamesProtocol.NAME, ofSeconds(1)));

    cluster().await(cluster().node(OLD).drain());
    cluster().machine(OLD).kill();

    assertThatAllGoTo(successor, "n1", "n2");
  }

  @Test
  void anHeirThatCannotWinTheNameSaysSoWithinALease() {
    firstHook = ofSeconds(1);
    start();
    var _ = room().moveTo("n2");
    var down = cluster().node(NEXT_OWNER).processes().whenDown(sendThreeFrom(NEXT_OWNER));
    var minority = List.of(cluster().machine(OLD), cluster().machine(NEXT_OWNER));
    var majority = IntStream.of(0, 3, 4).mapToObj(cluster()::machine).toList();
    cluster().simulation().network().cut(List.of(minority, majority));
    runFor(ofSeconds(4));

    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);
    assertThat(handled).isEmpty();
  }

  /** The old mail would follow what the activation in between has handled. */
  @Test
  void aSuccessorDoesNotStartAfterAnotherActivation() {
    firstHook = ofSeconds(1);
    start();
    var down = whenDown(cluster().await(room().whereIs()).orElseThrow());
    var _ = room().moveTo("n2");
    sendThree();
    cluster().node(NEXT_OWNER).simulated().holdUp(NamesProtocol.NAME, ofSeconds(8));
    cluster().await(down);
    runFor(ofSeconds(4));
    Kept<String> other = cluster().node(3).kept("room", "lobby");
    cluster().await(other.start(Placement.NEAR_CALLER));
    cluster().await(other.stop());
    runFor(ofSeconds(20));

    assertThat(handled).isEmpty();
  }

  private void start() {
    cluster = SimulatedCluster.start(1, 5, this::declare);
    cluster.await(cluster.node(OLD).kept("room", "lobby").start(Placement.NEAR_CALLER));
    runFor(ofSeconds(1));
  }

  private void declare(WholeNode node) {
    if (hasResource) {
      node.resources().keepAlive("room", new SlowResources(node), _ -> new Room(), options);
    } else {
      node.names().keepAlive("room", _ -> new Room(), options);
    }
  }

  private Pid<String> sendThree() {
    return sendThreeFrom(SENDER);
  }

  /** Returns the pid that they went to, within a moment, and before it has started. */
  private Pid<String> sendThreeFrom(int node) {
    runFor(ofMillis(500));
    Kept<String> room = cluster().node(node).kept("room", "lobby");
    List<CompletableFuture<Pid<String>>> receipts = new ArrayList<>();
    cluster()
        .run(node, _ -> List.of("1", "2", "3").forEach(it -> receipts.add(room.sendTracked(it))));
    runFor(ofMillis(200));

    assertThat(receipts).allMatch(CompletableFuture::isDone);
    assertThat(starts).hasSize(1);
    return receipts.getLast().join();
  }

  private void assertThatAllGoTo(Pid<String> successor, String... nodes) {
    runFor(ofSeconds(30));
    assertThat(handled).containsExactly("1", "2", "3");
    assertThat(starts).containsExactly(nodes);
    assertThat(last).hasToString(successor.toString());
  }

  private CompletableFuture<Reason> whenDown(Pid<String> pid) {
    return cluster().node(SENDER).processes().whenDown(pid);
  }

  private Kept<String> room() {
    return cluster().node(SENDER).kept("room", "lobby");
  }

  private void runFor(Duration time) {
    cluster().simulation().runFor(time);
  }

  private SimulatedCluster cluster() {
    return Objects.requireNonNull(cluster);
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      starts.add(self.pid().node().name());
      last = self.pid();
      if (++running > 1) {
        cluster().simulation().fail(new AssertionError("two activations run: " + starts));
      }
    }

    @Override
    public void onMessage(Context<String> self, String text) {
      switch (text) {
        case "crash" -> throw new IllegalStateException("as ordered");
        case "stop" -> self.stop();
        case "save" -> self.onComplete(Delay.of(self, 300), _ -> handled.add("saved"));
        default -> handled.add(text);
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      int mine = starts.size();
      try {
        self.processes().sleep(mine == 1 ? firstHook : Duration.ZERO);
        if (callsItself) {
          Kept<String> own = cluster().node(OLD).kept("room", "lobby");
          var _ = own.<String>call(_ -> "call", ofSeconds(1));
        }
      } catch (CallFailedException failed) {
        ownCalls.add(failed.reason());
      } finally {
        running = mine == starts.size() ? 0 : running;
      }
    }
  }

  private final class SlowResources implements Resource.Factory<Resource>, Resource {
    private final WholeNode node;

    SlowResources(WholeNode node) {
      this.node = node;
    }

    @Override
    public Resource onHeld(Ownership ownership, @Nullable NodeId previous) {
      if (opening.isZero()) {
        ownership.onReady();
      } else {
        cluster().simulation().after(opening, () -> node.simulated().execute(ownership::onReady));
      }
      return this;
    }

    @Override
    public boolean isDrained() {
      return true;
    }

    @Override
    public boolean needsName() {
      return false;
    }

    @Override
    public boolean mayMove() {
      return true;
    }

    @Override
    public void onReleased(Release release) {}
  }
}
