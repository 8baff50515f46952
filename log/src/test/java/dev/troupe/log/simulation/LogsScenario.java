package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.membership.Membership;
import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.LogRegistrar;
import dev.troupe.cluster.protocol.Protocol;
import dev.troupe.cluster.simulation.Fault;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Scenario;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.simulation.membership.Tenants;
import dev.troupe.cluster.view.Group;
import dev.troupe.log.holder.OpenLog;
import dev.troupe.log.protocol.HolderProtocol;
import dev.troupe.log.protocol.LogProtocol;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.simulation.Lineage.Tenure;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The log's protocol on real membership, with no names and so no leases: any node opens any log at
 * any time, and deposed holders go on committing. Clocks are wrong, and messages and views {@link
 * Lag}. Each name's {@link Lineage} must hold, and each acknowledged commit be on three disks. In
 * the end every log must open and commit.
 */
public final class LogsScenario implements Scenario {
  private static final int NAMES = 96;
  private static final int SHARDS = 8;
  private static final String PREFIX = "kind/";

  private final Simulation simulation;
  private final MembershipScenario membership;
  private final DiskFaults disks;
  private final LateNodes lateNodes;
  private final LogSettings settings;
  private final List<Lineage> lineages = new ArrayList<>();
  private final List<List<Writer>> writers = new ArrayList<>();

  /** Empty unless the logs have records. */
  private final List<Transcript> transcripts = new ArrayList<>();

  private @Nullable RetentionFaults retention;
  private @Nullable GivenUpSeats givenUp;

  private final Readers readers;
  private final int slowness;
  private final BitSet unproven = new BitSet();
  private long lastValue = Lineage.NOTHING;
  private long lastAuthor;
  private boolean healed;

  private long healedAt = Long.MAX_VALUE;

  /** For one simulation. */
  public LogsScenario(Simulation simulation) {
    this.simulation = simulation;
    settings = SavingNode.anySettings(simulation);
    slowness = simulation.pick(List.of(1, 20, 20));
    disks = new DiskFaults(simulation, node -> Lags.of(node).seats().protocol);
    Duration repairAfter = Duration.ofSeconds(simulation.pick(List.of(5, 10, 60)));
    var setup = new MembershipScenario.Setup(SHARDS, repairAfter, Duration.ofMillis(1), true);
    var tenants =
        new Tenants() {
          @Override
          public long leasesSettledView(SimulatedNode node) {
            return Long.MAX_VALUE;
          }

          @Override
          public long settledView(SimulatedNode node) {
            return Lags.of(node).seats().protocol.settledView();
          }

          @Override
          public boolean mayLoseDisk(Machine machine) {
            return disks.mayLose(machine);
          }
        };
    membership = new MembershipScenario(simulation, setup, tenants);
    lateNodes = new LateNodes(simulation, membership::mayLoseDisk);
    for (int name = 0; name < NAMES; name++) {
      lineages.add(new Lineage(simulation, "log " + name));
      writers.add(new ArrayList<>());
    }
    readers = new Readers(simulation, transcripts, PREFIX, SHARDS);
  }

  /**
   * The same with records, which must fit a {@link Transcript}. Half of the commits count as posts,
   * and so need only two disks in a group of three.
   */
  public static LogsScenario withRecords(Simulation simulation) {
    var scenario = new LogsScenario(simulation);
    for (int name = 0; name < NAMES; name++) {
      scenario.transcripts.add(new Transcript(simulation, PREFIX + name));
    }
    scenario.retention = new RetentionFaults(simulation, scenario.transcripts);
    return scenario;
  }

  /** The same without records, and with {@link GivenUpSeats} in place of the machines' faults. */
  public static LogsScenario shrinking(Simulation simulation) {
    var scenario = new LogsScenario(simulation);
    scenario.givenUp = new GivenUpSeats(simulation, scenario.membership);
    return scenario;
  }

  private boolean hasRecords() {
    return !transcripts.isEmpty();
  }

  private final class Writer implements OpenLog.Owner {
    private final SimulatedNode node;
    private final int name;
    private final Lineage lineage;
    private final OpenLog log;
    private long began;
    private @Nullable Tenure tenure;
    private long value;
    private int lossesBefore;
    private int copiesOwed = Group.HOMES;
    private final long offsetOwed;
    private final long author = ++lastAuthor;
    private boolean isBusy = true;
    private boolean isClosed;

