package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Arrivals;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Share;
import dev.troupe.tidewire.workload.Workload;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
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

  private static final long EACH_BYTE = 0x0101_0101_0101_0101L;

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
    ByteBuffer scratch = ByteBuffer.allocate(length.max() + Long.BYTES);
    boolean dense = share.postsPerSecond() * TICK > 2;
    for (double due; (due = arrivals.next()) < until; ) {
      String text = text(length, random, scratch);
      int membership = share.drawPoster(random);
      for (int draw = 1; draw < DRAWS && isOut(membership); draw++) {
        membership = share.drawPoster(random);
      }
      stage.clock().sleepUntil(dense ? Math.ceil(due / TICK) * TICK : due);
      Recorder poster = crowd.sessionOf(share.user(membership), random);
      if (poster != null && !isOut(membership)) {
        crowd.requests().post(poster, share.room(membership), Math.round(due * 1e6), text);
      }
    }
  }

  private static String text(Workload.Range length, RandomGenerator random, ByteBuffer scratch) {
    int size = random.nextInt(length.min(), length.max() + 1);
    for (int at = 0; at < size; at += Long.BYTES) {
      scratch.putLong(at, (random.nextLong() & 63 * EACH_BYTE) + '0' * EACH_BYTE);
    }
    return new String(scratch.array(), 0, size, StandardCharsets.ISO_8859_1);
  }
}
