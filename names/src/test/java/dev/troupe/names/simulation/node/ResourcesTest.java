package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.resource.Ownership;
import dev.troupe.names.resource.Release;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.Behavior;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a resource sees of the hold on a name, on whole simulated nodes. */
class ResourcesTest {
  private static final String KIND = "room";
  private static final String ID = "lobby";
  private static final int NODES = 5;
  private static final Duration PATIENCE = ofSeconds(30);

  /** Longer than failovers, reviews and the ledger take to act on anything. */
  private static final Duration LONG_ENOUGH = ofSeconds(20);

  private final List<Probe> probes = new ArrayList<>();
  private KeepAliveOptions options = KeepAliveOptions.DEFAULT;
  private boolean readyAtOnce = true;
  private boolean drained = true;

  @SuppressWarnings("NullAway.Init") // Each test starts it, once it has chosen the options.
  private SimulatedCluster cluster;

  @Test
  void locatingANameMakesItsResourceAndStartsNoProcess() {
    begin();
    NodeId holder = locate(0);
    idle();

    assertThat(IntStream.range(0, NODES).mapToObj(this::locate)).containsOnly(holder);
    assertThat(only().node).isEqualTo(holder);
    assertThat(only().previous).isNull();
    assertThat(only().ownership.isValid()).isTrue();
    assertThat(only().runs).isZero();
    assertThat(cluster.await(room(1).whereIs())).isEmpty();
    assertThat(cluster.await(room(1).moveTo("n1"))).isFalse();
  }

  @Test
  void theNextUseStartsTheProcessWhereTheResourceIs() {
    begin();
    NodeId holder = locate(0);
    idle();

    assertThat(use(3).node()).isEqualTo(holder);
    assertThat(only().runs).isEqualTo(1);
  }

  @Test
  void aResourceOutlivesCrashesOrderlyEndsAndStops() {
    begin();
    start(1);
    room(0).send("crash");
    awaitRuns(2);
    idle();
    room(0).send("end");
    awaitNoProcess();
    use(2);
    assertThat(cluster.await(room(3).stop())).isTrue();
    assertThat(cluster.await(room(3).stop())).isFalse();
    idle();
    assertThat(only().runs).isEqualTo(3);
    start(4);

    assertThat(only().runs).isEqualTo(4);
    assertThat(only().release).isNull();
  }

  @Test
  void aResourceOutlivesPassivation() {
    options = options.withIdleTimeout(ofSeconds(2));
    begin();
    start(1);
    awaitNoProcess();
    idle();

    assertThat(use(2).node().name()).isEqualTo("n1");
    assertThat(only().runs).isEqualTo(2);
  }

  @Test
  void aResourceOutlivesAProcessThatWasGivenUpAndIsHandedOnInADrain() {
    options = options.withRestartLimit(new RestartLimit(0, ofSeconds(1)));
    begin();
    start(1);
    room(0).send("crash");
    awaitNoProcess();
    assertThat(locate(2).name()).isEqualTo("n1");
    assertThat(only().release).isNull();

    cluster.await(cluster.node(1).drain());
    idle();

    assertThat(probes.getFirst().release).isEqualTo(new Release.Moved(last().node));
    assertThat(last().runs).isZero();
  }

  @Test
  void theNameGoesOnceNeitherAProcessNorTheResourceNeedsIt() {
    begin();
    start(1);
    only().setUnused();
    idle();
    assertThat(only().release).isNull();

    cluster.await(room(0).stop());
    assertThat(only().release).isEqualTo(new Release.Unused());
    assertThat(only().ownership.isValid()).isFalse();

    locate(2);
    idle();
    last().setUnused();
    cluster.simulation().runUntil(PATIENCE, () -> last().release != null);
    assertThat(last().release).isEqualTo(new Release.Unused());
    idle();
    assertThat(probes).hasSize(2);
  }

  @Test
  void noProcessRunsBeforeTheResourceIsReady() {
    readyAtOnce = false;
    begin();
    var started = room(0).start();
    cluster.simulation().runFor(ofSeconds(2));
    assertThat(only().runs).isZero();
    assertThat(locate(3)).isEqualTo(only().node);

    only().ownership.onReady();

    assertThat(cluster.await(started).node()).isEqualTo(only().node);
  }

  @Test
  void aStoppedProcessIsNotRevivedWithItsResource() {
    begin();
    start(1);
    cluster.await(room(0).stop());
    cluster.machine(1).crash();
    assertThat(locate(0).name()).isNotEqualTo("n1");
    cluster.machine(1).start();
    idle();

    assertThat(probes).hasSize(2);
    assertThat(last().runs).isZero();
  }

  @Test
  void aProcessThatEndedIsNotRevivedWithItsResource() {
    begin();
    start(1);
    room(0).send("end");
    awaitNoProcess();
    cluster.simulation().runFor(ofSeconds(1));
    cluster.machine(1).crash();
    locate(0);
    cluster.machine(1).start();
    idle();

    assertThat(last().runs).isZero();
  }

