package dev.troupe.cluster.simulation;

import dev.troupe.cluster.membership.NodeLocation;
import dev.troupe.cluster.protocol.Marks;
import dev.troupe.cluster.stream.Channel;
import dev.troupe.cluster.stream.Receiver;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What outlives a node's restarts: a name, an address, a zone and a disk. */
public final class Machine {
  private static final int ZONES = 3;

  /** Keeps the ids of a replaced machine's later starts apart from its successor's. */
  private static final int LATE_STARTS = 10_000;

  private final Simulation simulation;
  private final int index;
  private final Map<String, Marks> marks = new LinkedHashMap<>();
  private Address address;
  private Map<Class<?>, SimulatedStore> stores = new LinkedHashMap<>();
  private Map<Class<?>, SimulatedStore> backup = new LinkedHashMap<>();
  private @Nullable SimulatedNode node;
  private @Nullable SimulatedNode alias;
  private long slowDiskUntil;
  private long hungDiskUntil;
  private long busyDiskUntil = Long.MIN_VALUE;
  private int starts;
  private int generation;
  private int boots;
  private int disks;
  private boolean rolledBack;
  private boolean replaced;
  private boolean retired;
  private boolean powered;

  Machine(Simulation simulation, int index) {
    this.simulation = simulation;
    this.index = index;
    address = new Address(name(), 7400);
  }

  /** Machines are numbered from 0 in the order of their making. */
  public int index() {
    return index;
  }

  /** The name of its node. */
  public String name() {
    return "n" + index;
  }

  /** Where its node listens. */
  public Address address() {
    return address;
  }

  /** One of three zones. */
  public String zone() {
    return "z" + index % ZONES;
  }

  /** How often a node has started here, the one that is booting included. */
  public int starts() {
    return starts;
  }

  /** Whether a node runs here, or is paused. */
  public boolean isRunning() {
    return node != null;
  }

  /** Whether it has gone for good. */
  public boolean isRetired() {
    return retired;
  }

  /** Whether another machine has taken its name. */
  public boolean isReplaced() {
    return replaced;
  }

  /** Whether it has replaced another machine. */
  public boolean isReplacement() {
    return generation > 0;
  }

  /** Whether it, or its disk, is not the first that its node has had. */
  public boolean hasNewHardware() {
    return isReplacement() || disks > 0;
  }

  /** Whether its disk has ever been put back to a backup. */
  public boolean wasRolledBack() {
    return rolledBack;
  }

  /** The node that runs here. */
  public SimulatedNode node() {
    if (node == null) {
      throw new IllegalStateException(this + " is not running");
    }
    return node;
  }

  /** The store of this class on the disk, made if there is none. Ask again at each boot. */
  public <S extends SimulatedStore> S store(Class<S> type, Supplier<S> empty) {
    return type.cast(stores.computeIfAbsent(type, _ -> empty.get()));
  }

  /** Boots a new incarnation. A machine that has been replaced stays down. */
  public void start() {
    if (replaced) {
      return;
    }
    if (node != null || retired) {
      throw new IllegalStateException(this + " is running or has retired");
    }
    boot(0);
  }

  /**
   * Kills the node of a machine that has been replaced, and starts it again as a supervisor would.
   */
  public void restartAlthoughReplaced() {
    kill();
    boot(LATE_STARTS);
  }

  private void boot(int offset) {
    starts++;
    powered = true;
    // Short enough to read, unique on its machine, and in no order that a protocol could lean on.
    var id = new NodeId(name(), ((starts + offset) * 7_919L + index * 104_729L) % 46_656);
    var started = new SimulatedNode(simulation, this, new Member(id, address, zone()));
    node = started;
    simulation.fault("start", started);
    simulation.scenario().boot(started);
    started.goOnline();
  }

  /**
   * Kills the node, and starts one under another id on the same disk. That one only dials out, runs
   * only what {@code boot} installs, and is none of the simulation's nodes.
   */
  public void restartUnderAlias(NodeId id, Consumer<SimulatedNode> boot) {
    kill();
    var started =
        new SimulatedNode(simulation, this, new Member(id, new Address(id.name(), 1), zone()));
    alias = started;
    simulation.fault("start", started);
    for (Channel channel : Channel.values()) {
      if (channel != Channel.PROTOCOLS && channel != Channel.DETOURS) {
        started.streams().serve(channel, _ -> Receiver.discarding());
      }
    }
    boot.accept(started);
    started.goOnline();
  }

  /** Whether what {@link #restartUnderAlias} started is still running. */
  public boolean runsAlias() {
    return alias != null;
  }

  /** Stops the node without a word to its peers, and drops what was not synced. */
  public void crash() {
    boots++;
    marks.clear();
    stop("crash", false);
  }

