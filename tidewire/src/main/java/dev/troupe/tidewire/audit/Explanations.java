package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.InRoom;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.World;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Decides whether an event or overload explains a signal. Times are seconds, as in the workload.
 */
public final class Explanations {
  /** A pause or a cut of up to this length must pass without any signal. */
  private static final double HARMLESS_STALL = 1.5;

  /** How long after its end an event may still be felt. */
  static final double AFTERMATH = 10;

  /** How long processes may go on moving after a node has come or begun to go. */
  private static final double HAND_OVER = 60;

  private final World world;
  private final Circumstances circumstances;
  private final double skew;
  private final List<Fault> disruptions;
  private final List<Event.Crash> crashes;

  /** For one run. */
  public Explanations(World world, Circumstances circumstances) {
    this.world = world;
    this.circumstances = circumstances;
    this.skew = circumstances.skewMicros() / 1e6;
    this.disruptions =
        world.workload().events(Fault.class).stream().filter(Explanations::disrupts).toList();
    this.crashes = world.workload().events(Event.Crash.class);
  }

  /** Whether a node had reason to report another as down. */
  public boolean explainsNodeDown(int observer, int subject, double time) {
    return disruptions.stream()
        .anyMatch(fault -> isFelt(fault, time) && fault.comesBetween(observer, subject));
  }

  /** {@link Cause#NONE} stands for a refusal, or a missing answer, that names no cause. */
  boolean explains(InRoom entry, Seat seat, double time, Cause cause) {
    return switch (cause) {
      case MAILBOX_OVERFLOW -> true;
      case PLANNED_CRASH -> isCrashing(time, seat);
      case NO_CONNECTION, NAME_LOST, MOVED -> isDisrupted(entry, seat, time);
      case NONE, NO_PROCESS, TIMEOUT ->
          seat.slow()
              || isCrashing(time, seat)
              || isOverloaded(time)
              || isDisrupted(entry, seat, time);
      case FINISHED, CLOSED, LEFT, UNEXPECTED -> false;
    };
  }

  /** The fault that something at {@code time} is put down to: the last one that had begun. */
  Optional<Fault> blame(double time) {
    return disruptions.reversed().stream().filter(fault -> isFelt(fault, time)).findFirst();
  }

  boolean isOverloaded(double time) {
    return IntStream.rangeClosed((int) time - 5, (int) time + 5)
        .anyMatch(circumstances.overloadedSeconds()::contains);
  }

  /** A node cannot be told anything while it is paused: the last time that counts as awake. */
  double lastAwake(int node, double time) {
    for (Fault fault : disruptions) {
      if (fault instanceof Event.Pause
          && fault.nodes().contains(node)
          && time >= fault.at()
          && time < fault.until() + AFTERMATH) {
        return fault.at();
      }
    }
    return time;
  }

  /** Whether every accepted post is in some ledger. */
  boolean ledgersAreWhole() {
    return circumstances.finished().size() == world.workload().nodesEver()
        && disruptions.stream().noneMatch(Event.Kill.class::isInstance);
  }

  private boolean isCrashing(double time, Seat seat) {
    double rest = world.workload().restartLimit().within() + AFTERMATH;
    return crashes.stream()
        .anyMatch(
            crash -> time + skew >= crash.at() && (seat.slow() || time < crash.until() + rest));
  }

  private boolean isDisrupted(InRoom entry, Seat seat, double time) {
    boolean felt = false;
    boolean anyMayHaveMoved = false;
    Set<Integer> faulty = new HashSet<>();
    for (Fault fault : disruptions) {
      if (fault.at() <= time + skew) {
        felt |= seat.slow() || isFelt(fault, time);
        anyMayHaveMoved |= fault instanceof Event.Partition || addsNodes(fault);
        faulty.addAll(fault.nodes());
      }
    }
    int bearable = Math.min(2, (world.workload().nodes() - 1) / 2);
    return felt
        && (anyMayHaveMoved
            || faulty.size() > bearable
            || faulty.contains(seat.node())
            || faulty.contains(world.home(entry.room()))
            || faulty.contains(world.home(entry.user())));
  }

  private boolean isFelt(Fault fault, double time) {
    double after = addsNodes(fault) || fault instanceof Event.Drain ? HAND_OVER : AFTERMATH;
    return time + skew >= fault.at() && time < fault.until() + after;
  }

  private static boolean addsNodes(Fault fault) {
    return fault instanceof Event.Join || fault.restartAfter().isPresent();
  }

  private static boolean disrupts(Fault fault) {
    return switch (fault) {
      case Event.Reset _ -> false;
      case Event.Pause _, Event.Partition _ -> fault.lasts() > HARMLESS_STALL;
      case Event.Kill _, Event.Join _, Event.Drain _ -> true;
    };
  }
}
