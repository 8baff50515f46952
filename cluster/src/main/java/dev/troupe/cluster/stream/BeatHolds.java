package dev.troupe.cluster.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Lets the flushes of a beat wait for the batches that begin on it. See {@link
 * dev.troupe.cluster.protocol.Host#holdBeat}.
 *
 * <p>Invariant: a flush waits only for holds that had begun when it fell due, so later ones cannot
 * put it off for ever.
 */
final class BeatHolds {
  /** For holds that run out. A loop that reads in rounds wakes as often anyway. */
  private static final long BETWEEN_LOOKS = Timing.MILLISECOND / 2;

  private static final class Hold {
    final long from;
    final long until;
    volatile boolean isReleased;

    Hold(long from, long until) {
      this.from = from;
      this.until = until;
    }

    boolean isOver(long now) {
      return isReleased || now - until >= 0;
    }
  }

  private final Network network;
  private final Queue<Hold> holds = new ConcurrentLinkedQueue<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private volatile long waitingSince;
  private volatile boolean isWaiting;
  private boolean isLookDue;

  BeatHolds(Network network) {
    this.network = network;
  }

  /** Returns what releases it. Any thread. */
  Runnable hold(long from, long until) {
    long now = network.nanoTime();
    holds.removeIf(it -> it.isOver(now));
    var hold = new Hold(from, until);
    holds.add(hold);
    return () -> release(hold);
  }

  private void release(Hold hold) {
    hold.isReleased = true;
    if (isWaiting && !isHeld()) {
      network.executeAtOnce(this::flushIfFree);
    }
  }

  /** Runs it now, unless the beat is held. */
  void whenFree(Runnable flush) {
    if (waiting.isEmpty()) {
      waitingSince = network.nanoTime();
      isWaiting = true; // First, so that a release sees it unless it is seen here.
      if (!isHeld()) {
        isWaiting = false;
        flush.run();
        return;
      }
      lookLater();
    }
    waiting.add(flush);
  }

  private void lookLater() {
    if (!isLookDue) {
      isLookDue = true;
      network.schedule(BETWEEN_LOOKS, this::look);
    }
  }

  private void look() {
    isLookDue = false;
    flushIfFree();
    if (isWaiting) {
      lookLater();
    }
  }

  private void flushIfFree() {
    if (isHeld()) {
      return;
    }
    isWaiting = false;
    List<Runnable> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(Runnable::run);
  }

  private boolean isHeld() {
    long now = network.nanoTime();
    for (Hold hold : holds) {
      if (hold.from - waitingSince <= 0 && !hold.isOver(now)) {
        return true;
      }
    }
    return false;
  }
}
