package dev.troupe.names.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Hosts;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.directory.LookupResult;
import dev.troupe.names.directory.Resident;
import dev.troupe.names.lock.Memory;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.Keys;
import dev.troupe.names.wire.LockOperations;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesMessage;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.names.wire.NamesQuestion.Parting;
import dev.troupe.process.NodeId;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The pace at which very many names are claimed or revived. Nodes 0 to 2 are the replicas. */
class CrowdsTest implements Scenario {
  private static final int HOST = 3;
  private static final int NEXT_OWNER = 4;
  private static final int SHARDS = 64;
  private static final int CROWD = 80_000;
  private static final int LAMPS = 2000;

  private final Simulation simulation = new Simulation(1);
  private final Stage stage = new Stage(simulation);
  private final Set<String> summoned = new HashSet<>();
  private final Set<String> claimed = new HashSet<>();
  private final List<String> bequeathed = new ArrayList<>();
  private int summonses;
  private int finds;
  private int namesAsked;
  private int won;
  private int late;
  private int lateThoughSent;

  @Override
  public void boot(SimulatedNode node) {
    var hosts =
        new Hosts() {
          @Override
          public <M, P extends Protocol<M>> P install(
              String name, Class<M> messages, Function<Host<M>, P> make) {
            return node.install(name, messages, host -> make.apply(tapped(host)));
          }

          @Override
          public void publish(View view) {
            node.publish(view);
          }
        };
    NamesLoad.install(simulation, node, hosts, new ScriptedLedger());
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stage.onCrash(node);
  }

  @Override
  public void checkSafety() {}

  @Override
  public void checkProgress() {}

  @BeforeEach
  void begin() {
    simulation.start(this, 5);
    Map<String, Member> members = new HashMap<>();
    simulation.nodes().forEach(node -> members.put(node.id().name(), node.member()));
    var group = new Group(List.of("n0", "n1", "n2"), 1);
    var view = new View(1, members, Set.of(), Collections.nCopies(SHARDS, group));
    simulation.nodes().forEach(node -> node.execute(() -> node.publish(view)));
    simulation.runFor(ofSeconds(6));
  }

  @Test
  void theClaimOfAKeptProcessNeverTimesOutInALongQueue() {
    var wonInTenSeconds = new AtomicInteger();
    simulation.after(ofSeconds(10), () -> wonInTenSeconds.set(won));
    Duration taken = claimOverASlowNetwork(id -> Keys.kept("lamp", id));
    simulation.runFor(ofSeconds(10));

    assertThat(late).isZero();
    assertThat(taken).isBetween(NamesTiming.CLAIM, ofSeconds(12));
    assertThat(wonInTenSeconds.get()).isGreaterThan(CROWD * 3 / 4);
  }

  @Test
  void aRegistrationEndsWithinFiveSecondsHoweverLongTheQueue() {
    Duration taken = claimOverASlowNetwork(Keys::registered);

    assertThat(lateThoughSent).isPositive();
    assertThat(taken).isLessThan(ofSeconds(5));
  }

  @Test
  void anHeirIsToldOfAllOrphansAtOnceButRemindedOnlySlowly() {
    int orphans = 10_000;
    stage.declare(simulation.machine(HOST).node(), "lamp", KeepAliveOptions.DEFAULT, _ -> won++);
    on(HOST, host -> startLamps(host, orphans));
    simulation.runUntil(ofSeconds(10), () -> won == orphans);
    simulation.runFor(ofSeconds(2));
    // It offers to host lamps, and never gets round to one.
    var offer = new NamesQuestion.Offer(List.of(new NamesQuestion.Load("lamp", 0)), true);
    on(
        NEXT_OWNER,
        nextOwner -> nextOwner.rpc.peers().forEach(peer -> nextOwner.rpc.tell(peer, offer)));
    summoned.clear();

    simulation.machine(HOST).crash();
    simulation.runUntil(ofSeconds(10), () -> !summoned.isEmpty());
    simulation.runUntil(ofMillis(500), () -> summoned.size() == orphans);
    simulation.runFor(ofSeconds(2));
    summoned.clear();
    summonses = 0;
    simulation.runFor(ofSeconds(20));

    assertThat(summonses / 20).as("a second, from three seats").isLessThan(3 * 2_200);
    simulation.runUntil(ofSeconds(120), () -> summoned.size() == orphans);
  }

