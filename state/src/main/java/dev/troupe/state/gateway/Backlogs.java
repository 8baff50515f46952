package dev.troupe.state.gateway;

import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what waits in all of a node's groups and subscriptions together. Thread-safe.
 *
 * <p>A backlog may grow only while it is under three times the room that is left, so the largest is
 * refused first. A small one grows even so, until the bound is passed by half.
 */
public final class Backlogs {
  /** What several backlogs hold. It counts once, for as long as any of them does. */
  public final class Charge {
    private final long bytes;
    private final AtomicInteger holders = new AtomicInteger();

    private Charge(long bytes) {
      this.bytes = bytes;
    }

    public long bytes() {
      return bytes;
    }

    public void hold() {
      if (holders.getAndIncrement() == 0) {
        used.addAndGet(bytes);
      }
    }

    public void release() {
      if (holders.decrementAndGet() == 0) {
        used.addAndGet(-bytes);
      }
    }
  }

  /** A busy node has so much waiting in many subscriptions that keep up. */
  private static final long SMALL_BYTES = 4 << 10;

  private final long mostBytes;
  private final AtomicLong used = new AtomicLong();

  /** These two are for the protocol's thread. */
  private WeakReference<Object> lastSource = new WeakReference<>(this);

  private @Nullable Charge lastCharge;

  Backlogs(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Whether a backlog of so many bytes may take one more item. */
  public boolean letsGrow(long own) {
    long room = mostBytes - used.get();
    return own < 3 * room || (own <= SMALL_BYTES && room > -mostBytes / 2);
  }

  /** For what one backlog has to itself. */
  public Charge of(long bytes) {
    return new Charge(bytes);
  }

  /** On the protocol's thread, which tells a change to all its subscribers in a row. */
  public Charge shared(Object source, long bytes) {
    if (!lastSource.refersTo(source) || lastCharge == null || lastCharge.bytes < bytes) {
      lastSource = new WeakReference<>(source);
      lastCharge = new Charge(bytes);
    }
    return lastCharge;
  }
}
