package dev.troupe.tidewire.workload;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** How often each room is posted to. It holds 12 bytes a room: drop it once the shares are made. */
public final class Popularity {
  private final World world;
  private final int[] ranked;
  private final double[] postsPerSecond;

  /** Ranks all rooms of {@code world}. */
  public Popularity(World world) {
    this.world = world;
    this.ranked = rank(world);
    this.postsPerSecond = rates(world, ranked);
  }

  /** A room's rate outside surges; a hot room's while its event lasts. */
  public double postsPerSecond(int room) {
    return world.isHot(room) ? world.hotRoom(room).postsPerSecond() : postsPerSecond[room];
  }

  /** The first {@code count} {@linkplain #session sessions}, from the busiest rooms down. */
  public LongSet busiestSessions(int count) {
    LongSet sessions = new LongLinkedOpenHashSet();
    for (int rank = 0; rank < ranked.length && sessions.size() < count; rank++) {
      for (int user : world.members(ranked[rank])) {
        for (int device = 0; device < world.sessions(user) && sessions.size() < count; device++) {
          sessions.add(session(user, device));
        }
      }
    }
    return sessions;
  }

  /** Names one of a user's sessions, and those that replace it. */
  public static long session(int user, int device) {
    return (long) user << 10 | device;
  }

  /** The user of a {@link #session}. */
  public static int user(long session) {
    return (int) (session >> 10);
  }

  /** Which of its user's a {@link #session} is. */
  public static int device(long session) {
    return (int) session & 1023;
  }

  private static int[] rank(World world) {
    Workload workload = world.workload();
    int[] ranked = IntStream.range(0, workload.rooms()).toArray();
    SplittableRandom random = Draw.RANK.random(workload.seed(), 0);
    for (int i = ranked.length - 1; i > 0; i--) {
      IntArrays.swap(ranked, i, random.nextInt(i + 1));
    }
    if (workload.rankBy() == Workload.RankBy.SIZE) {
      int[] sizes = IntStream.range(0, ranked.length).map(world::size).toArray();
      IntArrays.stableSort(ranked, (one, other) -> Integer.compare(sizes[other], sizes[one]));
    }
    return ranked;
  }

  private static double[] rates(World world, int[] ranked) {
    Workload workload = world.workload();
    double[] weight = new double[ranked.length];
    for (int rank = 0; rank < ranked.length; rank++) {
      weight[ranked[rank]] = StrictMath.pow(rank + 1, -workload.roomSkew());
    }
    int[] messages =
        IntStream.range(0, ranked.length)
            .map(room -> world.messagesPerPost(world.members(room)))
            .toArray();
    double scale = scale(workload, weight, messages);
    return IntStream.range(0, ranked.length)
        .mapToDouble(
            room -> Math.min(workload.maxPostsPerRoom(), scale * weight[room] / messages[room]))
        .toArray();
  }

  /** The messages a second for each unit of weight, once capped rooms have shed their excess. */
  private static double scale(Workload workload, double[] weight, int[] messages) {
    double scale = 0;
    while (true) {
      double toSpread = workload.messagesPerNode() * workload.nodes();
      double uncapped = 0;
      for (int room = 0; room < weight.length; room++) {
        double cap = workload.maxPostsPerRoom() * messages[room];
        if (scale * weight[room] >= cap) {
          toSpread -= cap;
        } else {
          uncapped += weight[room];
        }
      }
      if (uncapped == 0) {
        throw new InvalidWorkloadException(
            "With 'max_posts_per_room_s' at %s, the rooms cannot carry %s messages a node a second"
                .formatted(workload.maxPostsPerRoom(), workload.messagesPerNode()));
      }
      if (toSpread / uncapped <= scale) {
        return scale;
      }
      scale = toSpread / uncapped;
    }
  }
}
