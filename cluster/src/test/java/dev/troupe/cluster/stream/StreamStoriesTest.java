package dev.troupe.cluster.stream;

import static dev.troupe.cluster.protocol.Lane.BULK;
import static dev.troupe.cluster.protocol.Lane.LIVE;
import static dev.troupe.cluster.protocol.Lane.REPAIR;
import static dev.troupe.cluster.protocol.Lane.URGENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.stream.Recorder.End;
import dev.troupe.cluster.stream.StreamEnding.Cause;
import dev.troupe.cluster.stream.ToyWorld.Node;
import dev.troupe.cluster.view.Address;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One fault at a time between two nodes, with either of them as the leader. */
@ParameterizedClass
@ValueSource(strings = {"a", "z"})
class StreamStoriesTest {
  private final ToyWorld world = new ToyWorld(1);
  private final Node near;
  private final Node far;

  StreamStoriesTest(String name) {
    world.settings = settings -> settings.withBudgets(20 << 20, 30 << 20);
    near = world.start(name);
    far = world.start("m");
  }

  @BeforeEach
  void connect() {
    near.keep(far);
    far.keep(near);
    awaitStream(near, far);
  }

  @AfterEach
  void nothingWasLostRepeatedOrReordered() {
    world.nodes.forEach(node -> assertThat(node.recorder.violations()).isEmpty());
  }

  @Test
  void anIdlePairSendsFourPacketsASecondOnOneConnection() {
    world.run(10_000);

    assertThat(near.board.statistics().total().flushes()).isBetween(38L, 43L);
    assertThat(world.connectionsDialed()).isEqualTo(1);
  }

  @Test
  void pingsAndAcknowledgementsRideOnData() {
    long before = near.board.statistics().total().flushes();

    talk(10_000, 100);

    assertThat(near.board.statistics().total().flushes() - before).isEqualTo(100);
  }

  @Test
  void unhurriedFramesRideOnData() {
    End here = near.to(far);
    talk(200, 20);
    long before = near.board.statistics().total().flushes();

    for (int round = 0; round < 100; round++) {
      here.send(LIVE, 100);
      world.run(10);
      here.sendUnhurried(URGENT, 100);
      world.run(10);
    }

    assertThat(near.board.statistics().total().flushes() - before).isEqualTo(100);
    assertThat(far.to(near).received(URGENT)).isGreaterThanOrEqualTo(99);
  }

  @Test
  void anUnhurriedFrameWaitsATenthOfASecondAtMost() {
    End here = near.to(far);
    End there = far.to(near);
    for (int sinceData = 1; sinceData < 150; sinceData++) {
      talk(100, 20);
      world.run(sinceData);
      here.sendUnhurried(URGENT, 100);

      assertThat(world.runUntil(() -> there.received(URGENT) == here.sent(URGENT), 101)).isTrue();
    }
  }

  @Test
  void aBusyStreamGathersFramesButNotForASenderWhoWaitsForEachAnswer() {
    End here = near.to(far);
    End there = far.to(near);
    for (long at = 0; at < 1_000; at++) {
      for (int tenth = 0; tenth < 10; tenth++) {
        near.schedule(tenth * ToyWorld.MILLISECOND / 10, () -> here.send(LIVE, 100));
      }
      world.run(1);
    }
    assertThat(near.board.statistics().total().flushes()).isLessThan(2_000);

    world.latency = ToyWorld.MILLISECOND / 50;
    world.run(200);
    long start = world.millis();
    for (int call = 0; call < 10_000; call++) {
      here.send(LIVE, 100);
      world.runUntil(() -> there.received(LIVE) == here.sent(LIVE), 10);
      there.send(LIVE, 100);
      world.runUntil(() -> here.received(LIVE) == there.sent(LIVE), 10);
    }
    assertThat(world.millis() - start).as("a beat for each would take 10 s").isLessThan(1_000);
  }

  @Test
  void aNodeThatIsShortOfCoresSendsHalfAsManyPackets() {
    long usual = flushesOfABusySecond();
    near.isShortOfCores = true;

    assertThat(flushesOfABusySecond()).isLessThan(usual * 2 / 3);
  }

  private long flushesOfABusySecond() {
    End here = near.to(far);
    long before = 0;
    for (int at = 0; at < 1_200; at++) {
      before = at == 200 ? near.board.statistics().total().flushes() : before;
      for (int tenth = 0; tenth < 10; tenth++) {
        near.schedule(tenth * ToyWorld.MILLISECOND / 10, () -> here.send(LIVE, 100));
      }
      world.run(1);
    }
    return near.board.statistics().total().flushes() - before;
  }

