package dev.troupe.process.time;

import dev.troupe.process.schedule.OwnThreads;
import java.util.concurrent.locks.LockSupport;

/** Real time, with one thread that sleeps until the next deadline. */
public final class SystemClock extends Clock {
  private static final int STRIPES = 16;

  private final Thread thread;
  private volatile long wakeAt = Long.MAX_VALUE;
  private volatile boolean closed;

  /** Starts a thread called {@code name}. */
  public SystemClock(String name) {
    super(STRIPES);
    thread = Thread.ofPlatform().name(name).daemon().unstarted(OwnThreads.marked(this::run));
    thread.start();
  }

  @Override
  public long now() {
    return System.nanoTime();
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  @Override
  protected void onAlarmSet(long deadline) {
    if (deadline < wakeAt) {
      LockSupport.unpark(thread);
    }
  }

  private void run() {
    while (!closed) {
      ringDue();
      // Until the new plan stands, every alarm that is set must wake this thread again.
      wakeAt = Long.MAX_VALUE;
      long next = nextDeadline();
      wakeAt = next;
      if (next == Long.MAX_VALUE) {
        LockSupport.park(this);
      } else {
        LockSupport.parkNanos(this, next - now());
      }
    }
  }
}
