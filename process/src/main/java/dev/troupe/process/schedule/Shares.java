package dev.troupe.process.schedule;

/**
 * Divides one slot's time among the places where tasks wait.
 *
 * <p>Invariant: every source that has tasks waiting gets its part of the <em>time</em>, however
 * many tasks the others have and however long those are. A share of the tasks would promise
 * nothing. The slot serves one source for a brief stint, and then turns to the one that has had the
 * least for its weight. A source saves up nothing while it has no tasks.
 *
 * <p>It belongs to the slot and not to the worker, since every blocking call replaces the worker.
 */
final class Shares {
  /** Where a slot finds tasks. Among equals, the first goes first. */
  enum Source {
    /** The turns of urgent processes. They are few, so each has the next stint. */
    URGENT(1),

    /** What the slot's own tasks have set off. It gets the most, so that work is finished. */
    OWN(4),

    /** What the network, the timers and all other threads have set off. */
    ARRIVALS(1),

    /** The turns of those who doze after a large fan-out. */
    FAN_OUTS(1),

    /**
     * Signals and recovery. They weigh as much as all the live sources that have tasks, or more.
     */
    DEFERRED(0);

    final int bit = 1 << ordinal();
    private final int weight;

    Source(int weight) {
      this.weight = weight;
    }
  }

  private static final Source[] SOURCES = Source.values();

  /** A stint ends with the first task that ends after so long. */
  private static final long STINT_NANOS = 50_000;

  /** A longer task would have lost its slot, so the rest was a pause of the JVM or the machine. */
  private static final long MOST_CHARGED_NANOS = 12_000_000;

  /** For each source, the time that it has had, divided by its weight. */
  private final long[] used = new long[SOURCES.length];

  /** What the source that is being served had used when its stint began. None has used less. */
  private long level;

  private Source serving = Source.OWN;
  private int weight = serving.weight;
  private long since;

  Shares(long now) {
    since = now;
  }

  Source serving() {
    return serving;
  }

  boolean isStintOver(long now) {
    return now - since >= STINT_NANOS;
  }

  /**
   * Ends the stint, and begins the next.
   *
   * @param waiting the {@linkplain Source#bit bits} of the sources that have tasks
   * @param deferredToLive see {@link DeferredTasks#timesLive}
   */
  void turn(long now, int waiting, int deferredToLive) {
    used[serving.ordinal()] += Math.min(now - since, MOST_CHARGED_NANOS) / weight;
    Source next = null;
    int liveWeight = 0;
    for (Source source : SOURCES) {
      if ((waiting & source.bit) != 0) {
        liveWeight += source.weight;
        next = next == null || used(source) < used(next) ? source : next;
      }
    }
    serving = next != null ? next : Source.OWN;
    weight = serving != Source.DEFERRED ? serving.weight : Math.max(1, liveWeight) * deferredToLive;
    level = used(serving);
    used[serving.ordinal()] = level;
    since = now;
  }

  /** So much of this stint has gone to the sockets, and is held against no source. */
  void leaveOut(long nanos) {
    since += nanos;
  }

  /** The slot has slept, so nobody was waiting, and nobody owes anything. */
  void startOver(long now) {
    for (Source source : SOURCES) {
      level = used(source);
    }
    serving = Source.OWN;
    weight = serving.weight;
    used[serving.ordinal()] = level;
    since = now;
  }

  private long used(Source source) {
    return Math.max(level, used[source.ordinal()]);
  }
}