  @Test
  void simultaneousDialsOpenOneStream() {
    Node third = world.start("third");
    near.board.dial(third.address());
    third.board.dial(near.address());
    world.run(5_000);

    assertThat(near.recorder.to("third")).hasSize(1).noneMatch(End::hasEnded);
    assertThat(third.recorder.all()).hasSize(1).noneMatch(End::hasEnded);
  }

  @Test
  void cutsPausesAndResetsOfASecondAndAHalfEndNothing() {
    List<Runnable> faults =
        List.of(
            () -> world.cut(near, far),
            () -> world.cutOneWay(near, far),
            far::pause,
            () -> {
              world.reset(near);
              world.cut(near, far);
            });
    for (int round = 0; round < 100; round++) {
      faults.get(round % faults.size()).run();
      talk(1_500, round % 3 == 0 ? 1_500 : 10);
      world.heal();
      far.resume();
      world.run(1_000 + world.random.nextInt(300));
    }

    assertThat(near.recorder.all()).hasSize(1).noneMatch(End::hasEnded);
    assertThat(far.to(near).received(LIVE)).isEqualTo(near.to(far).sent(LIVE));
    assertThat(near.to(far).received(LIVE)).isEqualTo(far.to(near).sent(LIVE));
  }

  @Test
  void aOneWayCutEndsTheStreamAtBothEndsAndHealingOpensTheNext() {
    world.run(1_000);
    world.cutOneWay(near, far);

    assertThat(world.runUntil(this::eitherHasEnded, 2_700)).isFalse();
    assertThat(world.runUntil(this::bothHaveEnded, 700)).isTrue();
    assertThat(near.to(far).send(LIVE, 100)).isFalse();

    world.run(30_000);
    world.heal();
    awaitStream(near, far);
  }

  @Test
  void aNodeThatWakesFromALongPauseDeliversNothingOfTheOldStream() {
    End old = far.to(near);
    far.pause();
    near.to(far).send(LIVE, 100);
    world.run(10_000);
    assertThat(near.to(far).ending().cause()).isEqualTo(Cause.SILENT);

    far.resume();

    assertThat(old.hasEnded()).isTrue();
    assertThat(old.received(LIVE)).isZero();
    awaitStream(near, far);
  }

  @Test
  void anEndThatCouldNotBeToldIsLearnedBeforeTheNextStreamOpens() {
    End there = far.to(near);
    world.cut(near, far);
    near.to(far).stream().end("enough");
    world.run(100);
    world.reset(near);
    world.heal();

    assertThat(world.runUntil(there::hasEnded, 1_000)).isTrue();
    assertThat(there.ending().cause()).isEqualTo(Cause.BY_PEER);
    awaitStream(near, far);
  }

  @Test
  void aProcessThatDiesOnALivingMachineIsNoticedAtOnce() {
    world.run(500);
    End end = near.to(far);

    far.kill();
    world.run(near.member.name().equals("a") ? 150 : 900); // The leader has dialed.

    assertThat(end.ending().cause()).isEqualTo(Cause.REFUSED);
  }

  @Test
  void aQuickRestartEndsTheOldStreamWithoutWaitingForItsDeadline() {
    End old = near.to(far);
    far.kill();
    Node restarted = world.start("m");

    awaitStream(near, restarted);
    assertThat(old.ending().cause()).isEqualTo(Cause.REPLACED);
  }

  @Test
  void aRestartAfterALossOfPowerIsNotTakenForATwinForLong() {
    far.losePower();
    Node restarted = world.start("m");
    restarted.keep(near);

    awaitStream(near, restarted);
  }

  @Test
  void aTwinGetsInNeitherWhileTheFirstAnswersNorWhileItStalls() {
    Node twin = world.start("m", new Address("elsewhere", 1));
    twin.keep(near);
    world.run(2_000);
    far.pause();
    world.run(1_500);
    far.resume();
    world.run(2_000);

    assertThat(near.recorder.all()).hasSize(1).noneMatch(End::hasEnded);
    assertThat(twin.recorder.all()).isEmpty();
    assertThat(near.board.statistics().turnedAway()).isPositive();
  }

