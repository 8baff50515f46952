package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.workload.Event;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** What an audit has found. Thread-safe. */
public final class Findings {
  /** What is counted. Posts count only if they were due after the warm-up. */
  public enum Count {
    /** Deliveries that were promised, and neither made nor signalled. */
    LOST,
    /** Deliveries that were signalled instead of made. */
    SIGNALLED,
    /** Deliveries that a member missed with no gap, since its room was not live for the client. */
    UNPROMISED,
    /** Deliveries of which nothing is known, since the record was lost with a machine. */
    UNAUDITED,
    /** Times that a client was told of a gap in a room. */
    GAPS,
    /** Times that a client was told that a room is out of reach. */
    SUSPENSIONS,
    /** Signals that came over 5 s after a fault, and were not about the lost connection itself. */
    SECONDARY_SIGNALS,
    /** Posts that a room took more than once. */
    DUPLICATED,
    /** Posts that overtook an earlier one of the same session. */
    REORDERED,
    ACCEPTED,
    /** Posts of which the first answer was a refusal. */
    REFUSED,
    SLOW_POSTERS_REFUSED,
    BYSTANDERS_REFUSED,
    /** Posts of which the first answer was that they may be lost. */
    UNCONFIRMED,
    /** Posts that were never accepted, although their posters tried again. */
    FAILED,
    BYSTANDERS_FAILED,
    /** Joins and leaves that were acknowledged. */
    CHANGES,
    /** Times that a racer won a name. */
    HOLDS
  }

  /** What is timed for each event. */
  public enum Timing {
    /** From its start to the last signal. */
    LAST_SIGNAL,
    /** From its start until every room that it broke is live again for all surviving sessions. */
    RECOVERY,
    /** From its start until the sessions that it ended are live again on other nodes too. */
    SESSIONS_BACK,
    /** From its end until no client is cut off any more, be it on a faulty node. */
    ALL_LIVE,
    /** From its end until every subscriber has every write that was acknowledged before that. */
    CONVERGED,
    /** From the start of a hot room until the last member's join is acknowledged. */
    JOINED
  }

  /** How many posts fell due in some time, and how many of those were accepted in the end. */
  public record Posts(long made, long accepted) {
    /** From 0 to 1. */
    public double acceptedShare() {
      return (double) accepted / made;
    }

    private Posts plus(Posts other) {
      return new Posts(made + other.made, accepted + other.accepted);
    }
  }

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final Map<Event, Map<Timing, Double>> timings = new HashMap<>();
  private final Map<String, Cases> violations = new TreeMap<>();
  private final Map<Integer, Posts> bystandersPosts = new ConcurrentHashMap<>();
  private final Traces traces = new Traces();

  /** What is known of the losses, gaps and repeats of a durable run. */
  public Traces traces() {
    return traces;
  }

  /** The bystanders' posts that fell due in one second. */
  public Posts bystandersPosts(int second) {
    return bystandersPosts.getOrDefault(second, new Posts(0, 0));
  }

  /** One of the counts. */
  public synchronized long count(Count what) {
    return counts.getOrDefault(what, 0L);
  }

  /** In seconds, if the fault had such an effect. */
  public synchronized Optional<Double> timing(Event fault, Timing what) {
    return Optional.ofNullable(timings.getOrDefault(fault, Map.of()).get(what));
  }

  /** One line for each kind of violation, with how often it happened and one case. */
  public synchronized List<String> violations() {
    List<String> lines = new ArrayList<>();
    violations.forEach(
        (what, cases) ->
            lines.add(
                "%s (%d times; %s)".formatted(what, cases.count(), cases.sample().getFirst())));
    return lines;
  }

  /** One line for each case, or for an even sample of a kind that has very many. */
  public synchronized List<String> cases() {
    List<String> lines = new ArrayList<>();
    violations.forEach((what, cases) -> cases.sample().forEach(it -> lines.add(what + ": " + it)));
    return lines;
  }

  void add(Count what, long amount) {
    if (amount != 0) {
      synchronized (this) {
        counts.merge(what, amount, Long::sum);
      }
    }
  }

  void addBystandersPost(int second, boolean accepted) {
    bystandersPosts.merge(second, new Posts(1, accepted ? 1 : 0), Posts::plus);
  }

  synchronized void atLeast(Event fault, Timing what, double seconds) {
    timings
        .computeIfAbsent(fault, _ -> new EnumMap<>(Timing.class))
        .merge(what, seconds, Math::max);
  }

  synchronized void violation(String what, Object example) {
    violations.computeIfAbsent(what, _ -> new Cases()).add(example);
  }
}
