package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.WorkClass;
import dev.troupe.process.schedule.OwnThreads;
import dev.troupe.process.schedule.Wait;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The bound on all mailboxes of a node together.
 *
 * <p>It keeps a cheap estimate, in which a message counts in every mailbox that holds it. Each
 * mailbox counts in whole kibibytes, rounded down, so the many that hold a message or two never
 * touch the shared counter. Sharing can only make the estimate too high, so while it is within the
 * limit nothing more is done.
 *
 * <p>Past the limit, a {@link MailboxCensus} finds out what the mailboxes really hold. If that is
 * too much as well, the processes that are furthest behind die. If the mail only waits for its
 * receivers to get a turn, its senders are held back instead.
 *
 * <p>A census is taken in slices, so that no thread stands still for it. Whoever adds mail
 * meanwhile counts twelve times as much, so it is complete before the mail has grown by an eighth
 * of the limit.
 *
 * <p>Offers stop short of the limit. Past half of it, a mailbox that counts refuses them. Past the
 * <em>brim</em>, at seven eighths, so does an empty one of a busy process, unless the offer is too
 * light to count. An idle process still takes them, so the last stage of a pipeline drains. But it
 * may only postpone them, so in the last 32nd it refuses them too.
 */
final class MailboxBudget {
  private static final int GRAIN_BITS = 10;
  private static final long REVIEW_NANOS = 1_000_000_000;
  private static final long BETWEEN_RECOUNTS_NANOS = 250_000_000;
  private static final long PAUSE_NANOS = 1_000_000;
  private static final int MOST_PAUSES = 100;

  /** Each takes a thread, and holding back a crowd that sends one message each gains nothing. */
  private static final int MOST_HELD_BACK = 64;

  /** A few milliseconds of work, if the messages are made of small parts. */
  private static final long SLICE_BYTES = 1 << 20;

  /** Also the most that one of Troupe's own threads counts for one mailbox entry. */
  private static final int FIRST_SLICES = 16;

  private static final long OWN_THREADS_PATIENCE_MILLIS = 10;

  private final AtomicLong usedGrains = new AtomicLong();
  private final Semaphore heldBack = new Semaphore(MOST_HELD_BACK);
  final UnreadExits exits = new UnreadExits(this::record);

  /** Held for one slice of a census. */
  private final ReentrantLock counting = new ReentrantLock(true);

  private final long limitGrains;
  private final long mailForASlice;
  private final EngineCore engine;

  /** The newest complete one; null in calm. It and the next six change under this object's lock. */
  private volatile @Nullable MailboxCensus census;

  private volatile @Nullable MailboxCensus unfinished;

  /** Senders are held back while the estimate is above this. Zero if they never are. */
  private volatile long fullAboveGrains;

  /** No census is begun for the sake of offers before this time. */
  private volatile long nextRecountAt = Long.MIN_VALUE;

  private long censusBeganAt;
  private long nextCensusAtBytes;
  private boolean reviewIsDue;

  MailboxBudget(long limitBytes, EngineCore engine) {
    this.limitGrains = limitBytes >> GRAIN_BITS;
    this.mailForASlice = Math.clamp(limitBytes / 64, 1, SLICE_BYTES / 12);
    this.engine = engine;
  }

  /** Whether a mailbox that holds no more than this counts for nothing. */
  static boolean ignores(long bytes) {
    return bytes >> GRAIN_BITS == 0;
  }

  /** The estimate, or less if a census has shown that it is too high. */
  long usedBytes() {
    long estimate = usedGrains.get() << GRAIN_BITS;
    return census instanceof MailboxCensus known ? Math.min(estimate, known.bytes()) : estimate;
  }

  /** Whether the node is past half its budget, and a mailbox of this size is part of the cause. */
  boolean isTightFor(long mailboxBytes) {
    return !ignores(mailboxBytes) && usedBytes() >> GRAIN_BITS > limitGrains / 2;
  }

  /**
   * How much more all mailboxes take up to the brim. If that seems to be less than is wanted, the
   * mail may be shared or gone, so a census is begun for those who ask again.
   */
  long roomBelowBrim(long wanted) {
    return roomBelow(limitGrains - limitGrains / 8, wanted);
  }

  /** Whether a process that waits for mail may be offered some that counts. */
  boolean hasRoomForTheIdle() {
    return roomBelow(limitGrains - limitGrains / 32, 1) > 0;
  }

  private long roomBelow(long grains, long wanted) {
    long room = (grains << GRAIN_BITS) - usedBytes();
    if (room < wanted && unfinished == null && engine.nanoTime() >= nextRecountAt) {
      if (beginRecount() instanceof MailboxCensus begun) {
        advanceLater(begun);
      }
    }
    return Math.max(0, room);
  }

  /** A mailbox that held {@code bytesBefore} has got one more mailbox entry. */
  void add(MailboxEntry entry, long bytesBefore) {
    long bytesAfter = bytesBefore + entry.bytes;
    if (!ignores(bytesAfter)
        && (record(bytesBefore, bytesAfter) > limitGrains
            || census != null
            || unfinished != null
            || isCensusDue())) {
      measure(entry);
    }
  }

  /** Senders that are held back add so little that the estimate may not change for an hour. */
  private boolean isCensusDue() {
    return fullAboveGrains != 0 && usedGrains.get() > limitGrains;
  }

  /** An exit signal has been added to the {@link #exits}. */
  void onExit(MailboxEntry exit) {
    if (usedGrains.get() > limitGrains || census != null || unfinished != null) {
      measure(exit);
    }
  }

  /** Whether a {@link Pass} may hold a mailbox entry of this weight. No census finds it there. */
  boolean allowsPassOf(int bytes) {
    return ignores(bytes)
        || (bytes <= Mailbox.HEAVIEST_DIRECT_TURN && usedGrains.get() <= limitGrains / 4);
  }

