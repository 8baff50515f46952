package dev.troupe.names.keeping;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Knows whether a kept process that should run is slow to start: it waits for its name, its turn or
 * a worker on this node, or it is an orphan of one of this node's shards. A recovery has no
 * deadline, so whoever counts on all processes running cannot go by the clock.
 */
public final class SlowStarts {
  /** Nearly every start is over far sooner. */
  private static final long LATE_AFTER = Duration.ofMillis(500).toNanos();

  /** The next step of a late start may be on another node, which needs time to call it late. */
  private static final long LINGER = Duration.ofSeconds(3).toNanos();

  private record Start(Activation activation, long since) {}

  private final LongSupplier clock;

  /** Those of the last half second, oldest first. */
  private final ArrayDeque<Start> recent = new ArrayDeque<>();

  private final SequencedSet<Activation> late = new LinkedHashSet<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private long lastSeen;
  private volatile boolean areAny;

  SlowStarts(LongSupplier clock) {
    this.clock = clock;
  }

  /** Any thread may ask. */
  public boolean areAny() {
    return areAny;
  }

  /** Runs a brief task whenever {@link #areAny} turns true. Thread-safe. */
  public void onFirst(Runnable task) {
    listeners.add(task);
  }

  void expect(Activation activation) {
    recent.add(new Start(activation, clock.getAsLong()));
  }

  /** To be called at each tick while a process is late. */
  void onLate() {
    lastSeen = clock.getAsLong();
    if (!areAny) {
      areAny = true;
      listeners.forEach(Runnable::run);
    }
  }

  void tick() {
    long now = clock.getAsLong();
    while (recent.peek() instanceof Start(Activation activation, long since)
        && now - since >= LATE_AFTER) {
      recent.remove();
      if (activation.isStarting()) {
        late.add(activation);
      }
    }
    while (!late.isEmpty() && !late.getFirst().isStarting()) {
      late.removeFirst();
    }
    if (!late.isEmpty()) {
      late.addLast(late.getFirst()); // Those behind it are looked at next, and so do not pile up.
      onLate();
    } else if (areAny && now - lastSeen >= LINGER) {
      areAny = false;
    }
  }
}