  @Test
  void theIncarnationInTheViewTakesItsNameBackFromATwin() {
    Node twin = world.start("m", new Address("elsewhere", 1));
    twin.keep(near);
    world.cut(near, far);
    assertThat(world.runUntil(() -> near.reaches(twin), 5_000)).isTrue();

    world.heal();

    awaitStream(near, far);
  }

  @Test
  void anUndecodableFrameEndsTheStreamAndNothingAfterItIsDelivered() {
    End here = near.to(far);
    End there = far.to(near);
    here.stream().send(LIVE, Channel.PROCESSES, new byte[1], 0, 1);
    here.send(LIVE, 100);
    world.run(20);

    assertThat(there.ending().cause()).isEqualTo(Cause.UNDECODABLE);
    assertThat(there.received(LIVE)).isZero();
    assertThat(here.ending().detail()).contains("could not be decoded: it is too short");
  }

  @Test
  void aFrameOverTheLimitFailsInItsSenderAlone() {
    byte[] huge = new byte[Stream.MAX_FRAME_BYTES + 1];

    assertThatThrownBy(
            () -> near.to(far).stream().send(LIVE, Channel.PROCESSES, huge, 0, huge.length))
        .hasMessageContaining("too long to send");
    assertThat(near.to(far).stream().isOpen()).isTrue();
  }

  @Test
  void aHugeFrameOnASlowLinkEndsNothingAndDelaysUrgentOnesLittle() {
    world.bytesPerSecond = 1_000_000;
    near.to(far).send(LIVE, 10_000_000);

    for (int count = 1; count <= 9; count++) {
      world.run(700);
      near.to(far).send(URGENT, 20);
      world.run(350);
      assertThat(far.to(near).received(URGENT)).isEqualTo(count);
    }
    assertThat(far.to(near).received(LIVE)).isZero();
    world.run(1_500);
    assertThat(far.to(near).received(LIVE)).isEqualTo(1);
    assertThat(world.connectionsDialed()).isEqualTo(1);
  }

  @Test
  void bulkTrafficDelaysLiveFramesByMilliseconds() {
    near.to(far).send(BULK, 15_000_000);
    world.run(50);

    near.to(far).send(LIVE, 100);

    assertThat(world.runUntil(() -> far.to(near).received(LIVE) == 1, 4)).isTrue();
    assertThat(far.to(near).received(BULK)).isZero();
  }

  @Test
  void repairKeepsPaceWithLiveTrafficThatFillsTheLink() {
    world.bytesPerSecond = 4_000_000;
    for (int i = 0; i < 100; i++) {
      near.to(far).send(LIVE, 100_000);
      near.to(far).send(BULK, 10_000);
    }
    world.run(1_000);

    near.to(far).send(REPAIR, 800_000);

    assertThat(world.runUntil(() -> far.to(near).received(REPAIR) == 1, 900)).isTrue();
    assertThat(far.to(near).received(LIVE)).isLessThan(100);
  }

  @Test
  void aLiveFrameThatCannotArriveWithinFiveSecondsEndsTheStreamAtBothEnds() {
    world.bytesPerSecond = 1_000_000;
    End here = near.to(far);
    End there = far.to(near);
    here.send(LIVE, 10_000_000);
    here.send(LIVE, 100);

    assertThat(world.runUntil(there::hasEnded, 4_900)).isTrue();
    assertThat(here.ending().cause()).isEqualTo(Cause.STUCK);
  }

  @Test
  void aWatchAndItsSignalThatWouldEachQueueForThreeSecondsEndTheStreamWithinFive() {
    world.bytesPerSecond = 1_000_000;
    End here = near.to(far);
    End there = far.to(near);
    long start = world.millis();
    here.send(LIVE, 3_000_000);
    here.send(LIVE, 20);
    world.run(2_900);
    there.send(LIVE, 3_000_000);
    assertThat(world.runUntil(() -> there.received(LIVE) == 2, 1_000)).isTrue();
    there.send(LIVE, 20);

    world.runUntil(() -> here.hasEnded() || here.received(LIVE) == 2, 10_000);

    assertThat(world.millis() - start).isLessThan(5_000);
    assertThat(here.ending().cause()).isEqualTo(Cause.STUCK);
  }

  @Test
  void aCutJustBeforeTheSenderGivesUpOnAFrameDoesNotStartTheWaitAnew() {
    world.bytesPerSecond = 1_000_000;
    End there = far.to(near);
    near.to(far).send(LIVE, 10_000_000);
    near.to(far).send(LIVE, 100);
    world.run(3_800);
    assertThat(there.hasEnded()).isFalse();
    world.cut(near, far);

    assertThat(world.runUntil(there::hasEnded, 1_100)).isTrue();
  }

