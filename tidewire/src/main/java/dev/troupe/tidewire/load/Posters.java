package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Arrivals;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Share;
import dev.troupe.tidewire.workload.Workload;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;

/** Makes the posts of a {@link Share}, open loop: a post that is late keeps its due time. */
final class Posters {
  /** A member who is out of the room passes the post on to another, but not for ever. */
  private static final int DRAWS = 8;

  /**
   * When posts are dense they leave on a tick of so many seconds, as a poll of many sockets would
   * bring them. Waking for each would cost more than the post. The wait counts as latency.
   */
  private static final double TICK = 0.0005;

  private final Crowd crowd;
  private final Share share;
  private final AtomicLongArray out;

  Posters(Crowd crowd, Share share) {
    this.crowd = crowd;
    this.share = share;
    this.out = new AtomicLongArray(Math.ceilDiv(share.size(), Long.SIZE));
  }

  Share share() {
    return share;
  }

  boolean isOut(int membership) {
    return (out.get(membership / Long.SIZE) & 1L << membership) != 0;
  }

  /** A membership makes no posts while its user is out of the room, or may be. */
  void setOut(int membership, boolean isOut) {
    long bit = 1L << membership;
    out.updateAndGet(membership / Long.SIZE, bits -> isOut ? bits | bit : bits & ~bit);
  }

  void run(RandomGenerator random, double from, double until) throws InterruptedException {
    Stage stage = crowd.stage();
    var surges = stage.workload().events(Event.Surge.class);
    Arrivals arrivals = new Arrivals(random, share.postsPerSecond(), from, until, surges);
    Workload.Range length = stage.workload().payloadBytes();
    boolean dense = share.postsPerSecond() * TICK > 2;
    for (double due; (due = arrivals.next()) < until; ) {
      long textSeed = random.nextLong();
      String text = Payloads.text(length, textSeed);
      int membership = share.drawPoster(random);
      for (int draw = 1; draw < DRAWS && isOut(membership); draw++) {
        membership = share.drawPoster(random);
      }
      stage.clock().sleepUntil(dense ? Math.ceil(due / TICK) * TICK : due);
      Recorder poster = crowd.clientOf(share.user(membership), random);
      if (poster != null && !isOut(membership)) {
        crowd.posts().post(poster, share.room(membership), Math.round(due * 1e6), text, textSeed);
      }
    }
  }
}
