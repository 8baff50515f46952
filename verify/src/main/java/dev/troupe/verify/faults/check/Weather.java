package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * When the replicas were connected, tick by tick. A tick is <i>fair</i> if nothing is damaged and
 * all running nodes are ready and say that they reach each other, with at most two machines dead.
 * It is <i>whole</i> if none is dead.
 */
final class Weather {
  static final long NEVER = Long.MAX_VALUE;
  private static final long TICK = SECOND / 10;
  private static final long CONVERGENCE = 3 * SECOND;
  private static final int MAY_BE_DEAD = 2;
  private static final int FOUL = Integer.MAX_VALUE;

  private final History history;
  private final Circumstances circumstances;
  private final Map<Life, TreeMap<Long, Fact.Health>> health = new HashMap<>();

  /** For each tick, how many machines are dead, or {@link #FOUL}. */
  private final int[] dead;

  private final boolean[] stalled;

  /** For each tick, when the cluster has next been whole for long enough to converge. */
  private final long[] settled;

  Weather(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
    for (Entry<Fact.Health> entry : history.all(Fact.Health.class)) {
      health.computeIfAbsent(entry.life(), _ -> new TreeMap<>()).put(entry.time(), entry.fact());
    }
    int ticks = tickOf(history.nodes().stream().mapToLong(Life::ended).max().orElse(0)) + 1;
    dead = new int[ticks];
    stalled = new boolean[ticks];
    settled = new long[ticks];
    Arrays.setAll(dead, tick -> deadAt(tick * TICK));
    circumstances.damage().forEach(this::spoil);
    history.nodes().forEach(this::noteUnsteadiness);
    Arrays.setAll(settled, tick -> converged(tick, 0, dead.length));
  }

  /** By when every replica has what was on three disks at this time; from then on, for good. */
  long settled(long time) {
    int tick = tickOf(time + circumstances.clockError()) + 1;
    return tick < settled.length ? settled[tick] : NEVER;
  }

  /** Whether the survivors have had time to converge since a write, and still were in touch. */
  boolean survivorsConverged(Span write, Span read) {
    long lost = history.during(new Span(write.from(), read.to()), Fact.DiskLost.class).count();
    int mayBeDead = MAY_BE_DEAD - (int) lost;
    int end = Math.min(tickOf(read.to()) + 1, dead.length - 1);
    int start = end + 1;
    while (start > tickOf(write.to() + circumstances.clockError()) + 1
        && dead[start - 1] <= mayBeDead) {
      start--;
    }
    return converged(start, mayBeDead, end) <= read.from();
  }

  /** Whether the cluster was whole all through a span. */
  boolean isWhole(Span span) {
    return span.to() / TICK < dead.length
        && Arrays.stream(dead, tickOf(span.from()), tickOf(span.to()) + 1).allMatch(it -> it == 0);
  }

  /**
   * Whether every running node has restarted since the cluster was last whole. None of them can
   * know that its disk is current, so reads may have to wait for the dead.
   */
  boolean allRestartedSinceWhole(long time) {
    int tick = tickOf(time);
    while (tick > 0 && dead[tick] != 0) {
      tick--;
    }
    long lastWhole = tick * TICK;
    return living(time).stream().allMatch(life -> life.began() > lastWhole);
  }

  /** The unbroken stretches of fair weather with the same number of machines dead. */
  List<Span> fairSpans() {
    var spans = new ArrayList<Span>();
    for (int start = 0, end = 1; end <= dead.length; end++) {
      if (end == dead.length || dead[end] != dead[start]) {
        if (dead[start] != FOUL) {
          spans.add(new Span(start * TICK, (end - 1) * TICK));
        }
        start = end;
      }
    }
    return spans;
  }

  /** For how much of a span some node was not running although it was there. */
  long stalled(Span span) {
    long total = 0;
    for (int tick = tickOf(span.from()); tick <= tickOf(span.to()) && tick < dead.length; tick++) {
      total += stalled[tick] ? TICK : 0;
    }
    return total;
  }

  /** The nodes that were there at a time. */
  List<Life> living(long time) {
    return history.nodes().stream()
        .filter(life -> Circumstances.presence(life).contains(time))
        .toList();
  }

  private long converged(int start, int mayBeDead, int end) {
    long connected = 0;
    for (int tick = start; tick < end; tick++) {
      connected = dead[tick] > mayBeDead ? 0 : connected + (stalled[tick] ? 0 : TICK);
      if (connected >= CONVERGENCE) {
        return (tick + 1) * TICK + circumstances.clockError();
      }
    }
    return NEVER;
  }

  private int deadAt(long time) {
    List<Life> living = living(time);
    Set<String> running = living.stream().map(Life::machine).collect(Collectors.toSet());
    long missing =
        circumstances.machines().stream()
            .filter(machine -> !running.contains(machine) && isMember(machine, time))
            .count();
    boolean connected = living.stream().allMatch(life -> reaches(life, running, time));
    return connected && missing <= MAY_BE_DEAD && running.size() >= 3 ? (int) missing : FOUL;
  }

  private boolean isMember(String machine, long time) {
    List<Life> lives = history.nodes().stream().filter(it -> it.machine().equals(machine)).toList();
    boolean retired =
        history.all(Fact.Retired.class).stream()
            .anyMatch(entry -> entry.fact().machine().equals(machine) && entry.time() <= time);
    return !retired && lives.stream().anyMatch(life -> life.began() <= time);
  }

  private boolean reaches(Life life, Set<String> running, long time) {
    var latest = health.getOrDefault(life, new TreeMap<>()).floorEntry(time);
    if (latest == null || !latest.getValue().ready()) {
      return false;
    }
    Set<String> reachable = Circumstances.names(latest.getValue().reachable());
    return running.stream().allMatch(it -> it.equals(life.machine()) || reachable.contains(it));
  }

  private void noteUnsteadiness(Life life) {
    spoil(new Span(life.ended(), life.ended() + TICK));
    for (Span stall : life.stalls()) {
      Arrays.fill(stalled, tickOf(stall.from()), tickOf(stall.to()) + 1, true);
      if (stall.length() > Circumstances.HARMLESS_STALL) {
        spoil(stall);
      }
    }
  }

  private void spoil(Span span) {
    int end = Math.min(dead.length, tickOf(span.to()) + 1);
    Arrays.fill(dead, Math.min(end, tickOf(span.from())), end, FOUL);
  }

  private static int tickOf(long time) {
    return (int) (Math.max(0, time) / TICK);
  }
}