  @Test
  void heirsAreToldDuringTheSilenceAndClaimWhenTheLeaseHasRunOut() {
    startLampsWithNextOwners();

    simulation.machine(HOST).crash();

    simulation.runFor(ofMillis(2600));
    assertThat(bequeathed).hasSize(LAMPS);
    assertThat(claimed).isEmpty();
    simulation.runUntil(ofMillis(500), () -> claimed.size() == LAMPS);
    simulation.runUntil(ofSeconds(1), () -> won == 2 * LAMPS);
    assertThat(summonses).isZero();
  }

  @Test
  void nothingIsClaimedFromAHolderThatSpeaksAgain() {
    startLampsWithNextOwners();

    simulation.machine(HOST).node().pause(ofMillis(2100));

    simulation.runFor(ofSeconds(10));
    assertThat(bequeathed).hasSize(LAMPS);
    assertThat(claimed).isEmpty();
    assertThat(won).isEqualTo(LAMPS);
  }

  @Test
  void aReplicaThatWasPausedTakesNobodyForSilent() {
    startLampsWithNextOwners();

    simulation.machine(0).node().pause(ofMillis(2300));

    simulation.runFor(ofSeconds(10));
    assertThat(bequeathed).isEmpty();
  }

  @Test
  void theShareOfAnHeirThatDiesBeforeItClaimsGoesToTheOthers() {
    startLampsWithNextOwners();
    simulation.machine(HOST).crash();
    simulation.runFor(ofMillis(2600));

    simulation.machine(NEXT_OWNER).crash();

    simulation.runUntil(ofSeconds(4), () -> won == 2 * LAMPS);
  }

  @Test
  void lookUpsOfOneMomentShareTheirQuestions() {
    startLampsWithNextOwners();
    var found = new ArrayList<LookupResult>();

    on(
        NEXT_OWNER,
        asker ->
            IntStream.range(0, 2 * LAMPS)
                .forEach(id -> asker.directory.guess("lamp/" + id, false, found::add)));

    simulation.runUntil(ofSeconds(1), () -> found.size() == 2 * LAMPS);
    var host = new LookupResult.Reported(simulation.machine(HOST).node().id());
    assertThat(found).filteredOn(host::equals).hasSize(LAMPS);
    assertThat(found)
        .filteredOn(
            it -> it instanceof LookupResult.Vacant vacant && vacant.certain() && !vacant.orphan())
        .hasSize(LAMPS);
    assertThat(finds).isLessThan(LAMPS / 20);
  }

  /** N1284. */
  @Test
  void lookUpsThatAreAllSlowAskFewMoreReplicas() {
    startLampsWithNextOwners();
    simulation.network().delay(simulation.machine(NEXT_OWNER), ofMillis(200));
    var found = new ArrayList<LookupResult>();
    namesAsked = 0;

    on(
        NEXT_OWNER,
        asker ->
            IntStream.range(0, LAMPS)
                .forEach(id -> asker.directory.guess("lamp/" + id, true, found::add)));

    simulation.runUntil(ofSeconds(3), () -> found.size() == LAMPS);
    assertThat(namesAsked).isLessThan(LAMPS * 3 / 2);
  }

  /** N1284. */
  @Test
  void aCrowdThatKeepsFailingTriesLessOftenThanOneAlone() {
    assertThat(triesOfEachInASecond(1)).isGreaterThan(5);
    assertThat(triesOfEachInASecond(20_000)).isLessThan(2);
  }

  private double triesOfEachInASecond(int crowd) {
    var tries = new AtomicInteger();
    long until = simulation.now() + ofSeconds(6).toNanos();
    on(HOST, host -> IntStream.range(0, crowd).forEach(_ -> failUntil(host, until, 0, tries)));
    simulation.runFor(ofSeconds(3));
    tries.set(0);
    simulation.runFor(ofSeconds(3));
    return tries.get() / 3.0 / crowd;
  }

