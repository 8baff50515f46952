package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.InRoom;
import dev.troupe.tidewire.ledger.Entry.Seat;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Impact;
import dev.troupe.tidewire.workload.Workload;
import dev.troupe.tidewire.workload.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Decides whether an event or overload explains a signal. Times are seconds, as in the workload.
 */
public final class Explanations {
  /** Seconds from a node's yield until it gets a share of all rooms back, at the soonest. */
  private static final double BEFORE_ROOMS_RETURN = 80;

  /** A pause or a cut of up to this length must pass without any signal. */
  private static final double HARMLESS_STALL = 1.5;

  /** How long processes may go on moving after a node has come or begun to go. */
  private static final double HAND_OVER = 60;

  /** A join or a leave has 3 s, and the ledger of a node that is killed lacks its last moment. */
  private static final double ANSWERED_WITHIN = 4;

  /** A kill may come a little late, so the node may still publish for this long. */
  private static final double DEAD_WITHIN = 1;

  private static final Seat ANY_SEAT = new Seat(0, 0, false);

  private final World world;
  private final Circumstances circumstances;
  private final Impact impact;
  private final double skew;
  private final List<Fault> disruptions;
  private final List<Event.Crash> crashes;

  /** For one run. */
  public Explanations(World world, Circumstances circumstances) {
    this.world = world;
    this.circumstances = circumstances;
    this.impact = new Impact(world);
    this.skew = circumstances.skewMicros() / 1e6;
    this.disruptions =
        world.workload().events(Fault.class).stream().filter(Explanations::disrupts).toList();
    this.crashes = world.workload().events(Event.Crash.class);
  }

  /** Whether a node had reason to report another as down. */
  public boolean explainsNodeDown(int observer, int subject, double time) {
    return disruptions.stream()
        .filter(fault -> canCause(fault, Cause.NO_CONNECTION))
        .anyMatch(fault -> isFelt(fault, time) && fault.comesBetween(observer, subject));
  }

  /** Whether a mailbox had reason to overflow, whosever it was. */
  public boolean explainsOverflow(double time) {
    return explainsOverflow(ANY_SEAT, time) || hasSlowReceivers(time);
  }

  private boolean explainsOverflow(Seat seat, double time) {
    return isAboveCapacity(time)
        || anEventExplainsBacklog(seat, time, fault -> !takesOnlyCores(fault));
  }

  private boolean hasSlowReceivers(double time) {
    return world.workload().events(Event.SlowReceivers.class).stream()
        .anyMatch(slow -> time >= slow.at() && time < Impact.feltUntil(slow));
  }

  /** Whether three disks of one group may be gone in the end. A zone has at most two of them. */
  boolean explainsALoss() {
    Workload workload = world.workload();
    Map<Integer, Long> goneByZone =
        IntStream.range(0, workload.nodesEver())
            .filter(node -> !workload.survivors().contains(node))
            .boxed()
            .collect(Collectors.groupingBy(node -> node % workload.zones(), Collectors.counting()));
    long mostInAZone = workload.zones() >= 3 ? 2 : Long.MAX_VALUE;
    return goneByZone.values().stream().mapToLong(gone -> Math.min(gone, mostInAZone)).sum() > 2;
  }

  /** Whether a request had reason to take long, whosever it was and whichever nodes it needed. */
  boolean explainsDelay(double time) {
    return explainsBacklog(ANY_SEAT, time) || hasSlowReceivers(time);
  }

  /** Whether a fault that ended a client's node can have come before a request's answer. */
  boolean mayHaveCutShort(Fault fault, double asked) {
    return isFelt(fault, Math.max(asked, fault.at()))
        && (fault.at() - asked < ANSWERED_WITHIN + skew || explainsDelay(asked + ANSWERED_WITHIN));
  }

  /** {@link Cause#NONE} stands for a refusal, or a missing answer, that names no cause. */
  boolean explains(InRoom entry, Seat seat, double time, Cause cause) {
    return switch (cause) {
      case MAILBOX_OVERFLOW -> explainsOverflow(seat, time);
      case DISMISSED -> isCutOff(seat.node(), time);
      case SENT_AWAY -> wasFull(seat.node(), time) || explains(entry, seat, time, Cause.TIMEOUT);
      case PLANNED_CRASH -> isCrashing(time, seat);
      case NO_CONNECTION, NAME_LOST, MOVED -> isDisrupted(entry, seat, time, cause);
      case NONE, NO_PROCESS, TIMEOUT ->
          seat.slow()
              || isCrashing(time, seat)
              || isOverloaded(time)
              || isDisrupted(entry, seat, time, cause);
      case NEW_EPOCH -> isDisrupted(entry, seat, time, cause) && mayHaveLostState(seat, time);
      case EVICTED -> seat.slow() || isOverloaded(time) || mayHaveLostState(seat, time);
      // The user has left and joined again without this client hearing of it. JoinAudit checks
      // that.
      case INVALID_POSITION, REJOINED -> world.workload().membershipChurn() > 0 && !isCalm(time);
      case LIVE, JOINED, FORGOTTEN, DISPLACED, SIGNING_IN, FINISHED, LEFT -> false;
      case UNEXPECTED, UNREADABLE -> false;
    };
  }

