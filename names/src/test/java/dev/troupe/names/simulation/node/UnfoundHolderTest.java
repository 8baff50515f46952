package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.names.Name;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Script;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender on n0 cannot look up a name, or only slowly, although it reaches the holder on n1. */
class UnfoundHolderTest {
  enum Tie {
    MONITOR,
    LINK
  }

  record Watch(Tie tie, Pid<Object> sender) {}

  record Unwatch(Tie tie, Pid<Object> sender) {}

  private static final int NODES = 8;
  private static final Duration AT_ONCE = ofMillis(50);

  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          NODES,
          node -> {
            node.cluster().register(Watch.class);
            node.cluster().register(Unwatch.class);
          });
  private final Listener holder = new Listener();
  private final Listener bystander = new Listener();
  private final String client = nameWithoutReplicasOn("n0", "n1");
  private Pid<Object> holderPid;
  private Pid<Object> bystanderPid;

  @BeforeEach
  void register() {
    Pid<Object> pid = cluster.node(1).processes().spawn(holder);
    cluster.await(name(1, client).register(pid));
    cluster.await(name(1, "holder").register(pid));
    cluster.await(name(1, "bystander").register(cluster.node(1).processes().spawn(bystander)));
    holderPid = cluster.await(name(0, "holder").whereIs()).orElseThrow();
    bystanderPid = cluster.await(name(0, "bystander").whereIs()).orElseThrow();
  }

  private Network.Damage cutOffTheReplicas() {
    List<Machine> rest = IntStream.range(2, NODES).mapToObj(cluster::machine).toList();
    var cut = cluster.simulation().network().cut(List.of(List.of(cluster.machine(0)), rest));
    cluster.simulation().runFor(ofSeconds(5));
    return cut;
  }

  @ParameterizedTest
  @EnumSource
  void aHolderThatWatchesTheSenderLearnsOfADropBeforeTheNextMessage(Tie tie) {
    cutOffTheReplicas();
    cluster.<Object>run(
        0,
        self -> {
          self.trapExits(true);
          holderPid.send(new Watch(tie, self.pid()));
          bystanderPid.send(new Watch(tie, self.pid()));
          self.processes().sleep(ofSeconds(1));
          name(0, client).send("dropped");
          holderPid.send("next");
          bystanderPid.send("aside");
          self.processes().sleep(ofSeconds(6));

          assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION, "next");
          assertThat(bystander.heard).containsExactly("aside");
        });
  }

  @Test
  void itLearnsOfItThoughNothingIsSentToItsPid() {
    Network.Damage cut = cutOffTheReplicas();
    cluster.<Object>run(
        0,
        self -> {
          holderPid.send(new Watch(Tie.MONITOR, self.pid()));
          self.processes().sleep(ofSeconds(1));
          name(0, client).send("dropped");
          self.processes().sleep(ofSeconds(6));
          assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);

          cut.heal();
          self.processes().sleep(ofSeconds(8));
          name(0, client).send("next");
          self.processes().sleep(ofSeconds(1));
          assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION, "next");
        });
  }

  @Test
  void soDoesASenderThatMonitorsTheHoldersPid() {
    cutOffTheReplicas();

    cluster.<Object>run(
        0,
        self -> {
          Monitor ofHolder = self.monitor(holderPid);
          self.monitor(bystanderPid);
          name(0, client).send("dropped");
          self.processes().sleep(ofSeconds(1));

          assertThat(self.receiveSignal(_ -> true, Duration.ZERO))
              .contains(new Down(ofHolder, holderPid, Reason.NO_CONNECTION));
          assertThat(self.receiveSignal(_ -> true, Duration.ZERO)).isEmpty();
        });
  }

  @Test
  void aSendToItComesBackAtOnceAndHoldsNoLaterOneUp() {
    Network.Damage cut = cutOffTheReplicas();
    List<Object> returned = new ArrayList<>();
    Pid<Object> sender =
        cluster
            .node(0)
            .processes()
            .spawn(
                new Behavior<Object>() {
                  @Override
                  public void onMessage(Context<Object> self, Object message) {
                    name(0, client).send(message);
                    bystanderPid.send("aside");
                  }

                  @Override
                  public void onUndelivered(Context<Object> self, Undelivered undelivered) {
                    returned.add(undelivered.message());
                    returned.add(undelivered.reason());
                  }
                });

    sender.send("dropped");
    cluster.simulation().runFor(AT_ONCE);

    assertThat(returned).containsExactly("dropped", Reason.NO_CONNECTION);
    assertThat(bystander.heard).containsExactly("aside");
    cut.heal();
    cluster.simulation().runFor(ofSeconds(15));
    assertThat(holder.heard).isEmpty();
    assertThat(returned).hasSize(2);
  }

  @Test
  void aTrackedSendAndARequestFailAtOnceAndDoNotFollow() {
    Network.Damage cut = cutOffTheReplicas();

    var tracked = name(0, client).sendTracked("dropped");
    var asked = name(0, client).<Object>ask(replyTo -> replyTo, ofMinutes(1));
    cluster.simulation().runFor(AT_ONCE);

    assertThat(tracked.exceptionNow()).isInstanceOf(NameUnavailableException.class);
    assertThat(asked.exceptionNow())
        .isInstanceOf(CallFailedException.class)
        .hasMessageContaining("NO_CONNECTION");
    cut.heal();
    cluster.simulation().runFor(ofSeconds(15));
    assertThat(holder.heard).isEmpty();
  }

  @Test
  void aMonitorOfTheNameTellsOfTheDropAtOnce() {
    cutOffTheReplicas();

    cluster.<Object>run(
        0,
        self -> {
          Monitor ofName = self.monitor(name(0, client));
          name(0, client).send("dropped");

          assertThat(self.receiveSignal(_ -> true, AT_ONCE))
              .get()
              .isInstanceOfSatisfying(
                  Down.class, down -> assertThat(down.monitor()).isEqualTo(ofName))
              .hasFieldOrPropertyWithValue("reason", Reason.NO_CONNECTION);
        });
  }

  @ParameterizedTest
  @EnumSource
  void lastWordsThatAreOutOfReachAreSignalledAsLostAndDoNotFollow(Tie tie) {
    Network.Damage cut = cutOffTheReplicas();
    List<CompletableFuture<Reason>> down = new ArrayList<>();

    sayLastWords(
        sender -> {
          holderPid.send(new Watch(tie, sender));
          bystanderPid.send(new Watch(tie, sender));
          down.add(cluster.node(0).processes().whenDown(sender));
        });

    assertThat(down.getFirst()).isCompletedWithValue(Reason.SENDS_DROPPED);
    assertThat(bystander.heard).containsExactly(Reason.SENDS_DROPPED);
    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);
    cut.heal();
    cluster.simulation().runFor(ofSeconds(10));
    assertThat(holder.heard).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aHolderThatWatchesTheSenderGetsItsLastWordsAndThenTheNewsOfItsEnd(Tie tie) {
    sayLastWords(sender -> holderPid.send(new Watch(tie, sender)));

    cluster.simulation().runFor(ofSeconds(1));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  @ParameterizedTest
  @EnumSource
  void aHolderThatWatchesTheSenderOnlyAfterItsEndGetsItsLastWordsFirstToo(Tie tie) {
    holderPid.send(new Watch(tie, sayLastWords(_ -> {})));

    cluster.simulation().runFor(ofSeconds(1));

    assertThat(holder.heard).containsExactly("last words", Reason.NO_PROCESS);
  }

  @ParameterizedTest
  @EnumSource
  void aHolderWhoseNodeIsSlowToSaySoGetsTheLastWordsAndThenTheTrueReason(Tie tie) {
    sayLastWordsAsTheHoldersNamesStall(tie, ofMillis(1200));
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  @ParameterizedTest
  @EnumSource
  void soDoesOneThatWatchesOnlyAfterTheLastHandler(Tie tie) {
    Pid<Object> sender = sayLastWords(_ -> stallTheSendersNamesAtItsEnd(ofMillis(1200)));

    holderPid.send(new Watch(tie, sender));
    cluster.simulation().runFor(ofSeconds(2));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  /** N2. The sender's node holds no name here, so it loses nothing by the stall. */
  @ParameterizedTest
  @EnumSource
  void aHolderThatIsNotFoundInTimeIsSignalledInTimeAndNothingFollows(Tie tie) {
    bystanderPid.send(new Watch(tie, endDuringAStall(tie, ofMillis(4400))));

    cluster.simulation().runFor(ofMillis(3500));
    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);
    assertThat(bystander.heard).containsExactly(Reason.SENDS_DROPPED);

    cluster.simulation().runFor(ofSeconds(10));
    assertThat(holder.heard).hasSize(1);
  }

  /** The 5 s run from the last handler, and hold through a stall of the link of up to 1.5 s. */
  @ParameterizedTest
  @EnumSource
  void alsoIfTheNewsIsThenHeldUp(Tie tie) {
    endDuringAStall(tie, ofSeconds(6));
    stallTheLink(ofMillis(3300), ofMillis(1200));

    cluster.simulation().runFor(ofMillis(4900));

    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);
  }

  @ParameterizedTest
  @EnumSource
  void aBystanderWhoseMessageWaitsBehindThemGetsThatAndTheNewsOfTheDrop(Tie tie) {
    var _ =
        cluster.<Object>spawn(
            0,
            self -> {
              bystanderPid.send(new Watch(tie, self.pid()));
              self.processes().sleep(ofSeconds(1));
              holdUpTheSendersNames(ofMillis(4400));
              name(0, client).send("last words");
              bystanderPid.send("aside");
            });

    cluster.simulation().runFor(ofMillis(1000 + 3700));

    assertThat(bystander.heard).containsExactly("aside", Reason.SENDS_DROPPED);
    assertThat(holder.heard).isEmpty();
  }

  /** N2: the stream is not lost, but held up. The true reason comes only after all messages. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 500, 850, 890, 900, 910, 1000, 1500})
  void noMessageFollowsTheNewsOfItsSendersEnd(int stallAfter) {
    endDuringAStall(Tie.MONITOR, ofMillis(1000));
    stallTheLink(ofMillis(stallAfter), ofMillis(2150));

    cluster.simulation().runFor(ofSeconds(10));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  @ParameterizedTest
  @EnumSource
  void aWatchThatIsRemovedWhileItsSignalWaitsHasNoEffect(Tie tie) {
    holderPid.send(new Unwatch(tie, endDuringAStall(tie, ofSeconds(2))));

    cluster.simulation().runFor(ofSeconds(10));

    assertThat(holder.heard).containsExactly("last words");
  }

  @ParameterizedTest
  @EnumSource
  void norHasItIfTheLastWordsAreDropped(Tie tie) {
    Pid<Object> sender = endDuringAStall(tie, ofMillis(4400));
    bystanderPid.send(new Watch(tie, sender)); // Or the words would have their full time.
    holderPid.send(new Unwatch(tie, sender));

    cluster.simulation().runFor(ofSeconds(10));

    assertThat(holder.heard).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void oneThatIsMadeAgainFiresOnceAndAfterTheLastWords(Tie tie) {
    Pid<Object> sender = endDuringAStall(tie, ofSeconds(2));

    holderPid.send(new Unwatch(tie, sender));
    holderPid.send(new Watch(tie, sender));
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  @ParameterizedTest
  @EnumSource
  void aKillDoesNotDropTheLastWords(Tie tie) {
    cluster.node(0).processes().kill(endDuringAStall(tie, ofSeconds(2)));

    cluster.simulation().runFor(ofSeconds(3));
    assertThat(holder.heard).containsExactly("last words", Reason.KILLED);

    cluster.simulation().runFor(ofSeconds(10));
    assertThat(holder.heard).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesAnExitSignal(Tie tie) {
    cluster.node(0).processes().exit(endDuringAStall(tie, ofSeconds(2)), Reason.SHUTDOWN);

    cluster.simulation().runFor(ofSeconds(10));

    assertThat(holder.heard).containsExactly("last words", Reason.NORMAL);
  }

  @ParameterizedTest
  @CsvSource({"MONITOR, 0", "LINK, 0", "MONITOR, 1500", "LINK, 1500"})
  void aSignalThatWaitsAsTheStreamEndsFiresOnceAndInTime(Tie tie, int cutAfter) {
    endDuringAStall(tie, ofSeconds(6));
    List<List<Machine>> sides = List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
    cluster.simulation().after(ofMillis(cutAfter), () -> cluster.simulation().network().cut(sides));
    cluster.simulation().runFor(ofMillis(4500));
    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);

    cluster.simulation().runFor(ofSeconds(10));
    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);
  }

  /** N45. */
  @ParameterizedTest
  @EnumSource
  void lastWordsThatAClosingNodeDropsAreSignalledAsLost(Tie tie) {
    endDuringAStall(tie, ofSeconds(2));
    ((NamesService) cluster.node(0).names()).close();
    cluster.simulation().runFor(ofMillis(4500));

    assertThat(holder.heard).containsExactly(Reason.NO_CONNECTION);
  }

  /** N831. The holder is in reach all the time. Only the look-up is slow. */
  @ParameterizedTest
  @CsvSource({
    "MONITOR, 3000, true",
    "LINK, 3000, true",
    "MONITOR, 4400, false",
    "LINK, 4400, false"
  })
  void anEndIsNormalOnlyIfTheLastWordsHaveLeft(Tie tie, int stallMillis, boolean haveLeft) {
    sayLastWords(
        sender -> {
          bystanderPid.send(new Watch(tie, sender));
          stallTheSendersNamesAtItsEnd(ofMillis(stallMillis));
        });
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(holder.heard).isEqualTo(haveLeft ? List.of("last words") : List.of());
    assertThat(bystander.heard).containsExactly(haveLeft ? Reason.NORMAL : Reason.SENDS_DROPPED);
  }

  /** N831. No signal is due for it. */
  @Test
  void theLastWordsOfASenderThatNobodyWatchesOutlastASlowLookUp() {
    sayLastWords(_ -> stallTheSendersNamesAtItsEnd(ofMillis(4400)));
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(holder.heard).containsExactly("last words");
  }

  @ParameterizedTest
  @EnumSource
  void aWatchThatComesMeanwhileIsAnsweredInTime(Tie tie) {
    Pid<Object> sender = sayLastWords(_ -> stallTheSendersNamesAtItsEnd(ofSeconds(20)));
    cluster.simulation().runFor(ofMillis(3600));

    bystanderPid.send(new Watch(tie, sender));
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(bystander.heard).containsExactly(Reason.SENDS_DROPPED);
  }

  @Test
  void control_theWordsOfASenderThatLivesOnDo() {
    cluster.run(
        0,
        self -> {
          stallTheSendersNamesAtItsEnd(ofMillis(4400));
          self.processes().sleep(ofSeconds(1));
          name(0, client).send("words");
          self.processes().sleep(ofSeconds(10));
        });

    assertThat(holder.heard).containsExactly("words");
  }

  private Pid<Object> endDuringAStall(Tie tie, Duration stall) {
    Pid<Object> ended =
        sayLastWords(
            sender -> {
              holderPid.send(new Watch(tie, sender));
              stallTheSendersNamesAtItsEnd(stall);
            });
    assertThat(holder.heard).isEmpty();
    return ended;
  }

  /** Stalls the link for so short a time that its stream lives on. */
  private void stallTheLink(Duration after, Duration time) {
    List<List<Machine>> sides = List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1)));
    var simulation = cluster.simulation();
    simulation.after(after, () -> simulation.after(time, simulation.network().cut(sides)::heal));
  }

  private void stallTheSendersNamesAtItsEnd(Duration time) {
    cluster.simulation().after(ofMillis(990), () -> holdUpTheSendersNames(time));
  }

  private void holdUpTheSendersNames(Duration time) {
    cluster.node(0).simulated().holdUp(NamesProtocol.NAME, time);
  }

  private void sayLastWordsAsTheHoldersNamesStall(Tie tie, Duration time) {
    Runnable stall = () -> cluster.node(1).simulated().holdUp(NamesProtocol.NAME, time);
    sayLastWords(
        sender -> {
          holderPid.send(new Watch(tie, sender));
          cluster.simulation().after(ofMillis(990), stall);
        });
  }

  /** Runs a process on n0 that sends to the holder's name and ends. Returns its pid. */
  private Pid<Object> sayLastWords(Consumer<Pid<Object>> beforehand) {
    Script<Object> script =
        self -> {
          beforehand.accept(self.pid());
          self.processes().sleep(ofSeconds(1));
          name(0, client).send("last words");
        };
    Pid<Object> sender = cluster.node(0).processes().spawn(script);
    cluster.simulation().runFor(ofMillis(1100));
    return sender;
  }

  private String nameWithoutReplicasOn(String... nodes) {
    return IntStream.range(0, 100)
        .mapToObj(number -> "desk-" + number)
        .filter(id -> name(0, id).replicaGroup().stream().noneMatch(List.of(nodes)::contains))
        .findFirst()
        .orElseThrow();
  }

  private Name<Object> name(int node, String id) {
    return cluster.node(node).names().name(id, Object.class);
  }

  private static final class Listener implements Behavior<Object> {
    final List<Object> heard = new ArrayList<>();
    private final List<Monitor> monitors = new ArrayList<>();

    @Override
    public void onMessage(Context<Object> self, Object message) {
      self.trapExits(true);
      switch (message) {
        case Watch(Tie tie, Pid<Object> sender) when tie == Tie.LINK -> self.link(sender);
        case Watch(_, Pid<Object> sender) -> monitors.add(self.monitor(sender));
        case Unwatch(Tie tie, Pid<Object> sender) when tie == Tie.LINK -> self.unlink(sender);
        case Unwatch _ -> monitors.forEach(Monitor::cancel);
        default -> heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add(down.reason());
    }

    @Override
    public void onExit(Context<Object> self, Exit exit) {
      heard.add(exit.reason());
    }
  }
}
