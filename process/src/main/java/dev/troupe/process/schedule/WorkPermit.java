package dev.troupe.process.schedule;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The right to do some work, and whether that is wanted. Nobody waits for it.
 *
 * <p>Invariant: one at a time holds it. A request stands until somebody takes the permit
 * <em>after</em> it. Others pass it by while it is held, so whoever releases it must ask {@link
 * #isUpForTaking} afterwards.
 */
final class WorkPermit<H> {
  private final AtomicReference<@Nullable H> holder;
  private volatile boolean wanted;

  WorkPermit(H firstHolder) {
    holder = new AtomicReference<>(firstHolder);
  }

  @Nullable H holder() {
    return holder.get();
  }

  /** Returns false if an earlier request still stands. */
  boolean request() {
    if (wanted) {
      return false;
    }
    wanted = true;
    return true;
  }

  boolean isUpForTaking() {
    return wanted && holder.get() == null;
  }

  /** Whoever gets it must do the work, since this answers all requests so far. */
  boolean takeIfWanted(H taker) {
    return isUpForTaking() && take(taker);
  }

  /** The same, whether or not it is wanted. */
  boolean take(H taker) {
    boolean taken = holder.compareAndSet(null, taker);
    if (taken) {
      wanted = false;
    }
    return taken;
  }

  void release() {
    holder.set(null);
  }
}