  /**
   * Whether there is a reason for work to pile up, as an overflow or a refusal shows that it has.
   */
  boolean explainsBacklog(Seat seat, double time) {
    return isAboveCapacity(time) || anEventExplainsBacklog(seat, time);
  }

  boolean anEventExplainsBacklog(Seat seat, double time) {
    return anEventExplainsBacklog(seat, time, _ -> true);
  }

  private boolean anEventExplainsBacklog(Seat seat, double time, Predicate<Fault> counts) {
    return seat.slow()
        || isLoadAdded(time)
        || isCrashing(time, seat)
        || world.workload().events(Fault.class).stream()
            .filter(counts)
            .anyMatch(fault -> isFelt(fault, time));
  }

  /** Whether a node had reason to send clients away: its cores were full for 3 of the last 5 s. */
  private boolean wasFull(int node, double time) {
    Set<Integer> full = circumstances.fullSeconds().getOrDefault(node, Set.of());
    int now = (int) Math.floor(time);
    return IntStream.rangeClosed(now - 4, now).filter(full::contains).count() >= 3;
  }

  /** Whether the rate is above capacity, or an event adds to it. Slowness itself does not count. */
  boolean isOverloaded(double time) {
    return isAboveCapacity(time) || isLoadAdded(time);
  }

  /** Full cores at the start of a run are no excuse once all nodes have long had some to spare. */
  private boolean isAboveCapacity(double time) {
    int now = (int) Math.floor(time);
    return circumstances.aboveCapacity()
        && !IntStream.rangeClosed(now - (int) Impact.AFTERMATH, now + 1)
            .allMatch(circumstances.easySeconds()::contains);
  }

  private boolean isLoadAdded(double time) {
    return world.workload().events().stream()
        .filter(event -> event instanceof Event.Surge || event instanceof Event.HotRoom)
        .anyMatch(event -> time + skew >= event.at() && time < Impact.feltUntil(event));
  }

  /** Whether no event is felt, and the rate is within capacity. */
  boolean isCalm(double time) {
    return !isAboveCapacity(time)
        && impact.isCalm(Math.round((time - skew) * 1e6), Math.round((time + skew) * 1e6))
        && latestFelt(time).isEmpty();
  }

  /**
   * Whether a cut or a pause went on for over 5 s after the first time, and ended by the second.
   */
  boolean isHeldUpByACut(double from, double to) {
    return disruptions.stream()
        .filter(fault -> isCut(fault) && fault.covers(from))
        .anyMatch(fault -> fault.until() > from + 5 && fault.until() <= to + skew);
  }

  /** The fault that something at {@code time} is put down to if nothing better is known. */
  Optional<Fault> latestFelt(double time) {
    return disruptions.reversed().stream().filter(fault -> isFelt(fault, time)).findFirst();
  }

  /** The last fault that has begun by then, however long ago. */
  Optional<Fault> latestBegun(double time) {
    return disruptions.reversed().stream().filter(fault -> fault.at() <= time).findFirst();
  }

