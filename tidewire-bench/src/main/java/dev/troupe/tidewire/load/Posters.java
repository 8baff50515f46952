package dev.troupe.tidewire.load;

import dev.troupe.tidewire.workload.Arrivals;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Share;
import dev.troupe.tidewire.workload.Workload;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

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
    Arrivals arrivals =
        new Arrivals(random, share.postsPerSecond(), from, until, surges)
            .withRamp(-stage.workload().warmup(), stage.workload().ramp());
    Workload.Range length = stage.workload().payloadBytes();
    boolean dense = share.postsPerSecond() * TICK > 2;
    double sleptUntil = Double.NEGATIVE_INFINITY;
    Draws draws = new Draws();
    for (int count; (count = draws.next(arrivals, until, random)) > 0; ) {
      for (int i = 0; i < count; i++) {
        double due = draws.due[i];
        long textSeed = random.nextLong();
        String text = Payloads.text(length, textSeed);
        double leavesAt = dense ? Math.ceil(due / TICK) * TICK : due;
        if (leavesAt > sleptUntil) {
          stage.clock().sleepUntil(leavesAt);
          sleptUntil = leavesAt;
        }
        int membership = draws.memberships[i];
        int device = draws.devices[i];
        for (int draw = 1; draw < DRAWS && isOut(membership); draw++) {
          membership = share.drawPoster(random);
          device = crowd.drawDevice(share.user(membership), random);
        }
        if (isOut(membership)) {
          continue;
        }
        int user = share.user(membership);
        if (crowd.client(user, device) instanceof Recorder poster) {
          crowd.posts().post(poster, share.room(membership), Math.round(due * 1e6), text, textSeed);
        } else if (crowd.wayTo(user, device) instanceof Trips way) {
          way.say(user, device, share.room(membership), textSeed);
        }
      }
    }
  }

  /**
   * The next posts. Finding a poster takes a chain of eight cache misses, so each link of that
   * chain is followed for all these posts in one loop, in which the misses overlap.
   */
  private final class Draws {
    private static final int AT_ONCE = 32;

    final double[] due = new double[AT_ONCE];
    final int[] memberships = new int[AT_ONCE];
    final int[] devices = new int[AT_ONCE];
    private final int[] users = new int[AT_ONCE];
    private final @Nullable Recorder[] clients = new Recorder[AT_ONCE];

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads.
    private long read;

    /** Returns how many of them are due before the end. */
    int next(Arrivals arrivals, double until, RandomGenerator random) {
      int count = 0;
      while (count < AT_ONCE && (due[count] = arrivals.next()) < until) {
        count++;
      }
      share.drawPosters(random, memberships, count);
      for (int i = 0; i < count; i++) {
        users[i] = share.user(memberships[i]);
        read += share.room(memberships[i]);
      }
      for (int i = 0; i < count; i++) {
        devices[i] = crowd.drawDevice(users[i], random);
      }
      for (int i = 0; i < count; i++) {
        clients[i] = crowd.latest(users[i], devices[i]);
      }
      for (int i = 0; i < count; i++) {
        read += clients[i] instanceof Recorder client ? client.readAhead() : 0;
      }
      return count;
    }
  }
}