  /**
   * A pass has been made. Unless it is light, its mailbox entry counts until it is {@link
   * #remove}d.
   */
  void addPass(MailboxEntry entry) {
    record(0, entry.bytes);
  }

  /** A mailbox has shrunk, or a pass has ended. */
  void remove(long bytesBefore, long bytesAfter) {
    record(bytesBefore, bytesAfter);
  }

  /** Whether the limit is passed by mail whose receivers are not to blame. */
  boolean isFull() {
    long mark = fullAboveGrains;
    return mark != 0 && usedGrains.get() > mark;
  }

  /** Blocks a sender, for a tenth of a second at most, while the workers catch up. */
  void holdBack() {
    if (OwnThreads.mayHoldCaller() && heldBack.tryAcquire()) {
      try {
        for (int pauses = 0; pauses < MOST_PAUSES && isFull(); pauses++) {
          new Wait().await(PAUSE_NANOS);
        }
      } finally {
        heldBack.release();
      }
    }
  }

  /** Returns the new estimate, or zero if it has not changed. */
  private long record(long bytesBefore, long bytesAfter) {
    long change = (bytesAfter >> GRAIN_BITS) - (bytesBefore >> GRAIN_BITS);
    return change == 0 ? 0 : usedGrains.addAndGet(change);
  }

  /** Runs in the sender, so that no flood can outrun it. */
  private void measure(MailboxEntry entry) {
    MailboxCensus begun = unfinished == null ? addOrBeginCensus(entry) : null;
    if (begun != null) {
      advance(begun, FIRST_SLICES);
      advanceLater(begun);
    } else if (unfinished instanceof MailboxCensus running) {
      advance(running, running.addMeanwhile(entry, mailForASlice));
    }
  }

  /** Returns the census if this call has begun one. */
  private synchronized @Nullable MailboxCensus addOrBeginCensus(MailboxEntry entry) {
    if (unfinished != null) {
      return null;
    }
    if (census instanceof MailboxCensus known) {
      known.add(entry);
      if (known.bytes() <= nextCensusAtBytes) {
        return null;
      }
    }
    if (usedGrains.get() > limitGrains) {
      return beginCensus();
    }
    dropCensus();
    return null;
  }

  private synchronized @Nullable MailboxCensus beginRecount() {
    return unfinished == null && engine.nanoTime() >= nextRecountAt ? beginCensus() : null;
  }

  private MailboxCensus beginCensus() {
    var begun = new MailboxCensus(engine, limitGrains << GRAIN_BITS);
    censusBeganAt = engine.nanoTime();
    unfinished = begun;
    return begun;
  }

  private void advance(MailboxCensus running, long slices) {
    long most = OwnThreads.mayHoldCaller() ? slices : Math.min(slices, FIRST_SLICES);
    for (long done = 0; done < most && unfinished == running && takeTurnAtCounting(); done++) {
      try {
        if (unfinished == running) {
          running.advance(SLICE_BYTES).ifPresent(victims -> conclude(running, victims));
        }
      } finally {
        counting.unlock();
      }
    }
  }

  /** The threads that keep the node alive wait only briefly, and else leave it to the others. */
  private boolean takeTurnAtCounting() {
    if (OwnThreads.mayHoldCaller()) {
      counting.lock();
      return true;
    }
    try {
      return counting.tryLock(OWN_THREADS_PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** So that a census is completed even if no more mail comes. */
  private void advanceLater(MailboxCensus running) {
    if (unfinished == running) {
      engine.execute(
          WorkClass.LIVE,
          () -> {
            advance(running, 1);
            advanceLater(running);
          });
    }
  }

  private void conclude(MailboxCensus fresh, List<MailboxCensus.Entry> victims) {
    long limit = limitGrains << GRAIN_BITS;
    for (MailboxCensus.Entry victim : victims) {
      boolean isCatchingUp = victim.process().budgetedBytes() < victim.bytes() / 2;
      if (!isCatchingUp) {
        engine.reports.overBudget(victim.process().describe(), limit);
        victim.process().terminate(Reason.MAILBOX_OVERFLOW);
      }
    }
    synchronized (this) {
      census = fresh;
      unfinished = null;
      // A census walks all processes, so the next must wait for a good deal of new mail.
      nextCensusAtBytes = Math.max(limit, fresh.bytes() + limit / 8);
      long now = engine.nanoTime();
      nextRecountAt = now + Math.max(BETWEEN_RECOUNTS_NANOS, 4 * (now - censusBeganAt));
      double shareToKeep = limit * 0.75 / fresh.bytes();
      fullAboveGrains = fresh.bytes() > limit ? 1 + (long) (usedGrains.get() * shareToKeep) : 0;
      reviewLater();
    }
  }

  private void dropCensus() {
    census = null;
    fullAboveGrains = 0;
  }

  private void reviewLater() {
    if (!reviewIsDue) {
      reviewIsDue = true;
      engine.clock.after(REVIEW_NANOS, () -> engine.execute(this::review));
    }
  }

  /**
   * A census keeps messages alive and slows their senders, so it ends with the need for it. It does
   * not end the moment that the estimate falls, because one large fan-out swings that many times.
   */
  private synchronized void review() {
    reviewIsDue = false;
    if (isFull() && usedGrains.get() > limitGrains) {
      census =
          null; // The next mailbox entry begins another, and its senders are held back meanwhile.
      reviewLater();
    } else if (fullAboveGrains != 0 || usedGrains.get() <= limitGrains / 2) {
      dropCensus();
    } else if (census != null) {
      reviewLater();
    }
  }
}