  private void failUntil(NamesProtocol node, long until, int failures, AtomicInteger tries) {
    if (simulation.now() < until) {
      tries.incrementAndGet();
      node.rpc.retry(failures, () -> failUntil(node, until, failures + 1, tries));
    }
  }

  /** All run on the host. The others offer to, and have leases, since each holds one name. */
  private void startLampsWithNextOwners() {
    for (int node = 0; node <= NEXT_OWNER; node++) {
      stage.declare(simulation.machine(node).node(), "lamp", KeepAliveOptions.DEFAULT, _ -> won++);
      String name = Keys.registered("n" + node);
      on(node, each -> each.directory.admit(new Claimant(each, name), true));
    }
    simulation.runFor(ofSeconds(1));
    won = 0;
    on(HOST, host -> startLamps(host, LAMPS));
    simulation.runUntil(ofSeconds(10), () -> won == LAMPS);
    simulation.runFor(ofSeconds(2));
    claimed.clear();
    summonses = 0;
    finds = 0;
  }

  private Duration claimOverASlowNetwork(UnaryOperator<String> nameOf) {
    simulation.network().delay(simulation.machine(HOST), ofMillis(400));
    long start = simulation.now();
    on(
        HOST,
        host ->
            IntStream.range(0, CROWD)
                .forEach(
                    id -> host.directory.admit(new Claimant(host, nameOf.apply("" + id)), false)));
    simulation.runUntil(ofSeconds(60), () -> won + late == CROWD);
    return Duration.ofNanos(simulation.now() - start);
  }

  private void startLamps(NamesProtocol host, int count) {
    for (int id = 0; id < count; id++) {
      host.locator.use("lamp/" + id, Placement.NEAR_CALLER, _ -> {});
    }
  }

  private void on(int node, Consumer<NamesProtocol> step) {
    NamesProtocol protocol = NamesLoad.protocolOf(simulation.machine(node).node());
    protocol.rpc.soon(() -> step.accept(protocol));
  }

  /** The same host, but it notes each summons and claim that is sent. */
  @SuppressWarnings("unchecked")
  private <M> Host<M> tapped(Host<M> host) {
    InvocationHandler tap =
        (_, method, arguments) -> {
          if (method.getName().equals("send") && arguments[2] instanceof NamesMessage.Batch batch) {
            batch.notes().forEach(this::onSent);
          }
          return method.invoke(host, arguments);
        };
    return (Host<M>)
        Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, tap);
  }

  private void onSent(NamesMessage.Note note) {
    if (note instanceof NamesMessage.Asked(_, NamesQuestion.Summon summons)) {
      onSummoned(List.of(summons.name()));
    } else if (note instanceof NamesMessage.Asked(_, NamesQuestion.Revive revive)) {
      onSummoned(revive.names());
    } else if (note instanceof NamesMessage.Asked(_, NamesQuestion.Bequest bequest)) {
      bequeathed.addAll(bequest.revive().names());
    } else if (note instanceof NamesMessage.Asked(_, NamesQuestion.Find find)) {
      finds++;
      namesAsked += find.names().size();
    } else if (note instanceof NamesMessage.Asked(_, NamesQuestion.Petition petition)) {
      LockOperations.read(petition.operations(), (_, _, _, name) -> claimed.add(name.toString()));
    }
  }

  private void onSummoned(List<String> names) {
    summoned.addAll(names);
    summonses += names.size();
  }

  private final class Claimant extends Resident {
    private final NamesProtocol protocol;

    Claimant(NamesProtocol protocol, String name) {
      super(name);
      this.protocol = protocol;
    }

    @Override
    protected void onHeld(Memory memory, @Nullable NodeId previous) {
      won++;
    }

    @Override
    protected void onRival(LookupResult rival) {}

    @Override
    protected void onNoMajority() {
      late++;
      lateThoughSent += claimed.contains(name()) ? 1 : 0;
      protocol.directory.remove(this, Parting.WITHDRAW);
    }

    @Override
    protected NamesAnswer whereabouts() {
      return NamesAnswer.Plain.NO;
    }

    @Override
    public void onLost() {
      throw new AssertionError(name() + " was lost");
    }
  }
}
