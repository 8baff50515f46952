package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Hands over what one {@link Fetching} has got an overdraft for, as fast as the stream takes it. In
 * one burst they could wait there for 4 s, which ends the stream and loses them.
 *
 * <p>Invariant: they go in the lobby's order, and each within a second of a grant or its renewal,
 * so that it arrives before that lapses. Once a slice cannot go, the rest stays in the lobby.
 */
final class Delivery {
  /** Less than this is no burst even among hundreds, and goes without waiting for a turn. */
  private static final long LIGHT_BYTES = 32 << 10;

  private static final long BETWEEN_RENEWALS = Duration.ofMillis(250).toNanos();
  private static final long TO_USE_A_GRANT = Duration.ofSeconds(1).toNanos();

  private final Fetching fetching;
  private final Router router;
  private final AnyPid<Object> holder;
  private final List<SendByName> sends;

  /** Only one turn runs at a time. */
  private int next;

  private long beganAt;
  private volatile long renewedAt;
  private volatile boolean over;

  Delivery(Fetching fetching, List<SendByName> sends) {
    this.fetching = fetching;
    this.sends = sends;
    router = fetching.route().routes.router;
    holder = fetching.holder();
  }

  /** The overdraft has just been granted. */
  void begin() {
    boolean isLight = sends.stream().mapToLong(SendByName::bytes).sum() <= LIGHT_BYTES;
    if (isLight || holder.node().equals(router.engine.id())) {
      fetching.handOver(new HashSet<>(sends), true);
      fetching.onOver();
      return;
    }
    beganAt = router.engine.nanoTime();
    renewedAt = beganAt;
    fetching.lobby().fetches.beginServing(holder);
    renew();
    if (holder.isLinkCongested()) {
      holder.onLinksTurn(this::takeTurn);
    } else {
      takeTurn();
    }
  }

  private void renew() {
    long now = router.engine.nanoTime();
    if (!over && isGranted(now)) {
      holder.renewOverdraft();
      renewedAt = now;
      router.after(BETWEEN_RENEWALS, this::renew);
    }
  }

  private boolean isGranted(long now) {
    return now - renewedAt < TO_USE_A_GRANT && holder.isReachableSince(beganAt);
  }

  private void takeTurn() {
    boolean goesOn = false;
    try {
      boolean isMoreLeft;
      do {
        isMoreLeft = handSlice() && next < sends.size();
      } while (isMoreLeft && !holder.isLinkCongested());
      goesOn = isMoreLeft;
    } finally {
      if (goesOn) {
        holder.onLinksTurn(this::takeTurn);
      } else {
        over = true;
        fetching.onOver();
        fetching.lobby().fetches.endServing(holder);
      }
    }
  }

  private boolean handSlice() {
    long now = router.engine.nanoTime();
    return isGranted(now) && fetching.handOver(nextSlice(), now - beganAt < TO_USE_A_GRANT);
  }

  private Set<Parcel> nextSlice() {
    Set<Parcel> slice = new HashSet<>();
    for (long bytes = 0; bytes < Ration.SLICE_BYTES && next < sends.size(); next++) {
      slice.add(sends.get(next));
      bytes += sends.get(next).bytes();
    }
    return slice;
  }
}
