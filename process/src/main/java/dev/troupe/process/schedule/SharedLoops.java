package dev.troupe.process.schedule;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The event loops that are lent to one scheduler's workers.
 *
 * <p>Invariant: a worker that falls asleep waits for the loops' files, unless another does. It
 * serves the loops in its sleep, and wakes only if that sets off tasks. A worker that is awake
 * looks between tasks. If none has looked for a tick, the watchdog wakes another, and after two it
 * calls the loops' own threads.
 */
final class SharedLoops {
  /** Busy workers leave the loops alone for so long, so that a packet carries several messages. */
  static final long BETWEEN_LOOKS_NANOS = 200_000;

  /** After 127 calls the JVM makes classes for a stub, and a full heap would then end it. */
  static final int REHEARSALS = 300;

  private static final long LATE_NANOS = 1_000_000;
  private static final long NEGLECTED_NANOS = 2 * LATE_NANOS;

  private static final class Support {
    static final boolean IS_THERE = Libc.isAtHand() && rehearse();

    private static boolean rehearse() {
      try (var timer = new Epoll.Timer()) {
        timer.set(1);
        var epoll = new Epoll();
        epoll.wakeUp();
        epoll.poll(false, _ -> {});
        epoll.close();
        for (int i = 0; i < REHEARSALS; i++) {
          Pinned.run(LoopThread::ofCaller);
        }
        return true;
      } catch (IOException | LinkageError | RuntimeException failure) {
        LoggerFactory.getLogger(SharedLoops.class)
            .debug("Event loops stay on their own threads", failure);
        return false;
      }
    }
  }

  private final Scheduler scheduler;
  private final IntConsumer onReady = this::onReady;
  private final Runnable serveAll = OwnThreads.markedAsPinned(this::serveAll);

  /** Who is in {@link Epoll#poll}, or about to be. */
  private final AtomicReference<@Nullable Worker> poller = new AtomicReference<>();

  private volatile SharedLoop[] loops = {};
  private volatile @Nullable Epoll epoll;
  private volatile @Nullable Worker lastToWait;
  private volatile long lookedAt = System.nanoTime();

  SharedLoops(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  static boolean isSupported() {
    return Support.IS_THERE;
  }

  /** Beside a crowd of busy handlers, only a platform thread is sure to get a core. */
  boolean areWelcome() {
    return !scheduler.isClosed() && !BusyCarriers.mayConfine() && scheduler.failure() == null;
  }

  /**
   * Watches a loop's files until they are closed. Linux goes through all the loop's sockets for
   * that, so it is done once, before there are many.
   */
  synchronized void watch(SharedLoop loop, Epoll.Timer timer) throws IOException {
    if (scheduler.isClosed()) {
      throw new IOException("the workers have stopped");
    }
    Epoll files = epoll != null ? epoll : new Epoll();
    epoll = files;
    files.add(loop.file, loop.file);
    files.add(timer.file, loop.file);
  }

  synchronized void add(SharedLoop loop) {
    SharedLoop[] more = Arrays.copyOf(loops, loops.length + 1);
    more[loops.length] = loop;
    loops = more;
  }

  synchronized void remove(SharedLoop loop) {
    loops = Arrays.stream(loops).filter(other -> other != loop).toArray(SharedLoop[]::new);
  }

  /** The scheduler has been closed. */
  synchronized void close() {
    if (epoll instanceof Epoll files) {
      files.close();
    }
    callOwnThreads();
  }

  /** A loop wants a round. A seated worker that has caused that will see to it by itself. */
  void onDue() {
    if (poller.get() != null && !scheduler.isCallerSeated()) {
      endWait();
    }
  }

  void callWorker() {
    scheduler.wakeOne();
  }

  /** The sleeper that is the cheapest to wake, since it has kept its carrier. It is only a hint. */
  @Nullable Worker lightestSleeper() {
    return lastToWait;
  }

  /** Ends the wait of {@code worker}, and says whether it was the one that waits here. */
  boolean endWaitOf(Worker worker) {
    boolean polls = poller.get() == worker;
    if (polls) {
      endWait();
    }
    return polls;
  }

  /** How many carriers sleeping workers may be keeping. */
  int keptCarriers() {
    return lastToWait instanceof Worker worker && worker.isAsleep() ? 1 : 0;
  }

  boolean awaitRound() {
    for (SharedLoop loop : loops) {
      if (loop.awaitsRound()) {
        return areWelcome();
      }
    }
    return false;
  }

  /** For a busy worker. Returns whether it should {@link #serve}. */
  boolean look(Worker worker, long now) {
    if (loops.length == 0 || now - lookedAt < BETWEEN_LOOKS_NANOS) {
      return false;
    }
    lookedAt = now;
    var _ = poll(worker);
    return awaitRound();
  }

  /**
   * For a sleeping worker. Waits until it is woken or a loop wants a round, or less. Returns false
   * if the loops do not need it, so that it may park.
   */
  boolean await(Worker worker) {
    if (loops.length == 0 || poller.get() != null || !areWelcome()) {
      return false;
    }
    if (Carriers.isAnyAwaited()) {
      scheduler.wakeWatchdog(); // It may be long until this worker has a carrier again.
      Thread.yield(); // The JVM's pool may be counting on this one.
      worker.noteCarrier();
    }
    return poll(worker);
  }

  /** Gives a round to each loop that wants one. The caller must not count as a task's thread. */
  void serve() {
    try {
      if (BusyCarriers.forbidSplit()) {
        Pinned.run(serveAll);
      }
    } finally {
      BusyCarriers.allowSplit();
    }
  }

  /** For the watchdog, in each tick. */
  void inspect() {
    if (loops.length > 0) {
      if (isUnattendedFor(LATE_NANOS)) {
        callWorker();
      }
      if (areNeglected() || !areWelcome()) {
        callOwnThreads();
      }
    }
  }

  boolean areNeglected() {
    return isUnattendedFor(NEGLECTED_NANOS);
  }

  private boolean isUnattendedFor(long nanos) {
    return (poller.get() == null || awaitRound()) && System.nanoTime() - lookedAt > nanos;
  }

  private boolean poll(Worker worker) {
    if (!(epoll instanceof Epoll files) || !poller.compareAndSet(null, worker)) {
      return false;
    }
    try {
      // Whoever changes one of these two after this, finds the poller and ends its wait.
      boolean mayWait = worker.isAsleep() && !awaitRound();
      if (mayWait) {
        lastToWait = worker;
      }
      files.poll(mayWait, onReady);
      lookedAt = System.nanoTime();
    } finally {
      poller.set(null);
    }
    return true;
  }

  private void onReady(int file) {
    for (SharedLoop loop : loops) {
      if (loop.file == file) {
        loop.onReady();
      }
    }
  }

  private void serveAll() {
    LoopThread caller = LoopThread.ofCaller();
    for (SharedLoop loop : loops) {
      loop.serveIfDue(caller);
    }
  }

  private void endWait() {
    if (epoll instanceof Epoll files) {
      files.wakeUp();
    }
  }

  private void callOwnThreads() {
    for (SharedLoop loop : loops) {
      loop.callOwnThread();
    }
  }
}
