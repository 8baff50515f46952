package dev.troupe.process.schedule;

import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop whose own thread lends it to the workers. One thread then reads a message, gives
 * its receiver a turn and writes the answer, and wakes no other.
 *
 * <p>Invariant: one thread at a time holds the loop, and none runs a task of the scheduler while it
 * does. So no handler can keep the loop from others, and its own thread serves it whenever the
 * workers do not.
 *
 * <p>A loop that all of a node's traffic passes is lent only while the workers have little to do.
 * Busy ones need no waking, and would hold the loop while they wait for a core. Nor is it lent
 * while its rounds are slow: only its own thread can be given a larger share of the cores.
 */
public final class SharedLoop implements AutoCloseable {
  /** The event loop itself. */
  public interface Rounds {
    /**
     * Does some of what is ready, without waiting. Returns in how many nanoseconds the next round
     * is due. That must be 0 unless it has found its file not ready, and has nothing left to do.
     */
    long runRound();

    /** Whether its own thread needs it back, as in order to end. */
    boolean needsOwnThread();
  }

  /** The watchdog calls the loop's own thread far sooner, but pings do not depend on it. */
  private static final long STAND_BY_NANOS = 100_000_000;

  private static final long POLL_NANOS = 500_000;

  /** A timer is not set again for so little. */
  private static final long SLACK_NANOS = 20_000;

  private static final long SLOW_ROUND_NANOS = 20_000_000;

  /** So many within a second. One is a pause of the JVM. */
  private static final int SLOW_ROUNDS_TO_KEEP = 4;

  private static final long A_SECOND = 1_000_000_000;
  private static final long KEPT_FOR_NANOS = 10 * A_SECOND;

  final int file;

  private final SharedLoops loops;
  private final Load load;
  private final boolean isCentral;
  private final Rounds rounds;
  private final LoopThread ownThread = LoopThread.ofCaller();
  private final WorkPermit<LoopThread> permit = new WorkPermit<>(ownThread);
  private volatile boolean lent;
  private volatile long keptUntil = System.nanoTime();

  // For the holder.
  private final Epoll.Timer timer;
  private long timerRingsAt = System.nanoTime();
  private long slowSince = System.nanoTime() - A_SECOND;
  private int slowRounds;

  /**
   * For the loop's own thread, which must be a platform thread. It holds the loop for now.
   *
   * @param file the number of the epoll file that is ready whenever one of the loop's sockets is
   * @param isCentral whether all of the node's traffic passes it
   * @throws IOException if no file can be opened, or the workers have stopped
   */
  public SharedLoop(Scheduler scheduler, int file, boolean isCentral, Rounds rounds)
      throws IOException {
    this.load = scheduler.load;
    this.isCentral = isCentral;
    this.loops = scheduler.loops;
    this.file = file;
    this.rounds = rounds;
    timer = new Epoll.Timer();
    try {
      loops.watch(this, timer);
    } catch (IOException failure) {
      timer.close();
      throw failure;
    }
  }

  /** Whether loops can be lent here. It takes Linux, and leave for native access. */
  public static boolean isSupported() {
    return SharedLoops.isSupported();
  }

  /** Whether {@code thread} may touch what belongs to the loop. */
  public boolean isHeldBy(Thread thread) {
    return permit.holder() instanceof LoopThread holding && holding.thread() == thread;
  }

  /** Whom to examine if the loop stands still: its holder, or else its own thread. */
  public LoopThread threadInCharge() {
    return permit.holder() instanceof LoopThread holding ? holding : ownThread;
  }

  /**
   * Has a round begin after this call. Any thread. Returns false if the loop is not lent, and then
   * the caller must wake its own thread.
   */
  public boolean requestRound() {
    VarHandle.fullFence(); // The caller's queue may have stored its task without one.
    if (!lent) {
      return false;
    }
    if (rounds.needsOwnThread()) {
      callOwnThread();
    } else if (permit.request() && !isHeldBy(Thread.currentThread())) {
      loops.onDue();
    }
    return true;
  }

  /**
   * For the loop's own thread. Lends the loop for as long as the workers can take it, which may be
   * not at all, and returns holding it.
   */
  public void lend() {
    if (mayBeLent()) {
      loops.add(this);
      try {
        standBy();
      } finally {
        loops.remove(this);
      }
    }
  }

  /** For the loop's own thread, when it ends. */
  @Override
  public void close() {
    timer.close();
  }

  private boolean mayBeLent() {
    return loops.areWelcome() && !rounds.needsOwnThread() && !(isCentral && isBetterKept());
  }

  private boolean isBetterKept() {
    return load.isHigh() || System.nanoTime() - keptUntil < 0;
  }

  private void standBy() {
    lent = true;
    permit.request();
    try {
      permit.release();
      loops.callWorker();
      while (mayBeLent()) {
        boolean neglected = loops.areNeglected();
        if (neglected) {
          permit.request();
          serveIfDue(ownThread);
          loops.callWorker();
        }
        if (!neglected || !awaitsRound()) {
          LockSupport.parkNanos(this, neglected ? POLL_NANOS : STAND_BY_NANOS);
        }
      }
    } finally {
      while (!permit.take(ownThread)) {
        LockSupport.parkNanos(this, POLL_NANOS);
      }
      lent = false;
    }
  }

  void callOwnThread() {
    LockSupport.unpark(ownThread.thread());
  }

  void onReady() {
    permit.request();
  }

  boolean awaitsRound() {
    return permit.isUpForTaking();
  }

  void serveIfDue(LoopThread caller) {
    if (permit.takeIfWanted(caller)) {
      long delay = 0;
      try {
        delay = isCentral ? runTimedRound() : rounds.runRound();
        if (delay > 0) {
          ringWithin(delay);
        }
      } finally {
        if (delay <= 0) {
          permit.request();
        }
        permit.release();
      }
    }
  }

  private long runTimedRound() {
    long began = System.nanoTime();
    long delay = rounds.runRound();
    long now = System.nanoTime();
    if (now - began >= SLOW_ROUND_NANOS) {
      if (began - slowSince > A_SECOND) {
        slowSince = now;
        slowRounds = 0;
      }
      if (++slowRounds >= SLOW_ROUNDS_TO_KEEP) {
        keptUntil = now + KEPT_FOR_NANOS;
        callOwnThread();
      }
    }
    return delay;
  }

  private void ringWithin(long delay) {
    long now = System.nanoTime();
    long left = timerRingsAt - now;
    if (left <= 0 || left > delay + SLACK_NANOS) {
      timerRingsAt = now + delay;
      timer.set(delay);
    }
  }
}