  @Test
  void aProcessWhoseNodeDiedIsRevivedUnderTheNewResource() {
    begin();
    start(1);
    cluster.machine(1).crash();

    assertThat(locate(0)).isEqualTo(last().node);
    awaitRuns(1);
  }

  @Test
  void aNameLocatedBeforeTheLedgerCanBeBelievedStillGetsItsProcessBack() {
    begin();
    start(1);
    idle();
    IntStream.range(0, NODES).forEach(index -> cluster.machine(index).kill());
    IntStream.range(0, NODES).forEach(index -> cluster.machine(index).start());
    cluster.simulation().runUntil(PATIENCE, () -> cluster.node(0).simulated().view().isPresent());
    cluster.machine(4).kill();
    locate(0);
    idle();
    assertThat(last().runs).isZero();

    cluster.machine(4).start();

    awaitRuns(1);
    assertThat(probes).hasSize(2);
  }

  @Test
  void aKindThatStartsOnDemandGetsItsResourceBackAfterEachDeathAndSleepsUntilItIsUsed() {
    options = options.withStartOnDemand();
    begin();
    start(1);
    idle();

    for (int deaths = 1; deaths <= 2; deaths++) {
      cluster.machine(indexOf(last().node)).kill();
      idle();
      assertThat(probes).hasSize(1 + deaths);
      assertThat(last().wasWoken).isFalse();
      assertThat(last().runs).isZero();
    }

    assertThat(use(indexOf(last().node)).node()).isEqualTo(last().node);
    assertThat(last().runs).isOne();
  }

  @Test
  void aKindThatStartsOnDemandSleepsThroughARestartOfAll() {
    options = options.withStartOnDemand();
    begin();
    start(1);
    restartAll();

    assertThat(probes).hasSize(1);
    locate(2);
    idle();
    assertThat(last().wasWoken).isFalse();
    assertThat(use(3).node()).isEqualTo(last().node);
  }

  @Test
  void aStartThatWasStoredBeforeAKindBeganToStartOnDemandIsHonouredOnceAndRemoved() {
    begin();
    start(1);
    options = options.withStartOnDemand().withIdleTimeout(ofSeconds(2));

    restartAll();
    assertThat(last().runs).isOne();
    restartAll();

    assertThat(probes).hasSize(2);
  }

  @Test
  void aProcessWaitsForItsResourceToWakeAndASleeperLeavesInADrain() {
    options = options.withStartOnDemand();
    begin();
    NodeId first = locate(0);
    cluster.await(cluster.node(indexOf(first)).drain());
    idle();
    assertThat(probes).hasSize(2);
    last().isLoaded = false;

    var reached = room(indexOf(last().node)).reach();
    cluster.simulation().runFor(ofSeconds(2));
    assertThat(last().wasWoken).isTrue();
    assertThat(last().runs).isZero();
    last().isLoaded = true;
    last().ownership.onReady();

    assertThat(cluster.await(reached).node()).isEqualTo(last().node);
  }

  @Test
  void aMoveWaitsUntilTheResourceMayMove() {
    begin();
    start(1);
    only().mayMove = false;
    var moved = room(0).moveTo("n2");
    cluster.simulation().runFor(ofSeconds(3));
    assertThat(only().release).isNull();

    only().mayMove = true;

    assertThat(cluster.await(moved)).isTrue();
    awaitProbes(2);
    assertThat(probes.getFirst().release).isEqualTo(new Release.Moved(last().node));
    awaitRuns(1);
  }

  @Test
  void aDrainMovesANameWithNoProcessAndWaitsForTheResources() {
    begin();
    int holder = indexOf(locate(0));
    only().mayMove = false;
    drained = false;
    var drain = cluster.node(holder).drain();
    idle();
    assertThat(only().release).isNull();

    only().mayMove = true;
    idle();
    assertThat(probes.getFirst().release).isEqualTo(new Release.Moved(last().node));
    assertThat(last().runs).isZero();
    assertThat(drain).isNotDone();

    drained = true;
    cluster.await(drain);
  }

  /** T36. Until the resource has been told why, only its ownership can say. */
  @Test
  void aNameThatIsHandedOnOrUnusedIsInvalidButNotLost() {
    begin();
    start(1);
    cluster.machine(4).kill();
    idle();

    cluster.await(cluster.node(1).drain());
    awaitRuns(1);
    last().setUnused();
    cluster.await(room(0).stop());

    assertThat(probes)
        .extracting(probe -> probe.release)
        .containsExactly(new Release.Moved(last().node), new Release.Unused());
    assertThat(probes).noneMatch(probe -> probe.wasValidAtRelease || probe.wasLostAtRelease);
  }

  @Test
  void aNameIsLostFromTheMomentThatItsLeaseRunsOut() {
    begin();
    start(1);
    Probe cutOff = only();
    assertThat(cutOff.ownership.isLost()).isFalse();

    cluster.simulation().network().isolate(cluster.machine(1));
    cluster.simulation().runUntil(PATIENCE, () -> !cutOff.ownership.isValid());

    assertThat(cutOff.release).isNull();
    assertThat(cutOff.ownership.isLost()).isTrue();
    idle();
    assertThat(cutOff.release).isEqualTo(new Release.Lost());
    assertThat(cutOff.wasLostAtRelease).isTrue();
  }

