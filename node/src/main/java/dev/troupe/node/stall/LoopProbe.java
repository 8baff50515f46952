package dev.troupe.node.stall;

import dev.troupe.cluster.protocol.Loop;
import dev.troupe.process.schedule.Favour;
import dev.troupe.process.schedule.LoopThread;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Whether one loop goes round. It is handed a task at each look, so it always has work, and an idle
 * loop is not taken for a stalled one. One that is merely behind still takes steps.
 */
final class LoopProbe {
  private static final int STILL_LOOKS = 2;

  private final Loop loop;
  private volatile @Nullable WatchedThread watchedThread;
  private volatile boolean asked;
  private volatile long askedAt;
  private volatile long lastDelay;

  // The watching thread only.
  private long steps;
  private int stillLooks;
  private long stillSince;
  private long cpuBefore;
  private @Nullable Favour favour;

  LoopProbe(Loop loop) {
    this.loop = loop;
  }

  /** Tells of each stall once, while it is going on. */
  Optional<Stall> look(long now) {
    WatchedThread known = watchedThread;
    if (loop.thread().get() instanceof LoopThread present
        && (known == null || !known.is(present))) {
      endFavour();
      watchedThread = WatchedThread.of(present);
      restart(now);
      return Optional.empty();
    }
    if (known != null) {
      reviewFavour(known);
    }
    if (known == null || !asked || loop.steps().getAsLong() != steps) {
      restart(now);
    } else if (++stillLooks == STILL_LOOKS && known.isAlive()) {
      var cpu = Duration.ofNanos(known.cpuNanos() - cpuBefore);
      return Optional.of(known.diagnose(Duration.ofNanos(now - stillSince), cpu));
    }
    return Optional.empty();
  }

  private void reviewFavour(WatchedThread known) {
    if (known.hasOwnShare()) {
      long now = System.nanoTime();
      if (favour == null) {
        favour = new Favour(known::setLargeShare, now, known.waitedNanos());
      } else {
        favour.look(now, known.waitedNanos(), asked ? now - askedAt : lastDelay);
      }
    }
  }

  /** See {@link Favour#isStarved}. */
  boolean isStarved() {
    return favour != null && favour.isStarved();
  }

  private void endFavour() {
    if (favour != null) {
      favour.end();
      favour = null;
    }
  }

  /** Says what is wrong, if the thread is dead or has stood still for {@code mostLooks} looks. */
  Optional<String> breakdown(int mostLooks) {
    WatchedThread known = watchedThread;
    if (known != null && !known.isAlive()) {
      return Optional.of("its thread " + known.name() + " has died");
    }
    return known == null || stillLooks < mostLooks
        ? Optional.empty()
        : Optional.of("its thread " + known.name() + " is stuck" + known.stack());
  }

  /** Counts from now. */
  void restart(long now) {
    WatchedThread known = watchedThread;
    steps = loop.steps().getAsLong();
    stillLooks = 0;
    stillSince = now;
    cpuBefore = known == null ? 0 : known.cpuNanos();
    if (!asked) {
      askedAt = System.nanoTime();
      asked = true;
      loop.tasks().execute(this::answer);
    }
  }

  private void answer() {
    if (watchedThread == null) {
      watchedThread = WatchedThread.ofCaller();
    }
    lastDelay = System.nanoTime() - askedAt;
    asked = false;
  }
}
