package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;

/** Decides which packets get through, and how long they take. */
public final class Network {
  /** Something wrong with the network, until it is healed. Damage adds up. */
  public interface Damage {
    /** Undoes it. A second call does nothing. */
    void heal();
  }

  /** What a damage does to one packet: the nanoseconds that it adds, or {@link #LOST}. */
  private interface Effect {
    long on(Machine from, Machine to);

    /** Whether it may do anything to such a packet. */
    default boolean touches(Machine from, Machine to) {
      return true;
    }
  }

  private record Cut(long since, BiPredicate<Machine, Machine> blocks) implements Effect {
    @Override
    public long on(Machine from, Machine to) {
      return blocks.test(from, to) ? LOST : 0;
    }

    @Override
    public boolean touches(Machine from, Machine to) {
      return blocks.test(from, to);
    }
  }

  static final long LOST = -1;

  private final Simulation simulation;
  private final List<Effect> effects = new ArrayList<>();
  private final Map<Set<Machine>, Long> detouredAt = new HashMap<>();

  Network(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Drops all packets between different sides. A machine on no side reaches all. */
  public Damage cut(List<List<Machine>> sides) {
    return block(
        "cut " + sides,
        (from, to) -> {
          int sender = sideOf(from, sides);
          int receiver = sideOf(to, sides);
          return sender >= 0 && receiver >= 0 && sender != receiver;
        });
  }

  /** Drops all packets between these machines and the others, also those that join later. */
  public Damage isolate(Machine... machines) {
    var side = List.of(machines);
    return block("isolation of " + side, (from, to) -> side.contains(from) != side.contains(to));
  }

  /** Drops what {@code senders} send to {@code receivers}, but not the other way. */
  public Damage cutOneWay(List<Machine> senders, List<Machine> receivers) {
    return block(
        "cut from " + senders + " to " + receivers,
        (from, to) -> senders.contains(from) && receivers.contains(to));
  }

  /** Drops a share of all packets. */
  public Damage lose(int percent) {
    return damage(
        "loss of " + percent + "%",
        (_, _) -> simulation.random().nextInt(100) < percent ? LOST : 0);
  }

  /** Holds each packet from or to a machine for up to {@code most}. */
  public Damage delay(Machine machine, Duration most) {
    return damage(
        "delay of up to " + most.toMillis() + " ms at " + machine,
        new Effect() {
          @Override
          public long on(Machine from, Machine to) {
            return touches(from, to) ? simulation.random().nextLong(most.toNanos()) : 0;
          }

          @Override
          public boolean touches(Machine from, Machine to) {
            return from == machine || to == machine;
          }
        });
  }

  /** Resets every connection of a machine. */
  public void reset(Machine machine) {
    simulation.fault("reset", machine);
    if (machine.isRunning()) {
      machine.node().tcp.resetAll();
    }
  }

  /** Whether nothing is wrong with the network. */
  public boolean isHealthy() {
    return effects.isEmpty();
  }

  /** Whether no cut parts two machines in either direction, and no packets are lost or delayed. */
  public boolean isHealthy(Machine one, Machine other) {
    return effects.stream().noneMatch(it -> it.touches(one, other) || it.touches(other, one));
  }

  /**
   * When the oldest cut began that now parts two machines in either direction; if none does, now.
   * If a detour has been seen to join them since, then when that last was.
   */
  public long connectedAt(Machine one, Machine other) {
    long at = linkedAt(one, other);
    if (!simulation.takesDetours || at == simulation.now()) {
      return at;
    }
    if (areBridged(one, other)) {
      detouredAt.put(Set.of(one, other), simulation.now());
    }
    return Math.max(at, detouredAt.getOrDefault(Set.of(one, other), at));
  }

  /** Both ends must name the same bridge, which must run, and be linked to each. */
  private boolean areBridged(Machine one, Machine other) {
    if (!one.isRunning() || !other.isRunning()) {
      return false;
    }
    long now = simulation.now();
    return simulation.nodes().stream()
        .filter(third -> !third.isPaused())
        .filter(third -> leadsThrough(one, third, other) && leadsThrough(other, third, one))
        .map(SimulatedNode::machine)
        .anyMatch(third -> linkedAt(one, third) == now && linkedAt(third, other) == now);
  }

  private static boolean leadsThrough(Machine from, SimulatedNode bridge, Machine to) {
    return from.node().tcp.streamManager.bridgeTo(to.node().id()).equals(Optional.of(bridge.id()));
  }

  private long linkedAt(Machine one, Machine other) {
    long at = simulation.now();
    for (Effect effect : effects) {
      if (effect instanceof Cut(long since, var blocks)
          && (blocks.test(one, other) || blocks.test(other, one))) {
        at = Math.min(at, since);
      }
    }
    return at;
  }

  /** How long a packet sent now takes, in nanoseconds, or {@link #LOST}. */
  long transit(Machine from, Machine to) {
    long nanos = simulation.random().nextLong(50_000, 1_000_000);
    for (Effect effect : effects) {
      long more = effect.on(from, to);
      if (more == LOST) {
        return LOST;
      }
      nanos += more;
    }
    return nanos;
  }

  private Damage block(String what, BiPredicate<Machine, Machine> blocks) {
    return damage(what, new Cut(simulation.now(), blocks));
  }

  private Damage damage(String what, Effect effect) {
    simulation.fault(what, "");
    effects.add(effect);
    return () -> {
      if (effects.remove(effect)) {
        simulation.fault("healed:", what);
      }
    };
  }

  private static int sideOf(Machine machine, List<List<Machine>> sides) {
    for (int i = 0; i < sides.size(); i++) {
      if (sides.get(i).contains(machine)) {
        return i;
      }
    }
    return -1;
  }
}
