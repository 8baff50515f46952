package dev.troupe.cluster.remote;

import static dev.troupe.process.Reason.KILLED;
import static dev.troupe.process.Reason.NO_CONNECTION;
import static dev.troupe.process.Reason.NO_PROCESS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.NodeEvent;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RemoteSignalsTest extends TwoNodes {
  private static final Reason WHY = new Reason.Failed("why");

  @Test
  void aDyingProcessesMessagesPrecedeItsSignals() { // S2, S15
    watch(ann, bob);
    network.settle();
    bob.run(
        self -> {
          bob.see(ann).send("last words");
          self.stop(WHY);
        });
    assertThat(arrivals(ann)).containsExactly("last words", bob.exit(WHY), bob.down(WHY));
  }

  @Test
  void watchingTheDeadGivesNoProcess() { // S11, S15
    b.engine.kill(bob.pid);
    network.settle();
    watch(ann, bob);
    assertThat(arrivals(ann)).containsExactly(bob.exit(NO_PROCESS), bob.down(NO_PROCESS));
  }

  @Test
  void aStreamDoesNotOpenWhileAWatchIsBeingToldThatThereIsNone() throws Exception {
    wire.cut();
    var firing = new CompletableFuture<Void>();
    var goOn = new CompletableFuture<Void>();
    var stalled =
        new Watch() {
          @Override
          public void fire(Pid<?> pid, Reason reason) {
            firing.complete(null);
            goOn.join();
          }
        };
    Thread.ofPlatform().start(() -> AnyPid.of(ann.see(bob)).watch(stalled));
    network.await(firing);
    Thread opening = Thread.ofPlatform().start(() -> network.connect(a, b));
    boolean openedEarly = opening.join(Duration.ofMillis(200));
    goOn.complete(null);
    assertThat(opening.join(FakeNetwork.PATIENCE)).isTrue();
    assertThat(openedEarly).isFalse();
  }

  /** R18. Some entries have gone by then: the oldest, the newest and others between. */
  @Test
  void theMonitorsOfALostStreamFireInTheOrderOfTheirMaking() {
    List<Puppet> targets = Stream.generate(() -> new Puppet(b)).limit(100).toList();
    targets.forEach(target -> ann.submit(self -> self.monitor(ann.see(target))).join());
    network.settle();
    List<Object> expected = new ArrayList<>();
    for (int i = 0; i < targets.size(); i++) {
      if (i % 3 == 0) {
        b.engine.kill(targets.get(i).pid);
      } else {
        expected.add(targets.get(i).down(NO_CONNECTION));
      }
    }
    assertThat(arrivals(ann)).hasSize(targets.size() - expected.size());
    ann.run(self -> self.monitor(ann.see(bob)));
    expected.add(bob.down(NO_CONNECTION));
    network.settle();
    wire.cut();
    assertThat(arrivals(ann)).isEqualTo(expected);
  }

  @Test
  void anExitCanBeTrappedButAKillCannot() { // S6, S7, S8
    ann.run(self -> self.exit(ann.see(bob), WHY));
    assertThat(arrivals(bob)).containsExactly(ann.exit(WHY));
    CompletableFuture<Reason> end = a.engine.whenDown(ann.see(bob));
    ann.run(self -> self.kill(ann.see(bob)));
    assertThat(network.await(end)).isEqualTo(KILLED);
  }

  @Test
  void anUnlinkSilencesAnExitThatIsUnderWay() { // S12
    ann.run(self -> self.link(ann.see(bob)));
    network.settle();
    b.engine.kill(bob.pid);
    network.rest();
    ann.run(self -> self.unlink(ann.see(bob)));
    assertThat(arrivals(ann)).isEmpty();
  }

  @Test
  void manyMonitorsShareOneWatchButAreCancelledOneByOne() {
    List<Monitor> monitors =
        ann.submit(self -> Stream.generate(() -> self.monitor(ann.see(bob))).limit(50).toList())
            .join();
    IntStream.of(0, 20, 49).forEach(index -> monitors.get(index).cancel());
    network.advance(Duration.ofSeconds(2));
    b.engine.kill(bob.pid);
    assertThat(arrivals(ann)).hasSize(47).containsOnly(bob.down(KILLED));
    assertThat(List.of(wire.near().framesSent(), wire.far().framesSent())).containsOnly(1);
  }

  @Test
  void theEndOfAStreamFiresEverythingOnBothSidesAndRestoresNothing() { // S21
    watch(ann, bob);
    watch(bob, ann);
    network.settle();
    ann.see(bob).send("lost");
    reconnect();
    ann.see(bob).send("later");
    assertThat(arrivals(bob))
        .containsExactly(ann.exit(NO_CONNECTION), ann.down(NO_CONNECTION), "later");
    b.engine.kill(bob.pid);
    assertThat(arrivals(ann)).containsExactly(bob.exit(NO_CONNECTION), bob.down(NO_CONNECTION));
  }

  @Test
  void withoutAStreamAWatchFiresAtOnceSoNoGapGoesUnseen() { // S21, S22
    wire.cut();
    watch(ann, bob);
    ann.see(bob).send("dropped");
    assertThat(arrivals(ann)).containsExactly(bob.exit(NO_CONNECTION), bob.down(NO_CONNECTION));
    reconnect();
    assertThat(arrivals(bob)).isEmpty();
  }

  @Test
  void nodeEventsEncloseAStreamsTraffic() { // S23
    Monitor subscription = a.cluster.subscribe(ann.pid, event -> event);
    watch(ann, bob);
    reconnect();
    bob.see(ann).send("later");
    assertThat(arrivals(ann))
        .containsExactly(
            new NodeEvent.Up(b.self()),
            bob.exit(NO_CONNECTION),
            bob.down(NO_CONNECTION),
            new NodeEvent.Down(b.self(), "cut", false),
            new NodeEvent.Up(b.self()),
            "later");
    assertThat(a.cluster.reachable()).containsExactly(b.self());
    assertThat(subscription.cancel()).isTrue();
    wire.cut();
    assertThat(arrivals(ann)).isEmpty();
    assertThat(a.cluster.reachable()).isEmpty();
  }

  @Test
  void anOldPidNeverMeansAProcessOfTheRestartedNode() { // S24
    TestNode restarted = network.start("b");
    Puppet successor = new Puppet(restarted);
    Pid<Object> sameNumber = a.cluster.pidOf(b.engine.id(), successor.pid.number());
    assertThat(network.await(a.engine.whenDown(ann.see(successor))))
        .as("a newer incarnation is out of reach, not dead")
        .isEqualTo(NO_CONNECTION);
    wire.cut();
    network.connect(a, restarted);

    sameNumber.send("stale");
    a.engine.sendAll(List.of(sameNumber, ann.see(successor)), "fresh");
    a.engine.kill(sameNumber);
    assertThat(arrivals(successor)).containsExactly("fresh");
    assertThat(network.await(a.engine.whenDown(sameNumber)))
        .as("the earlier incarnation still runs, beyond the cut")
        .isEqualTo(NO_CONNECTION);
    assertThat(network.await(restarted.engine.whenDown(successor.see(bob))))
        .isEqualTo(NO_CONNECTION);
  }

  @Test
  void aMassDeathIsSignalledInSlicesThatWaitForNoClock() {
    monitorBobFromAnn(20_000);
    a.scheduler.hold();
    b.engine.kill(bob.pid);
    int atOnce = arrivals(ann).size();
    assertThat(atOnce).isBetween(1, 2_000);
    a.scheduler.release();
    assertThat(arrivals(ann)).hasSize(20_000 - atOnce).containsOnly(bob.down(KILLED));
  }

  @Test
  void theNextStreamWaitsForTheLastSignalOfAMassDeath() {
    monitorBobFromAnn(20_000);
    a.scheduler.hold();
    wire.cut();
    ann.run(_ -> {}); // Live mail wakes her, and she first takes the signals that were made.
    int atOnce = arrivals(ann).size();
    assertThat(atOnce).isBetween(1, 2_000);
    reconnect();
    bob.see(ann).send("later");
    assertThat(arrivals(ann)).hasSize(20_000 - atOnce + 1).endsWith("later");
    a.scheduler.release();
    assertThat(arrivals(ann)).isEmpty();
  }

  @Test
  void aMessageKeepsItsClassOnAnotherNode() {
    Pid<Object> teller = b.engine.spawn((_, _) -> bob.see(ann).send(WorkClass.current().name()));
    for (Object message : List.of("small", "decoded by a worker".repeat(10_000))) {
      WorkClass.RECOVERY.run(() -> a.see(teller).send(message));
      a.see(teller).send(message);
      assertThat(arrivals(ann)).containsExactly("RECOVERY", "LIVE");
    }
  }

  private void monitorBobFromAnn(int times) {
    ann.run(self -> IntStream.range(0, times).forEach(_ -> self.monitor(ann.see(bob))));
    network.settle();
  }

  private static void watch(Puppet watcher, Puppet target) {
    watcher.run(self -> self.link(watcher.see(target)));
    watcher.run(self -> self.monitor(watcher.see(target)));
  }
}