  /**
   * Like {@link #crash}, but its peers see their connections close, and the machine keeps its
   * {@link Marks}.
   */
  public void kill() {
    stop("kill", true);
  }

  /** Stops the node, if there is one, for good. */
  public void retire() {
    retired = true;
    if (isRunning()) {
      stop("retire", true);
    }
    if (alias != null) {
      simulation.fault("retire", alias);
      alias.stop(true);
      alias = null;
    }
  }

  /** Remembers the disk as a crash would leave it now. */
  public void backUpDisk() {
    backup = copyOf(stores);
    backup.values().forEach(store -> store.crash(simulation.random()));
  }

  /** Gives a stopped machine the disk of its last {@link #backUpDisk}. */
  public void restoreOldDisk() {
    replaceDisk("old disk", copyOf(backup));
    rolledBack = true;
  }

  /** Like {@link #restoreOldDisk}, but what it had until now becomes the backup. */
  public void swapDiskWithBackup() {
    var older = backup;
    backUpDisk();
    replaceDisk("old disk", older);
    rolledBack = true;
  }

  /** Gives a stopped machine an empty disk. */
  public void emptyDisk() {
    replaceDisk("empty disk", new LinkedHashMap<>());
    disks++;
  }

  /** Gives a stopped machine a copy of another's disk, as a crash would leave it now. */
  public void restoreSnapshotOf(Machine other) {
    replaceDisk("snapshot", copyOf(other.stores));
    stores.values().forEach(store -> store.crash(simulation.random()));
  }

  /** Gives a stopped machine a new address, as a container gets at each start. */
  public void changeAddress() {
    if (isRunning()) {
      throw new IllegalStateException("stop " + this + " before changing its address");
    }
    address = new Address(name(), address.port() + 1);
    simulation.fault("new address", address);
  }

  /** Makes offloaded work take up to a second, for a while. */
  public void slowDisk(Duration duration) {
    simulation.fault("slow disk", this + " for " + duration.toMillis() + " ms");
    slowDiskUntil = simulation.now() + duration.toNanos();
  }

  /** Makes offloaded work neither end nor fail, for a while. */
  public void hangDisk(Duration duration) {
    simulation.fault("hung disk", this + " for " + duration.toMillis() + " ms");
    hungDiskUntil = simulation.now() + duration.toNanos();
  }

  /** Gives the disk work that takes so long, after what it has. Offloaded work waits for it. */
  public void occupyDisk(Duration duration) {
    busyDiskUntil = Math.max(busyDiskUntil, simulation.now()) + duration.toNanos();
  }

  Marks marks(String name) {
    return marks.computeIfAbsent(name, _ -> Marks.inHeap());
  }

  Machine makeSuccessor() {
    replaced = true;
    retired = true;
    var successor = new Machine(simulation, index);
    successor.address = address;
    successor.starts = starts;
    successor.generation = generation + 1;
    return successor;
  }

  /** Only starts of one name are ever compared, so counters will do for fingerprints. */
  NodeLocation location() {
    long machine = (long) generation << 32;
    return new NodeLocation(machine + boots, address.port(), disks, machine + disks);
  }

  /** Whether its kernel answers, as it does after a kill. */
  boolean hasPower() {
    return powered;
  }

  /** Whether {@link #slowDisk} is in effect. */
  public boolean hasSlowDisk() {
    return simulation.now() < slowDiskUntil;
  }

  /** Whether {@link #hangDisk} is in effect. */
  public boolean hasHungDisk() {
    return simulation.now() < hungDiskUntil;
  }

  long diskDelay() {
    if (hasHungDisk()) {
      return hungDiskUntil - simulation.now();
    }
    if (simulation.now() < busyDiskUntil) {
      return busyDiskUntil - simulation.now();
    }
    return hasSlowDisk()
        ? simulation.between(Duration.ofMillis(10), Duration.ofMillis(500))
        : simulation.between(Duration.ofNanos(50_000), Duration.ofMillis(3));
  }

  private void stop(String how, boolean closingConnections) {
    SimulatedNode stopped = node();
    simulation.fault(how, stopped);
    node = null;
    powered = closingConnections;
    stopped.stop(closingConnections);
    stores.values().forEach(store -> store.crash(simulation.random()));
    simulation.scenario().onCrash(stopped);
  }

  private void replaceDisk(String what, Map<Class<?>, SimulatedStore> replacement) {
    if (isRunning()) {
      throw new IllegalStateException("stop " + this + " before changing its disk");
    }
    simulation.fault(what, this);
    stores = replacement;
  }

  private static Map<Class<?>, SimulatedStore> copyOf(Map<Class<?>, SimulatedStore> stores) {
    var copies = new LinkedHashMap<Class<?>, SimulatedStore>();
    stores.forEach((type, store) -> copies.put(type, store.copy()));
    return copies;
  }

  @Override
  public String toString() {
    return name();
  }
}
