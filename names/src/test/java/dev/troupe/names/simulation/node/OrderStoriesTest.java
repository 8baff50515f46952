package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network;
import dev.troupe.cluster.simulation.SimulatedProcesses;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Name;
import dev.troupe.names.Named;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.Outcome;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sender on n0 reaches one receiver by its pid and by its names, and the order must hold. */
class OrderStoriesTest {
  enum First {
    REGISTERED,
    KEPT
  }

  enum Then {
    PID,
    SEND_ALL,
    SECOND_NAME
  }

  private final List<Object> heard = new ArrayList<>();
  private final List<Undelivered> returned = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          7,
          node -> {
            node.names().keepAlive("room", _ -> listener());
            node.names().keepAlive("watcher", _ -> new PersistentWatcher());
          });

  @ParameterizedTest
  @CsvSource({
    "REGISTERED,PID",
    "REGISTERED,SEND_ALL",
    "REGISTERED,SECOND_NAME",
    "KEPT,PID",
    "KEPT,SEND_ALL",
    "KEPT,SECOND_NAME"
  })
  void whatWasSentByNameDuringACutIsNotOvertakenAfterIt(First first, Then then) {
    Pid<Object> holder = cluster.await(cluster.node(1).kept("room", "a").start(Placement.on("n1")));
    cluster.await(name(1, "first").register(holder));
    cluster.await(name(1, "second").register(holder));
    Named<Object> name = first == First.KEPT ? cluster.node(0).kept("room", "a") : name(0, "first");
    Pid<Object> pid = cluster.await(name.whereIs()).orElseThrow();
    Pid<Integer> sender =
        cluster
            .node(0)
            .processes()
            .spawn(
                (self, number) -> {
                  switch (number == 1 ? null : then) {
                    case null -> name.send(number);
                    case PID -> pid.send(number);
                    case SEND_ALL -> self.sendAll(List.of(pid), number);
                    case SECOND_NAME -> name(0, "second").send(number);
                  }
                });

    Network.Damage cut = cutOffTheSender();
    sender.send(1);
    sender.send(2);
    cluster.simulation().runFor(ofMillis(300));
    cut.heal();
    for (int number = 3; number <= 400; number++) {
      sender.send(number);
      cluster.simulation().runFor(ofMillis(10));
    }

    if (first == First.KEPT) {
      assertThat(heard).startsWith(1);
    } else {
      assertThat(heard)
          .as("a registered name that is out of reach fails at once")
          .doesNotContain(1);
    }
    assertThat(heard).endsWith(400);
    assertThat(heard.stream().map(Integer.class::cast)).isSorted().doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void norIsAMessageByARegisteredNameWhoseLookUpIsSlow(Then then) {
    Pid<Object> holder = cluster.node(1).processes().spawn(listener());
    cluster.await(name(1, "first").register(holder));
    cluster.await(name(1, "second").register(holder));
    Pid<Object> pid = cluster.await(name(0, "second").sendTracked(0));
    cluster.node(0).simulated().holdUp(NamesProtocol.NAME, ofSeconds(2));

    onSender(
        self -> {
          name(0, "first").send(1);
          switch (then) {
            case PID -> pid.send(2);
            case SEND_ALL -> self.sendAll(List.of(pid), 2);
            case SECOND_NAME -> name(0, "second").send(2);
          }
        });
    cluster.simulation().runFor(ofSeconds(3));

    assertThat(heard).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aReplyDoesNotOvertakeWhatWasSentToTheAskersName(int home) {
    Behavior<Object> replier =
        (_, replyTo) -> {
          name(0, "asker").send("by name");
          untyped(replyTo).send("reply");
        };
    cluster.await(name(0, "replier").register(cluster.node(0).processes().spawn(replier)));
    Behavior<Object> asker =
        (self, message) -> {
          if (message.equals("ask")) {
            self.ask(name(home, "replier"), replyTo -> replyTo, ofSeconds(5), heard::add);
          } else {
            heard.add(message);
          }
        };
    Pid<Object> pid = cluster.node(home).processes().spawn(asker);
    cluster.await(name(home, "asker").register(pid));

    pid.send("ask");
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(heard).containsExactly("by name", new Outcome.Replied<>("reply"));
  }

  @Test
  void aMessageThatWasDroppedDoesNotStartItsProcessAfterwards() {
    Named<Object> room = cluster.node(0).kept("room", "a");
    Network.Damage cut = cutOffTheSender();

    room.send(1);
    cluster.simulation().runFor(ofSeconds(1));
    room.send(2);
    cluster.simulation().runFor(ofMillis(10_500));
    cut.heal();
    cluster.simulation().runFor(ofSeconds(10));

    assertThat(cluster.await(room.whereIs())).isEmpty();
  }

  @Test
  void aPlainThreadsFanOutDoesNotOvertakeItsSendByName() {
    Pid<Object> holder = cluster.node(0).processes().spawn(listener());
    cluster.await(name(0, "desk").register(holder));

    name(0, "desk").send(1);
    cluster.node(0).processes().sendAll(List.of(holder), 2);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(heard).containsExactly(1, 2);
  }

  @Test
  void aSendByALocalNameDoesNotOvertakeOneByAClusterWideName() {
    Pid<Object> holder = cluster.node(0).processes().spawn(listener());
    cluster.await(name(0, "desk").register(holder));
    var local = cluster.node(0).processes().localName("desk", Object.class);
    local.register(holder);

    cluster.run(
        0,
        _ -> {
          name(0, "desk").send(1);
          local.send(2);
        });
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(heard).containsExactly(1, 2);
  }

  @Test
  void aBystanderIsNotKeptWaitingAndGetsNoOlderMessageIfItTakesTheNameLater() {
    String text = nameWithoutASeatOnN0();
    List<String> seats = name(0, text).replicaGroup();
    int home = IntStream.range(1, 7).filter(n -> !seats.contains("n" + n)).findAny().orElseThrow();
    Pid<Object> bystander = cluster.node(home).processes().spawn(listener());
    cluster.await(name(home, "bystander").register(bystander));
    Pid<Object> pid = cluster.await(name(0, "bystander").whereIs()).orElseThrow();
    List<Machine> others = seats.stream().map(cluster.simulation()::machine).toList();
    var cut = cluster.simulation().network().cut(List.of(List.of(cluster.machine(0)), others));
    cluster.simulation().runFor(ofSeconds(4));
    assertThat(cluster.node(0).cluster().reachable()).hasSize(1);

    onSender(
        _ -> {
          name(0, text).send(1);
          pid.send(2);
        });
    cluster.simulation().runFor(ofMillis(100));
    assertThat(heard).containsExactly(2);
    cluster.await(name(home, text).register(bystander));
    cut.heal();
    cluster.simulation().runFor(ofSeconds(6));

    assertThat(heard).containsExactly(2);
    assertThat(returned).containsExactly(new Undelivered(name(0, text), 1, Reason.NO_CONNECTION));
  }

  @Test
  void aSendThatMustWaitDoesNotHoldUpThoseToOthers() {
    Behavior<Object> slow = (self, _) -> self.processes().sleep(ofSeconds(3));
    var busy = cluster.node(0).names().keepAlive("busy", _ -> slow).get("a");
    Pid<Object> pid = cluster.await(busy.start(Placement.NEAR_CALLER));
    cluster.await(name(1, "desk").register(cluster.node(1).processes().spawn(listener())));
    pid.send("work");
    var _ = busy.stop();
    cluster.simulation().runFor(ofMillis(100));

    onSender(
        _ -> {
          busy.send("waits for the successor");
          pid.send("waits for that");
          name(0, "desk").send(1);
          cluster.node(0).kept("room", "a").send(1);
        });
    cluster.simulation().runFor(ofMillis(500));

    assertThat(heard).containsExactly(1, 1);
  }

  @Test
  void aSenderThatEndsDuringACutIsSeenToEndOnlyAfterItsMessageByName() {
    Pid<Object> holder =
        cluster.await(cluster.node(1).kept("watcher", "a").start(Placement.on("n1")));
    Network.Damage cut = cutOffTheSender();

    Pid<Object> sender =
        onSender(
            self -> {
              cluster.node(0).kept("watcher", "a").send("farewell");
              self.stop(Reason.NORMAL);
            });
    var remote = cluster.node(1).simulated().part(SimulatedProcesses.class).remote();
    holder.send(remote.pidOf(sender.node(), sender.number()));
    cluster.simulation().runFor(ofMillis(300));
    assertThat(heard).isEmpty();
    cut.heal();
    cluster.simulation().runFor(ofSeconds(4));

    assertThat(heard).containsExactly("farewell", Reason.NORMAL);
  }

  @Test
  void theEndOfASenderIsToldWithinFiveSecondsThoughTheHolderIsBusyAndBeingMoved() {
    Behavior<Object> slow =
        (self, message) -> {
          heard.add(message);
          self.processes().sleep(ofSeconds(10));
        };
    var busy = cluster.node(0).names().keepAlive("busy", _ -> slow).get("a");
    cluster.await(busy.start(Placement.NEAR_CALLER)).send("work");
    var _ = busy.stop();
    cluster.simulation().runFor(ofMillis(100));

    var down =
        cluster
            .node(0)
            .processes()
            .whenDown(
                onSender(
                    self -> {
                      busy.send("farewell");
                      self.stop(Reason.NORMAL);
                    }));
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(down).isCompletedWithValue(Reason.NORMAL);

    cluster.simulation().runFor(ofSeconds(6));
    assertThat(heard).containsExactly("work", "farewell");
  }

  /** N412. The true reason would say that all its messages have come, which a cut leaves open. */
  @Test
  void theEndOfASenderIsToldWithinFiveSecondsThoughACutFollowsItsWait() {
    assertEndIsToldInTime(ofSeconds(-1), ofSeconds(2), Reason.NO_CONNECTION);
  }

  /** R2732. The pause begins before the warning is due, and ends no stream. */
  @Test
  void soItIsThoughItsNodeIsPausedJustAfterTheEnd() {
    var _ = endWithALookUpOpen(ofSeconds(-1));
    cluster.simulation().runFor(ofMillis(100));
    cluster.node(0).simulated().pause(ofMillis(2_200));
    cluster.simulation().runFor(ofMillis(4_900));

    assertThat(heard).containsExactly(Reason.SENDS_DROPPED, Reason.SENDS_DROPPED);
  }

  @Test
  void control_itIsIfThatCutIsShort() {
    assertEndIsToldInTime(ofSeconds(-1), ofMillis(500), Reason.SENDS_DROPPED);
  }

  /** N1970. The stream is as far behind as that of a starved node when the warning comes. */
  @Test
  void aWarningThatCameLateHidesNoTrueReasonOnceTheStreamHasCaughtUp() {
    Network network = cluster.simulation().network();
    List<Machine> others = IntStream.range(1, 7).mapToObj(cluster::machine).toList();
    var sides = List.of(List.of(cluster.machine(0)), others);
    cluster
        .simulation()
        .after(
            ofMillis(1_200),
            () -> cluster.simulation().after(ofMillis(2_200), network.cut(sides)::heal));
    var _ = endWithALookUpOpen(ofSeconds(3), ofSeconds(-3));
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(heard).containsExactly(Reason.SENDS_DROPPED, Reason.SENDS_DROPPED);
  }

  @Test
  @KnownBug("N1970")
  void norDoesAStallThatEndsNoStream() {
    assertEndIsToldInTime(ofSeconds(-1), ofMillis(1_490), Reason.SENDS_DROPPED);
  }

  /** N1056. */
  @Test
  void aWatcherThatComesDuringThatWaitIsToldWithinFiveSecondsToo() {
    assertEndIsToldInTime(ofMillis(500), ofSeconds(4), Reason.NO_CONNECTION);
  }

  /** N1131. */
  @Test
  void theDeadlineOfAnEndThatWasToldFiresNoLaterWatch() {
    Pid<Object> sender = endWithALookUpOpen(ofSeconds(-1));
    cluster.simulation().runFor(ofSeconds(4));
    assertThat(heard).containsExactly(Reason.SENDS_DROPPED, Reason.SENDS_DROPPED);
    heard.clear();

    for (int i = 0; i < 2000; i++) {
      watchAndLinkFromNode1(sender);
      cluster.simulation().runFor(Duration.ofNanos(500_000));
    }
    cluster.simulation().runFor(ofMillis(100));

    assertThat(heard).hasSize(4000).containsOnly(Reason.NO_PROCESS);
  }

  private void assertEndIsToldInTime(Duration watchedAfter, Duration ofCut, Reason reason) {
    var _ = endWithALookUpOpen(watchedAfter);
    cluster.simulation().runFor(ofMillis(3_400));
    Network.Damage cut =
        cluster
            .simulation()
            .network()
            .cut(List.of(List.of(cluster.machine(0)), List.of(cluster.machine(1))));
    cluster.simulation().after(ofCut, cut::heal);
    cluster.simulation().runFor(ofMillis(1_600 + Math.max(0, watchedAfter.toMillis())));

    assertThat(heard).as("the monitor and the link").containsExactly(reason, reason);
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(heard).hasSize(2);
  }

  /** A process on n0 sends by name and ends, just as n0 loses all nodes but that of its watcher. */
  private Pid<Object> endWithALookUpOpen(Duration watchedAfter) {
    return endWithALookUpOpen(ofSeconds(1), watchedAfter);
  }

  private Pid<Object> endWithALookUpOpen(Duration beforeTheEnd, Duration watchedAfter) {
    var room = cluster.node(0).kept("room", "a");
    Pid<Object> sender =
        cluster
            .node(0)
            .processes()
            .spawn(
                (self, _) -> {
                  room.send("farewell");
                  self.stop(Reason.NORMAL);
                });
    cluster
        .simulation()
        .after(beforeTheEnd.plus(watchedAfter), () -> watchAndLinkFromNode1(sender));
    cluster.simulation().runFor(beforeTheEnd);
    Network network = cluster.simulation().network();
    List<Machine> own = List.of(cluster.machine(0));
    var _ = network.cut(List.of(own, IntStream.range(2, 7).mapToObj(cluster::machine).toList()));

    sender.send("end");
    return sender;
  }

  private void watchAndLinkFromNode1(Pid<?> sender) {
    var remote = cluster.node(1).simulated().part(SimulatedProcesses.class).remote();
    Pid<?> target = remote.pidOf(sender.node(), sender.number());
    cluster
        .node(1)
        .processes()
        .spawn(
            new Behavior<Object>() {
              @Override
              public void onStart(Context<Object> self) {
                self.trapExits(true);
                self.link(target);
                self.monitor(target);
              }

              @Override
              public void onMessage(Context<Object> self, Object message) {}

              @Override
              public void onDown(Context<Object> self, Down down) {
                heard.add(down.reason());
              }

              @Override
              public void onExit(Context<Object> self, Exit exit) {
                heard.add(exit.reason());
              }
            });
  }

  @Test
  void aMessageThatIsSentAfterAHealDoesNotShareTheFateOfOneThatHasWaitedTooLong() {
    cluster.await(cluster.node(1).kept("room", "a").start(Placement.on("n1")));
    Recipient<Object> room = cluster.node(0).kept("room", "a");
    Network.Damage cut = cutOffTheSender();

    onSender(_ -> room.send("old"));
    cluster.simulation().runFor(ofMillis(9_990));
    cut.heal();
    onSender(_ -> room.send("new"));
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(heard).containsExactly("new");
    assertThat(returned).containsExactly(new Undelivered(room, "old", Reason.NO_CONNECTION));
  }

  private Network.Damage cutOffTheSender() {
    Network.Damage cut = cluster.simulation().network().isolate(cluster.machine(0));
    cluster.simulation().runFor(ofSeconds(4));
    assertThat(cluster.node(0).cluster().reachable()).as("streams that have not ended").isEmpty();
    return cut;
  }

  private String nameWithoutASeatOnN0() {
    return IntStream.range(0, 1_000)
        .mapToObj(number -> "desk" + number)
        .filter(text -> !name(0, text).replicaGroup().contains("n0"))
        .findFirst()
        .orElseThrow();
  }

  private Name<Object> name(int node, String text) {
    return cluster.node(node).names().name(text, Object.class);
  }

  private Pid<Object> onSender(Consumer<Context<Object>> action) {
    return cluster
        .node(0)
        .processes()
        .spawn(
            new Behavior<>() {
              @Override
              public void onStart(Context<Object> self) {
                action.accept(self);
              }

              @Override
              public void onMessage(Context<Object> self, Object message) {}

              @Override
              public void onUndelivered(Context<Object> self, Undelivered undelivered) {
                returned.add(undelivered);
              }
            });
  }

  @SuppressWarnings("unchecked")
  private static Pid<Object> untyped(Object pid) {
    return (Pid<Object>) pid;
  }

  private Behavior<Object> listener() {
    return (_, message) -> heard.add(message);
  }

  /** Monitors a pid that it is sent, again and again while that is out of reach. */
  private final class PersistentWatcher implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Pid<?> pid) {
        self.monitor(pid);
      } else {
        heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      if (down.reason() == Reason.NO_CONNECTION) {
        self.sendAfter(ofMillis(1), down.pid());
      } else {
        heard.add(down.reason());
      }
    }
  }
}
