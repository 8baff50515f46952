package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Event.Fault;
import dev.troupe.tidewire.workload.Hosting;
import dev.troupe.tidewire.workload.World;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Asks of each signal in one room what explains it, and times how long each fault took to be
 * signalled and to be mended.
 */
final class SignalAudit {
  private static final double SIGNALLED_WITHIN = 5;

  private final World world;
  private final Hosting hosting;
  private final double skew;
  private final KnownPosts posts;
  private final Explanations explanations;
  private final Findings findings;

  /** For each kill of the room's first node, when the first displaced client was live again. */
  private final Map<Fault, Double> firstBack = new HashMap<>();

  private final Map<Integer, Boolean> takesAllMembers = new HashMap<>();

  SignalAudit(
      World world,
      Hosting hosting,
      long skew,
      KnownPosts posts,
      Explanations explanations,
      Findings findings) {
    this.world = world;
    this.hosting = hosting;
    this.skew = skew / 1e6;
    this.posts = posts;
    this.explanations = explanations;
    this.findings = findings;
  }

  /** Checks one client's stretches. */
  void check(List<Stretch> timeline, List<Fork> forks) {
    timeOutages(timeline);
    checkFrom(0, timeline);
    forks.forEach(fork -> checkFrom(fork.first(), fork.timeline()));
  }

  private void checkFrom(int first, List<Stretch> timeline) {
    for (int i = first; i < timeline.size(); i++) {
      Stretch stretch = timeline.get(i);
      if (stretch.ended().isSignal()) {
        demandExplanation(timeline, i);
        if (stretch.isLive()) {
          timeSignal(stretch, nextLive(timeline, i));
        }
      } else if (stretch.ended() == Cause.DISPLACED) {
        int node = timeline.get(Math.max(0, i - 1)).seat().node();
        nextLive(timeline, i).ifPresent(back -> timeReturn(stretch, node, back));
      } else if (stretch.ended() == Cause.FINISHED && !stretch.isLive()) {
        findings.violation("A room was still not live for a client when the run ended", stretch);
      }
    }
  }

  /** A room whose members all lived on a lost node recovers when the first of them is back. */
  void finish() {
    firstBack.forEach((kill, seconds) -> findings.atLeast(kill, Timing.RECOVERY, seconds));
  }

  private void demandExplanation(List<Stretch> timeline, int index) {
    Stretch stretch = timeline.get(index);
    Cause cause = stretch.ended();
    findings.add(cause.isGap() ? Count.GAPS : Count.SUSPENSIONS, 1);
    if (cause.isGap() && world.workload().hasDurablePosts()) {
      findings.violation("A client was told of a gap, though posts are durable", stretch);
    } else if (!explains(stretch, stretch.to(), cause) && !outageExplains(timeline, index)) {
      findings.violation("No event or overload explains the signal " + cause, stretch);
    } else if (cause == Cause.NEW_EPOCH) {
      demandLostEpoch(timeline, index);
    }
  }

  /**
   * What began an outage explains the later signals in it, until the client is live again, or joins
   * again once the event is over. How long that takes is a matter for the time of recovery.
   */
  private boolean outageExplains(List<Stretch> timeline, int index) {
    Cause cause = timeline.get(index).ended();
    for (int i = index; i >= 0; i--) {
      Stretch stretch = timeline.get(i);
      if (stretch.isLive()) {
        return explains(stretch, stretch.to(), cause);
      }
      if (stretch.began() == Cause.JOINED && !explains(stretch, stretch.from(), cause)) {
        return false;
      }
    }
    return false;
  }

  private boolean explains(Stretch stretch, long time, Cause cause) {
    return explanations.explains(stretch, stretch.seat(), time / 1e6, cause);
  }

  /**
   * Each gap to a new epoch needs an old one of its own, and an event to end that. No event has
   * ended an epoch that took a post, or that the client entered, after the event was over.
   */
  private void demandLostEpoch(List<Stretch> timeline, int index) {
    Stretch gap = timeline.get(index);
    double lastAlive =
        posts.last(gap.epoch()).map(post -> post.due() / 1e6).orElse(Double.NEGATIVE_INFINITY);
    Set<Long> ended = new HashSet<>(Set.of(gap.epoch()));
    for (Stretch earlier : timeline.subList(0, index).reversed()) {
      if (earlier.ended() == Cause.LEFT) {
        break;
      }
      if (earlier.ended() == Cause.NEW_EPOCH && earlier.epoch() != gap.epoch()) {
        ended.add(earlier.epoch());
        lastAlive = gap.seat().slow() ? lastAlive : Math.max(lastAlive, earlier.to() / 1e6);
      }
    }
    boolean isNew =
        index + 1 == timeline.size() || !ended.contains(timeline.get(index + 1).epoch());
    if (!isNew
        || ended.size() > explanations.epochEndingEventsBy(gap.to() / 1e6)
        || !explanations.mayHaveEndedAnEpoch(lastAlive, gap.to() / 1e6)) {
      findings.violation("A gap to a new epoch has no lost epoch behind it", gap);
    }
  }