  @Test
  void theLikelyNodeIsAskedFirst() {
    begin();
    for (int index = 0; index < NODES; index++) {
      Optional<NodeId> likely = Optional.of(idOf(index));
      var found = cluster.node(0).resources().locate(KIND, "room" + index, idOf(index));
      assertThat(cluster.await(found)).isEqualTo(likely);
    }
    var stale = cluster.node(0).resources().locate(KIND, "room1", idOf(2));
    assertThat(cluster.await(stale)).contains(idOf(1));
  }

  @Test
  void thoseWhoLocateThroughAPartitionAreServedSoonAfterTheHeal() {
    begin();
    var cut = cluster.simulation().network().isolate(cluster.machine(0));
    cluster.simulation().runFor(ofSeconds(2));
    var all =
        IntStream.range(0, 10_000)
            .mapToObj(id -> cluster.node(0).resources().locate(KIND, "room" + id, null))
            .toList();
    idle();
    assertThat(all).noneMatch(CompletableFuture::isDone);

    cut.heal();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(all).allMatch(found -> found.getNow(Optional.empty()).isPresent());
  }

  @Test
  void aNameThatStaysOutOfReachIsNotFound() {
    begin();
    cluster.simulation().network().isolate(cluster.machine(0));

    assertThat(cluster.await(cluster.node(0).resources().locate(KIND, ID, null))).isEmpty();
  }

  private void begin() {
    cluster = SimulatedCluster.start(1, NODES, this::declare);
    idle();
  }

  private void declare(WholeNode node) {
    NodeId self = node.simulated().id();
    var factory =
        new Resource.Factory<Probe>() {
          @Override
          public Probe onHeld(Ownership ownership, @Nullable NodeId previous) {
            probes.add(new Probe(self, ownership, previous));
            if (readyAtOnce) {
              ownership.onReady();
            }
            return last();
          }

          @Override
          public boolean isDrained() {
            return drained;
          }
        };
    node.resources().keepAlive(KIND, factory, Probe::newRun, options);
  }

  private Kept<String> room(int node) {
    return cluster.node(node).kept(KIND, ID);
  }

  private NodeId locate(int node) {
    return cluster.await(cluster.node(node).resources().locate(KIND, ID, null)).orElseThrow();
  }

  private void start(int node) {
    cluster.await(room(node).start(Placement.NEAR_CALLER));
  }

  private Pid<String> use(int node) {
    Pid<String> pid = cluster.await(room(node).reach());
    cluster.simulation().runFor(Duration.ofMillis(100));
    return pid;
  }

  private NodeId idOf(int node) {
    return cluster.node(node).simulated().id();
  }

  private static int indexOf(NodeId node) {
    return Integer.parseInt(node.name().substring(1));
  }

  private void idle() {
    cluster.simulation().runFor(LONG_ENOUGH);
  }

  private void restartAll() {
    idle();
    IntStream.range(0, NODES).forEach(index -> cluster.machine(index).kill());
    IntStream.range(0, NODES).forEach(index -> cluster.machine(index).start());
    idle();
    idle();
  }

  private void awaitRuns(int runs) {
    cluster.simulation().runUntil(PATIENCE, () -> last().runs == runs);
  }

  private void awaitProbes(int count) {
    cluster.simulation().runUntil(PATIENCE, () -> probes.size() == count);
  }

  private void awaitNoProcess() {
    for (int looks = 0; cluster.await(room(0).whereIs()).isPresent(); looks++) {
      assertThat(looks).as("looks at a process that should end").isLessThan(100);
      cluster.simulation().runFor(Duration.ofMillis(100));
    }
  }

  private Probe only() {
    assertThat(probes).hasSize(1);
    return last();
  }

  private Probe last() {
    return probes.getLast();
  }

  /** A resource that notes what happens to it. */
  private static final class Probe implements Resource {
    final NodeId node;
    final Ownership ownership;
    final @Nullable NodeId previous;
    boolean needsName = true;
    boolean mayMove = true;
    boolean isLoaded = true;
    boolean wasWoken;
    int runs;
    @Nullable Release release;
    boolean wasValidAtRelease;
    boolean wasLostAtRelease;

    Probe(NodeId node, Ownership ownership, @Nullable NodeId previous) {
      this.node = node;
      this.ownership = ownership;
      this.previous = previous;
    }

    Behavior<String> newRun() {
      runs++;
      return (self, command) ->
          self.stop(command.equals("end") ? Reason.NORMAL : new Reason.Failed(command));
    }

    void setUnused() {
      needsName = false;
      ownership.onUnused();
    }

    @Override
    public boolean wake() {
      wasWoken = true;
      return isLoaded;
    }

    @Override
    public boolean needsName() {
      return needsName;
    }

    @Override
    public boolean mayMove() {
      return mayMove;
    }

    @Override
    public void onReleased(Release why) {
      assertThat(release).isNull();
      release = why;
      wasValidAtRelease = ownership.isValid();
      wasLostAtRelease = ownership.isLost();
    }
  }
}