    Writer(SimulatedNode node, int name) {
      this.node = node;
      this.name = name;
      lineage = lineages.get(name);
      log = new OpenLog(Lags.of(node).holding().protocol.holder, PREFIX + name, this);
      began = simulation.now();
      offsetOwed = hasRecords() ? transcripts.get(name).last() : 0;
      Lags.of(node).holding().execute(log::open);
    }

    boolean isGone() {
      return isClosed || !node.isRunning();
    }

    void commit() {
      if (!isBusy) {
        isBusy = true;
        began = simulation.now();
        lossesBefore = disks.losses();
        long replaced = value;
        value = ++lastValue;
        lineage.onProposed(Objects.requireNonNull(tenure), replaced, value);
        Bytes state = Bytes.copyOf(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
        Lags.of(node).holding().execute(() -> commit(state));
      }
    }

    private void commit(Bytes state) {
      if (log.head().chain() instanceof Chain chain) {
        boolean saves = simulation.random().nextBoolean();
        copiesOwed = saves ? Group.HOMES : 2;
        long now = Lags.of(node).holding().protocol.retention.stamp();
        Chain next = transcripts.get(name).extend(chain, author, now);
        log.commit(log.head().withState(state).with(next), saves);
      } else {
        log.commit(state);
      }
    }

    @Override
    public Head adopt(Head found) {
      return hasRecords() && found.chain() == null
          ? found.with(transcripts.get(name).begin())
          : found;
    }

    private void confirmRecords() {
      if (log.head().chain() instanceof Chain chain) {
        transcripts.get(name).checkReaches(chain.newest().last(), offsetOwed);
        transcripts.get(name).confirm(chain.epoch(), chain.newest().end());
      }
    }

    @Override
    public boolean holdsName() {
      return healed || simulation.random().nextInt(4) > 0;
    }

    @Override
    public void onOpened(Bytes state) {
      simulation.count("openings");
      value = state.length() == 0 ? Lineage.NOTHING : state.asBuffer().getLong();
      tenure = new Tenure(node.toString(), began, simulation.now(), value);
      simulation.guard(() -> lineage.onOpened(node.toString(), began, value));
      simulation.guard(this::confirmRecords);
      isBusy = false;
      if (healed || simulation.random().nextBoolean()) {
        commit();
      }
    }

    @Override
    public void onCommitted() {
      simulation.count("commits");
      simulation.guard(
          () -> {
            lineage.onAcknowledged(Objects.requireNonNull(tenure), value, began);
            confirmRecords();
            long copies = disks.everStarted().stream().filter(this::hasValue).count();
            check(
                copies + disks.losses() - lossesBefore >= copiesOwed,
                "log %d: %d is acknowledged on %d disks",
                name,
                value,
                copies);
          });
      isBusy = false;
      if (Objects.requireNonNull(tenure).began() >= healedAt) {
        unproven.clear(name);
      }
    }

    @Override
    public void onFailed(String why) {
      simulation.count("logs closed, as " + why);
      isClosed = true;
    }

    private boolean hasValue(Machine machine) {
      Bytes state = LogDisk.of(machine).entry(log.name(), SHARDS).head().state();
      return state.length() > 0 && lineage.descends(state.asBuffer().getLong(), value);
    }
  }

  @Override
  public void boot(SimulatedNode node) {
    disks.onBoot(node);
    long anyError = simulation.pick(List.of(0, 0, 0, 2_000, -2_000, -3_600_000));
    LongSupplier clockError =
        retention == null ? () -> anyError : retention.clockErrorOf(node, anyError);
    LongSupplier wallMillis = () -> simulation.now() / 1_000_000 + clockError.getAsLong();
    Supplier<LogRegistrar> registrar = () -> node.part(Membership.class);
    Lag<HolderProtocol> holding =
        install(
            node,
            HolderProtocol.NAME,
            host -> new HolderProtocol(host, settings, wallMillis, registrar));
    Lag<LogProtocol> seats =
        install(
            node,
            LogProtocol.NAME,
            host ->
                new LogProtocol(
                    host,
                    holding.protocol,
                    LogDisk.of(node.machine()),
                    node.disk(),
                    settings,
                    wallMillis,
                    registrar));
    node.attach(new Lags(seats, holding));
    if (retention != null) {
      retention.onBoot(node);
    }
    membership.boot(node);
    node.part(Membership.class).useLogs();
  }