  @Test
  void sendersAreAskedToHoldBackUntilTheLaneClears() {
    End end = near.to(far);
    var cleared = new AtomicBoolean();
    world.cut(near, far);
    while (!end.stream().isCongested(LIVE)) {
      end.send(LIVE, 100_000);
    }
    end.stream().whenClear(LIVE, () -> cleared.set(true));

    assertThat(end.stream().isCongested(URGENT)).isFalse();
    assertThat(world.runUntil(cleared::get, 1_000)).isFalse();
    world.heal();
    assertThat(world.runUntil(cleared::get, 1_000)).isTrue();
    assertThat(end.hasEnded()).isFalse();
  }

  @Test
  void sendersWhoHoldBackKeepTheirStreamOnASlowLink() {
    world.bytesPerSecond = 400_000;
    End end = near.to(far);

    sendUntilCongestedForTenSeconds(end);

    assertThat(end.hasEnded()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 80, 110})
  void sendersWhoHoldBackKeepTheirStreamToAFarPeer(int leastMillisEachWay) {
    world.latency = leastMillisEachWay * ToyWorld.MILLISECOND;
    Node overseas = world.start("overseas");
    near.keep(far, overseas);
    assertThat(world.runUntil(() -> near.reaches(overseas) && overseas.reaches(near), 5_000))
        .isTrue();
    End end = near.to(overseas);

    sendUntilCongestedForTenSeconds(end);

    assertThat(end.hasEnded()).isFalse();
    assertThat(overseas.to(near).received(LIVE)).as("1 MB a second").isGreaterThan(1_000);
  }

  @Test
  void sendersWhoDoNotHoldBackLoseTheStreamAtItsBudget() {
    End end = near.to(far);
    while (end.send(LIVE, 1 << 20)) {
      assertThat(end.sent(LIVE)).isLessThanOrEqualTo(20);
    }
    world.run(1);

    assertThat(end.ending().cause()).isEqualTo(Cause.OVERFLOW);
  }

  @Test
  void pastTheNodesBudgetTheFullestStreamEndsAndNotTheOneThatSent() {
    Node third = world.start("third");
    near.keep(far, third);
    awaitStream(near, third);
    End fullest = near.to(far);
    fullest.send(BULK, 19 << 20);

    assertThat(near.to(third).send(LIVE, 12 << 20)).isTrue();

    world.run(1_000);
    assertThat(fullest.ending().cause()).isEqualTo(Cause.OVERFLOW);
    assertThat(third.to(near).received(LIVE)).isEqualTo(1);
  }

  @Test
  void halfReceivedFramesShareOneBudgetAndTheLargestGivesWay() {
    Node third = world.start("third");
    near.keep(far, third);
    awaitStream(near, third);
    End largest = near.to(far);
    End other = near.to(third);

    far.to(near).send(LIVE, 19 << 20);
    third.to(near).send(LIVE, 14 << 20);
    world.run(2_000);

    assertThat(largest.hasEnded()).isTrue();
    assertThat(largest.ending().cause()).isEqualTo(Cause.OVERFLOW);
    assertThat(other.hasEnded()).isFalse();
    assertThat(other.received(LIVE)).isEqualTo(1);
  }

  /** Both nodes send a frame every so often. */
  private void talk(long millis, long everyMillis) {
    for (long spent = 0; spent < millis; spent += everyMillis) {
      near.to(far).send(LIVE, 100);
      far.to(near).send(LIVE, 100);
      world.run(everyMillis);
    }
  }

  private void awaitStream(Node one, Node other) {
    assertThat(world.runUntil(() -> one.reaches(other) && other.reaches(one), 1_100)).isTrue();
  }

  private boolean eitherHasEnded() {
    return near.to(far).hasEnded() || far.to(near).hasEnded();
  }

  private boolean bothHaveEnded() {
    return near.to(far).hasEnded() && far.to(near).hasEnded();
  }

  private void sendUntilCongestedForTenSeconds(End end) {
    for (int round = 0; round < 100; round++) {
      while (!end.stream().isCongested(LIVE) && end.stream().isOpen()) {
        end.send(LIVE, 10_000);
      }
      world.run(100);
    }
  }
}
