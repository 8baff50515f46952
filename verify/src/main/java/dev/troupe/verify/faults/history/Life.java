package dev.troupe.verify.faults.history;

import java.util.ArrayList;
import java.util.List;

/** One run of one JVM: when it was there, and when it did not run although it was there. */
public final class Life {
  /** A beat that is later than this marks a stall. */
  private static final long PUNCTUAL = Recorder.BEAT + RunClock.SECOND / 20;

  private final String name;
  private final List<Span> stalls = new ArrayList<>();
  private final List<Span> starvation = new ArrayList<>();
  private long began = Long.MAX_VALUE;
  private long ended = Long.MIN_VALUE;
  private long lastBeat = Long.MAX_VALUE;
  private long processesStopped = Long.MAX_VALUE;
  private boolean failed;

  Life(String name) {
    this.name = name;
  }

  void note(long time, Fact fact) {
    began = Math.min(began, time);
    ended = Math.max(ended, time);
    if (fact instanceof Fact.Starved starved) {
      starvation.add(new Span(starved.since(), time));
    } else if (fact instanceof Fact.ProcessesStopped) {
      processesStopped = time;
    } else if (fact instanceof Fact.NodeFailed) {
      failed = true;
    } else if (fact instanceof Fact.Beat) {
      if (time - PUNCTUAL > lastBeat) {
        stalls.add(new Span(lastBeat + Recorder.BEAT, time));
      }
      lastBeat = time;
    }
  }

  /** For a node, its {@code NodeId}. */
  public String name() {
    return name;
  }

  /** What all starts of a node have in common. */
  public String machine() {
    return name.split("#")[0];
  }

  /** Whether it is a node, and not a client or the source of the faults. */
  boolean isNode() {
    return name.contains("#");
  }

  /** The time of its first entry. */
  public long began() {
    return began;
  }

  /**
   * The time of its last entry. A node that has failed ends with its processes, although its JVM
   * may stay to hand over.
   */
  public long ended() {
    return failed ? Math.min(ended, processesStopped) : ended;
  }

  /** When it did not run at all. */
  public List<Span> stalls() {
    return stalls;
  }

  /** For how much of a span it ran, but mostly waited for a core. That moves no deadline. */
  public long starved(Span span) {
    return starvation.stream().mapToLong(span::overlap).sum();
  }

  /** For how much of a span it did not run at all. */
  public long stalled(Span span) {
    return stalls.stream().mapToLong(span::overlap).sum();
  }

  /** When it has been running for {@code allowance} since {@code start}. */
  public long after(long start, long allowance) {
    long deadline = start + allowance;
    for (Span stall : stalls) {
      if (stall.to() > start && stall.from() < deadline) {
        deadline += stall.to() - Math.max(start, stall.from());
      }
    }
    return deadline;
  }

  @Override
  public String toString() {
    return name;
  }
}