  /**
   * The fault that must have ended a live stretch, whatever others overlap with it: it parted the
   * client from the node on which the room had been since the start.
   */
  Optional<Fault> certainCause(Stretch live, KnownPosts posts) {
    int home = world.home(live.room());
    for (Fault fault : disruptions) {
      if (losesState(fault) && fault.comesBetween(live.seat().node(), home)) {
        boolean endedIt = live.from() / 1e6 + skew < fault.at() && isFelt(fault, live.to() / 1e6);
        return endedIt && !hasOutlasted(live, fault, posts) ? Optional.of(fault) : Optional.empty();
      }
      if (fault.nodes().isEmpty() || fault.nodes().contains(home)) {
        break; // The room may have moved.
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a live stretch is known to have outlasted the kill of its room's node, and to have met
   * a later fault. A durable room may move with no signal. A post from after the kill shows that,
   * and so does {@link Cause#NAME_LOST}, which only a living node sends.
   */
  private boolean hasOutlasted(Stretch live, Fault fault, KnownPosts posts) {
    boolean wasFed =
        live.last() > live.after()
            && posts
                .at(live.epoch(), live.last())
                .filter(post -> post.due() / 1e6 > fault.at() + DEAD_WITHIN + skew)
                .isPresent();
    return fault instanceof Event.Kill
        && world.workload().hasDurablePosts()
        && (wasFed || live.ended() == Cause.NAME_LOST)
        && latestFelt(live.to() / 1e6).filter(later -> later.at() > fault.at()).isPresent();
  }

  /** A node cannot be told anything while it is paused: the last time that counts as awake. */
  double lastAwake(int node, double time) {
    for (Fault fault : disruptions) {
      if (fault instanceof Event.Pause
          && fault.nodes().contains(node)
          && time >= fault.at()
          && time < fault.until() + Impact.AFTERMATH) {
        return fault.at();
      }
    }
    return time;
  }

  /** Whether every post is in some ledger. A killed machine's last moment may not be. */
  public boolean ledgersAreWhole() {
    return circumstances.recorded().size() == world.workload().nodesEver()
        && circumstances.finished().containsAll(world.workload().survivors())
        && (skew == 0 || disruptions.stream().noneMatch(Event.Kill.class::isInstance));
  }

  /** Whether an event that can end an epoch was felt at some moment between the two times. */
  boolean mayHaveEndedAnEpoch(double from, double to) {
    return disruptions.stream()
        .filter(fault -> losesState(fault) && fault.at() <= to + skew)
        .anyMatch(fault -> isFelt(fault, Math.max(from, fault.at())));
  }

  /** How many events have begun that can end an epoch. */
  long epochEndingEventsBy(double time) {
    return disruptions.stream()
        .filter(fault -> losesState(fault) && fault.at() <= time + skew)
        .count();
  }

  private boolean mayHaveLostState(Seat seat, double time) {
    return disruptions.stream()
        .filter(Explanations::losesState)
        .anyMatch(fault -> seat.slow() ? fault.at() <= time + skew : isFelt(fault, time));
  }

  /** A planned move keeps a room's epoch and its posts. */
  private static boolean losesState(Fault fault) {
    return fault instanceof Event.Kill || isCut(fault);
  }

  static boolean isCut(Fault fault) {
    return fault instanceof Event.Partition
        || fault instanceof Event.Pause
        || (fault instanceof Event.Degrade degrade && degrade.harmsLinks());
  }

  private boolean isCutOff(int node, double time) {
    return disruptions.stream()
        .filter(fault -> isCut(fault) && isFelt(fault, time))
        .anyMatch(
            fault ->
                fault instanceof Event.Partition cut
                    ? cut.sides().stream().anyMatch(side -> side.contains(node))
                    : fault.nodes().contains(node));
  }

  /**
   * A slow disk explains only a request that is late or refused, and too few cores a timeout too.
   */
  private static boolean canCause(Fault fault, Cause cause) {
    return !(fault instanceof Event.Degrade degrade)
        || degrade.harmsLinks()
        || cause == Cause.NONE
        || (cause == Cause.TIMEOUT && degrade.cores() > 0);
  }

  private static boolean takesOnlyCores(Fault fault) {
    return fault instanceof Event.Degrade degrade && !degrade.movesClients();
  }

  private boolean isCrashing(double time, Seat seat) {
    double rest = world.workload().restartLimit().within() + Impact.AFTERMATH;
    return crashes.stream()
        .anyMatch(
            crash -> time + skew >= crash.at() && (seat.slow() || time < crash.until() + rest));
  }

  private boolean isDisrupted(InRoom entry, Seat seat, double time, Cause cause) {
    boolean felt = false;
    boolean anyMayHaveMoved = false;
    Set<Integer> faulty = new HashSet<>();
    for (Fault fault : disruptions) {
      if (fault.at() <= time + skew) {
        felt |= canCause(fault, cause) && (seat.slow() || isFelt(fault, time));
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
            || faulty.contains(world.home(entry.user()))
            || hasYielded(world.home(entry.room()), time)
            || faulty.stream().anyMatch(node -> hasYielded(node, time - BEFORE_ROOMS_RETURN)));
  }

  /** Its rooms may then be on any node, also on a faulty one. Later it may get those of any. */
  private boolean hasYielded(int node, double time) {
    return circumstances.yieldedAt().getOrDefault(node, Double.MAX_VALUE) <= time + skew;
  }

  private boolean isFelt(Fault fault, double time) {
    double after = addsNodes(fault) || fault instanceof Event.Drain ? HAND_OVER : Impact.AFTERMATH;
    return time + skew >= fault.at() && time < fault.until() + after;
  }

  private static boolean addsNodes(Fault fault) {
    return fault instanceof Event.Join || fault.restartAfter().isPresent();
  }

  private static boolean disrupts(Fault fault) {
    return switch (fault) {
      case Event.Reset _ -> false;
      case Event.Pause _, Event.Partition _ -> fault.lasts() > HARMLESS_STALL;
      case Event.Kill _, Event.Join _, Event.Drain _, Event.Degrade _ -> true;
    };
  }
}