  private <P extends Protocol<LogMessage>> Lag<P> install(
      SimulatedNode node, String name, Function<Host<LogMessage>, P> make) {
    return node.install(
        name, LogMessage.class, host -> new Lag<>(host, healed ? 1 : slowness, make));
  }

  @Override
  public void startLoad() {
    membership.startLoad();
    disks.start();
    if (retention != null) {
      retention.start();
    }
    if (givenUp != null) {
      givenUp.start();
    }
    lateNodes.start();
    simulation.every(Duration.ofMillis(simulation.pick(List.of(15, 50))), this::act);
    simulation.every(Duration.ofMillis(simulation.pick(List.of(500, 2_000, 20_000))), this::lag);
  }

  /**
   * A few names are fought over. Most lie still for seconds, so that a loss is not written over.
   */
  private void act() {
    if (healed || simulation.nodes().isEmpty()) {
      return;
    }
    if (hasRecords()) {
      readers.act();
    }
    double draw = simulation.random().nextDouble();
    int name = (int) (NAMES * draw * draw);
    List<Writer> all = writers.get(name);
    all.removeIf(Writer::isGone);
    if (all.isEmpty() || simulation.random().nextInt(5) < 2) {
      all.add(new Writer(simulation.pick(simulation.nodes()), name));
    } else {
      (simulation.random().nextBoolean() ? all.getLast() : simulation.pick(all)).commit();
    }
  }

  private void lag() {
    if (!healed && !simulation.nodes().isEmpty()) {
      List<Lag<?>> both = Lags.of(simulation.pick(simulation.nodes())).both();
      Duration duration = Duration.ofMillis(simulation.random().nextInt(100, 15_000));
      boolean ofViews = simulation.random().nextInt(3) == 0;
      boolean ofOne = simulation.random().nextInt(3) == 0;
      for (Lag<?> lag : ofOne ? List.<Lag<?>>of(simulation.pick(both)) : both) {
        lag.execute(ofViews ? () -> lag.holdViews(duration) : () -> lag.holdPeers(duration));
      }
    }
  }

  @Override
  public void onHealed() {
    healed = true;
    healedAt = simulation.now();
    unproven.set(0, NAMES);
    writers.forEach(List::clear);
    simulation.nodes().forEach(node -> Lags.of(node).both().forEach(Lag::heal));
    if (givenUp != null) {
      givenUp.onHealed();
    }
    lateNodes.onHealed();
    disks.onHealed();
    membership.onHealed();
  }

  @Override
  public void checkProgress() {
    membership.checkProgress();
    for (int name : unproven.stream().toArray()) {
      List<Writer> all = writers.get(name);
      all.removeIf(Writer::isGone);
      if (all.isEmpty()) {
        all.add(new Writer(simulation.pick(simulation.nodes()), name));
      }
    }
    check(unproven.isEmpty(), "the logs %s take no commit", unproven);
    for (SimulatedNode node : simulation.nodes()) {
      LogProtocol protocol = Lags.of(node).seats().protocol;
      check(
          protocol.settledView() == node.view().orElseThrow().number(),
          "%s has not settled: %s",
          node,
          protocol.condition());
    }
    if (hasRecords()) {

      readers.checkProgress();
    }
  }

  @Override
  public void onCrash(SimulatedNode node) {

    membership.onCrash(node);
  }

  @Override
  public void checkSafety() {
    membership.checkSafety();
  }

  @Override
  public Duration patience() {
    return membership.patience();
  }

  @Override
  public Set<Fault> faults() {
    return givenUp == null ? membership.faults() : EnumSet.of(Fault.DELAY, Fault.RESET);
  }

  @Override
  public boolean mayLoseDisk(Machine machine) {
    return membership.mayLoseDisk(machine);
  }

  @Override
  public boolean mayReplace(Machine machine) {
    return membership.mayLoseDisk(machine);
  }

  @Override
  public void drain(SimulatedNode node) {
    membership.drain(node);
  }
}
