package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.Timer;
import dev.troupe.process.WorkClass;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.tidewire.lease.Lease;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A forwarder's copy of its user's record. It runs inside the forwarder.
 *
 * <p>Invariant: the copy is a committed version. It is <em>good</em> while the lease is held that
 * it was read under, and it has all that this node has {@link Heard}. Otherwise it is read again.
 * One read is open at most, and none while the user has no session here.
 */
final class RecordCopy {
  /** A session that has waited so long for a good copy is interrupted. P2 allows 5 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final Backoff RETRIES =
      Backoff.between(Duration.ofMillis(50), Duration.ofSeconds(4));

  /** What the forwarder does with it. */
  interface Listener {
    /** The copy has changed, or is good when somebody has asked for that. */
    void onCopy(Context<ForwarderMessage> self, Stays copy, long readAt, boolean isGood);

    void onUnknown(Context<ForwarderMessage> self, Reason reason);
  }

  /** Its timers. */
  enum Due implements ForwarderMessage {
    RETRY,
    OVERDUE
  }

  private final Context<ForwarderMessage> self;
  private final Forwarders forwarders;
  private final String user;
  private final Listener listener;

  /** No read may begin before the user's seats know that this node holds it. */
  private final CompletableFuture<Boolean> isNamed;

  private @Nullable Stays copy;

  /** When the last read began that has succeeded. */
  private long readAt;

  /** Somebody waits for a read that begins after this time, unless it is before {@link #readAt}. */
  private long wantedAfter;

  /** Whether somebody waits to hear that the copy is good. */
  private boolean isAwaited;

  /** Since the last read. A lease may outlast the news of a cut, and is then no sign of a heal. */
  private boolean wasCutOff;

  private boolean isInUse;
  private @Nullable CompletableFuture<Forwarders.Copy> read;
  private @Nullable Timer retry;
  private @Nullable Timer deadline;
  private int failures;

  RecordCopy(
      Context<ForwarderMessage> self,
      Forwarders forwarders,
      String user,
      Listener listener,
      CompletableFuture<Boolean> isNamed) {
    this.isNamed = isNamed;
    this.self = self;
    this.forwarders = forwarders;
    this.user = user;
    this.listener = listener;
    wantedAfter = forwarders.nanoTime();
    readAt = wantedAfter - 1;
  }

  boolean wasEverRead() {
    return copy != null;
  }

  /** The listener is to get a good copy with every change that was committed before that time. */
  void want(long since) {
    isInUse = true;
    isAwaited = true;
    wantedAfter = since - wantedAfter > 0 ? since : wantedAfter;
    review();
  }

  /** A session holds posts back until it has a good copy. */
  void onDistrusted() {
    isAwaited = true;
    review();
    if (isAwaited) {
      setDeadline();
    }
  }

  /** The user's record may be changed beyond a cut. */
  void onCutOff() {
    endRead();
    listener.onUnknown(self, Reason.NO_CONNECTION);
    isAwaited = true;
    wasCutOff = true;
    review();
  }

  void onDue(Due due) {
    if (due == Due.RETRY) {
      retry = null;
      WorkClass.RECOVERY.run(this::review); // Reads fail for a crowd at once.
    } else if (deadline != null) {
      deadline = null;
      listener.onUnknown(self, Reason.TIMEOUT);
    }
  }

  /** The last session has ended. */
  void rest() {
    isInUse = false;
    isAwaited = false;
    endRead();
    clearDeadline();
  }

  /** Takes up what has been heard, and reads if that is needed and possible. */
  void review() {
    review(copy);
  }

  private void review(@Nullable Stays latest) {
    Heard heard = Objects.requireNonNull(forwarders.heardOf(user));
    Lease lease = forwarders.leases.of(user);
    boolean isHeld = lease.isHeldAt(forwarders.nanoTime());
    boolean isGood = false;
    if (latest != null) {
      Stays before = copy;
      Stays after = heard.applyTo(latest);
      copy = after;
      boolean isWhole = heard.isAllIn(after, readAt);
      isGood = isWhole && lease.covers(readAt) && !wasCutOff;
      boolean isAnswer = isGood && isHeld && isAwaited;
      if (isAnswer) {
        isAwaited = readAt - wantedAfter < 0;
        clearDeadline();
      } else if (!isWhole && isInUse) {
        isAwaited = true;
        setDeadline();
      }
      if (isAnswer || after != before) {
        listener.onCopy(self, after, readAt, isAnswer);
      }
    }
    if (isInUse && (isAwaited || !isGood) && forwarders.reach().includes(user)) {
      if (!isHeld) {
        forwarders.leaseWaiters().add(user); // The next lease might not cover a read.
      } else if (read == null && retry == null) {
        // A lease runs out for a crowd at once, whose reads and replays would fill the live queue.
        beginRead(copy != null && !lease.covers(readAt) ? WorkClass.RECOVERY : WorkClass.current());
      }
    }
  }

  private void beginRead(WorkClass urgency) {
    CompletableFuture<Forwarders.Copy> begun = forwarders.reads().read(user, urgency, isNamed);
    read = begun;
    self.onComplete(
        begun,
        found -> {
          if (read == begun) {
            onRead(found.stays(), found.readAt());
          }
        },
        _ -> {
          if (read == begun) {
            retryLater();
          }
        });
  }

  private void onRead(Stays found, long began) {
    read = null;
    failures = 0;
    wasCutOff = false;
    readAt = began;
    isAwaited = true;
    boolean isNews = copy == null || found.era() != copy.era() || found.version() > copy.version();
    review(isNews ? found.lean() : copy);
  }

  private void retryLater() {
    read = null;
    retry = self.sendAfter(RETRIES.delay(++failures, ThreadLocalRandom.current()), Due.RETRY);
  }

  private void endRead() {
    if (read instanceof CompletableFuture<?> open) {
      read = null;
      open.cancel(false);
    }
  }

  private void setDeadline() {
    if (deadline == null && copy != null) {
      deadline = self.sendAfter(PATIENCE, Due.OVERDUE);
    }
  }

  private void clearDeadline() {
    if (deadline != null) {
      deadline.cancel();
      deadline = null;
    }
  }
}