  /** An outage belongs to the latest fault. A sign-in after that has ended is none by itself. */
  private void timeOutages(List<Stretch> timeline) {
    boolean isCutOff = false;
    double since = Double.POSITIVE_INFINITY;
    for (Stretch stretch : timeline) {
      if (stretch.isLive() || stretch.began() == Cause.JOINED) {
        isCutOff = false;
        since = Double.POSITIVE_INFINITY;
      }
      if (!stretch.isLive() && !stretch.seat().slow()) {
        isCutOff |= stretch.began().isSignal() || stretch.began() == Cause.DISPLACED;
        since = Math.min(since, stretch.from() / 1e6);
        double to = stretch.to() / 1e6;
        Fault fault = explanations.latestBegun(to).orElse(null);
        if (fault != null && (isCutOff || since <= fault.until())) {
          findings.atLeast(fault, Timing.ALL_LIVE, Math.max(0, to - fault.until()));
        }
      }
    }
  }

  private void timeSignal(Stretch live, OptionalDouble back) {
    Cause cause = live.ended();
    double told = live.to() / 1e6;
    int node = live.seat().node();
    if (cause == Cause.MAILBOX_OVERFLOW
        || cause == Cause.PLANNED_CRASH
        || cause == Cause.SENT_AWAY // It tells of no fault. A post that it follows is still timed.
        || live.seat().slow()
        || explanations.lastAwake(node, told) < told) {
      return;
    }
    Optional<Fault> certain = explanations.certainCause(live, posts);
    Fault fault = certain.or(() -> explanations.latestFelt(told)).orElse(null);
    if (fault == null || fault.nodes().contains(node)) {
      return;
    }
    if (isAbrupt(fault, told)) {
      // A client that turned live after the fault had nothing to be told before that.
      double took = told - Math.max(fault.at(), live.from() / 1e6);
      if (took <= SIGNALLED_WITHIN + skew) {
        findings.atLeast(fault, Timing.LAST_SIGNAL, took);
      } else if (certain.isPresent() || cause == Cause.NO_CONNECTION) {
        findings.atLeast(fault, Timing.LAST_SIGNAL, took);
        findings.violation(DeliveryAudit.LATE_SIGNAL, live);
      } else {
        findings.add(Count.SECONDARY_SIGNALS, 1);
      }
    }
    back.ifPresent(time -> findings.atLeast(fault, Timing.RECOVERY, time - fault.at()));
  }

  /** The client was last seen on {@code node}, which may not be the one that was planned for it. */
  private void timeReturn(Stretch displaced, int node, double back) {
    for (int move = hosting.movesBy(displaced.to() / 1e6 + skew) - 1; move >= 0; move--) {
      Fault fault = hosting.moves().get(move).fault();
      if (hosting.displaces(displaced.user(), move) || fault.nodes().contains(node)) {
        findings.atLeast(fault, Timing.SESSIONS_BACK, back - fault.at());
        if (fault instanceof Event.Kill
            && takesAllMembers.computeIfAbsent(
                move, it -> hasLostAllMembers(displaced.room(), it))) {
          firstBack.merge(fault, back - fault.at(), Math::min);
        }
        return;
      }
    }
  }

  private boolean hasLostAllMembers(int room, int move) {
    return !world.isHot(room)
        && hosting.moves().get(move).fault().nodes().contains(world.home(room))
        && IntStream.of(world.members(room)).allMatch(user -> hosting.displaces(user, move));
  }

  private static boolean isAbrupt(Fault fault, double time) {
    return fault instanceof Event.Kill
        || (fault.covers(time)
            && !(fault instanceof Event.Drain || fault instanceof Event.Degrade));
  }

  /** When the client was live again, unless it left or lost its node before that. */
  private static OptionalDouble nextLive(List<Stretch> timeline, int index) {
    for (Stretch later : timeline.subList(index + 1, timeline.size())) {
      if (later.isLive()) {
        return OptionalDouble.of(later.from() / 1e6);
      }
      if (later.ended() == Cause.LEFT || later.ended() == Cause.DISPLACED) {
        break;
      }
    }
    return OptionalDouble.empty();
  }
}
