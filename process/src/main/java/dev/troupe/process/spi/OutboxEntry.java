package dev.troupe.process.spi;

import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Something that waits in a {@link SenderOutbox}. It is first unresolved, then knows its receiver,
 * and in the end either leaves or is dropped. The outbox's lock guards it, and is held in its
 * hooks.
 */
public abstract class OutboxEntry {
  /** What an entry weighs beside its message. */
  private static final int OVERHEAD_BYTES = 200;

  /** A shorter wait makes no more of a burst than any thread does that has waited for a core. */
  private static final long NOTICEABLE_WAIT = Duration.ofMillis(10).toNanos();

  /** The size of an entry that is no message, and counts against no bound. */
  protected static final int WEIGHTLESS = -1;

  enum State {
    UNRESOLVED,
    RESOLVED,
    GONE
  }

  final SenderOutbox outbox;
  protected final int bytes;
  volatile State state = State.UNRESOLVED;

  /** Null while it may be for anybody. */
  @Nullable Object lane;

  @Nullable AnyPid<?> receiver;

  /** From when on it overdraws its receiver's mailbox, by the engine's clock. */
  long lateAt;

  boolean isExcused;

  /** Whether it joins the line only once it is resolved. */
  boolean isAside;

  /** Null unless its outbox is shared. */
  @Nullable CallbackOrder order;

  /** Whether its message has been weighed with an earlier entry, as in a fan-out. */
  boolean isRepeat;

  /**
   * An entry that has yet to be {@linkplain #add added}.
   *
   * @param label what its receiver was born with, or null if it may be for anybody
   */
  protected OutboxEntry(SenderOutbox outbox, @Nullable String label, int bytes) {
    this.outbox = outbox;
    this.bytes = bytes;
    lane = label == null ? null : PidNumbers.markOf(label);
    lateAt = outbox.engine.nanoTime() + NOTICEABLE_WAIT;
  }

  /** It is its turn. Comes at most once, and never after {@link #onDropped}. */
  protected abstract void leave();

  /** It will never leave. The reason is {@code KILLED} if its sender has lost its name or node. */
  protected abstract void onDropped(Reason reason);

  /** A reply waits behind this unresolved entry. */
  protected void hurry() {}

  /** The outbox that it was made for. */
  public final SenderOutbox outbox() {
    return outbox;
  }

  /** Whether it has neither left nor been dropped. This takes no lock. */
  public final boolean isWaiting() {
    return state != State.GONE;
  }

  /** Whether it is a message, and counts against the bounds. */
  public final boolean isMessage() {
    return bytes != WEIGHTLESS;
  }

  /** Puts it behind all that its sender has sent so far. Only that sender may call this. */
  public final void add() {
    outbox.add(this);
  }

  /** Drops it, unless it has been resolved or is gone. */
  public final void drop(Reason reason) {
    outbox.update(
        () -> {
          if (isUnresolved()) {
            outbox.drop(this, reason);
          }
        });
  }

  /** Its receiver is known to be out of reach, so its sender is not held back for it. */
  public final void excuse() {
    outbox.update(() -> outbox.excuse(this));
  }

  /** Whether it still waits to learn who its receiver is. */
  protected final boolean isUnresolved() {
    return state == State.UNRESOLVED;
  }

  /**
   * Lets an unresolved entry leave in its turn. Call this within {@link SenderOutbox#update}.
   *
   * @param to null if it sends nothing to any one process
   * @param inCrowd whether others have waited for the same receiver, and now leave with it
   */
  protected final void resolve(@Nullable AnyPid<?> to, boolean inCrowd) {
    assert isUnresolved() : "an entry is given to one pid, once";
    if (to != null) {
      assert lane == null || lane.equals(OutboxLane.keyOf(to)) : to + " was not born with its name";
      lane = Objects.requireNonNullElseGet(lane, () -> OutboxLane.keyOf(to));
      receiver = to;
    }
    lateAt = outbox.engine.nanoTime() + (inCrowd ? 0 : NOTICEABLE_WAIT);
    outbox.onResolved(this);
  }

  /** Takes an unresolved entry out, and tells nobody. */
  protected final void cancel() {
    outbox.update(
        () -> {
          if (isUnresolved()) {
            outbox.remove(this);
          }
        });
  }

  /** The oldest entry that may be for the same process. Hold the outbox's lock. */
  protected final @Nullable OutboxEntry firstInItsLane() {
    return lane == null ? null : outbox.firstIn(lane);
  }

  final CallbackOrder order() {
    return Objects.requireNonNull(order);
  }

  final long weight() {
    return isMessage() ? (isRepeat ? 0L : bytes) + OVERHEAD_BYTES : 0;
  }

  /** A message or an exit signal for a process that is known. */
  static final class ToPid extends OutboxEntry {
    private final Runnable delivery;

    ToPid(SenderOutbox outbox, AnyPid<?> to, int bytes, Runnable delivery) {
      super(outbox, null, bytes);
      this.delivery = delivery;
      lane = OutboxLane.keyOf(to);
      receiver = to.process();
      state = State.RESOLVED;
    }

    @Override
    protected void leave() {
      delivery.run();
    }

    /** Only its sender's death drops it, and the news of that follows. */
    @Override
    protected void onDropped(Reason reason) {}
  }
}
