package dev.troupe.tidewire.workload;

import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * The memberships of some users, such as those of one node, and the posts that they make. A room's
 * posts are spread evenly over its members, so each membership is a Poisson source of its own.
 */
public final class Share {
  private final int[] rooms;
  private final int[] users;
  private final double[] cumulativeRate;

  /** For each equal slice of the whole rate, the membership in which it begins. */
  private final int[] guide;

  /**
   * The memberships that the users in {@code hosted} have in the rooms {@code from} to {@code to}.
   */
  public Share(World world, Popularity popularity, int from, int to, IntPredicate hosted) {
    IntArrayList foundRooms = new IntArrayList();
    IntArrayList foundUsers = new IntArrayList();
    DoubleArrayList rates = new DoubleArrayList();
    double rate = 0;
    for (int room = from; room < to; room++) {
      int[] members = world.members(room);
      for (int user : members) {
        if (hosted.test(user)) {
          rate += popularity.postsPerSecond(room) / members.length;
          foundRooms.add(room);
          foundUsers.add(user);
          rates.add(rate);
        }
      }
    }
    rooms = foundRooms.toIntArray();
    users = foundUsers.toIntArray();
    cumulativeRate = rates.toDoubleArray();
    guide = new int[rooms.length];
    for (int slice = 0, membership = 0; slice < guide.length; slice++) {
      membership = search(membership, rate * slice / guide.length);
      guide[slice] = membership;
    }
  }

  /** How many memberships there are. They are numbered from 0, in order of room. */
  public int size() {
    return rooms.length;
  }

  /** The room of a membership. */
  public int room(int membership) {
    return rooms[membership];
  }

  /** The user of a membership. */
  public int user(int membership) {
    return users[membership];
  }

  /** The rate of all these memberships together. */
  public double postsPerSecond() {
    return size() == 0 ? 0 : cumulativeRate[size() - 1];
  }

  /** Draws the membership that makes the next post. */
  public int drawPoster(RandomGenerator random) {
    double share = random.nextDouble();
    return search(guide[(int) (share * guide.length)], share * postsPerSecond());
  }

  /** The same for the next {@code count} posts. It goes in stages, so that cache misses overlap. */
  public void drawPosters(RandomGenerator random, int[] memberships, int count) {
    double[] shares = new double[count];
    double[] firstRates = new double[count];
    for (int i = 0; i < count; i++) {
      shares[i] = random.nextDouble();
      memberships[i] = guide[(int) (shares[i] * guide.length)];
    }
    for (int i = 0; i < count; i++) {
      firstRates[i] = cumulativeRate[memberships[i]];
    }
    for (int i = 0; i < count; i++) {
      double rate = shares[i] * postsPerSecond();
      memberships[i] = firstRates[i] > rate ? memberships[i] : search(memberships[i], rate);
    }
  }

  private int search(int from, double rate) {
    int membership = from;
    while (membership < size() - 1 && cumulativeRate[membership] <= rate) {
      membership++;
    }
    return membership;
  }
}
