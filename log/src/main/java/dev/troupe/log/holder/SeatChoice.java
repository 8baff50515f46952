package dev.troupe.log.holder;

import dev.troupe.cluster.view.Roster;

/**
 * Chooses the further seats that a round asks. A set of seats has a bit for each position.
 *
 * @param copies how many seats the round needs
 * @param spread the {@link Roster#spreadOf} that it needs
 * @param sound the seats that count towards that spread
 */
record SeatChoice(ShardLinks seats, int copies, int spread, int sound) {
  /**
   * Those of the {@code candidates} that bring the seats which it {@code has} nearest to the goal.
   * Among equals it takes the fewest that are {@code slow}, then the fewest, and then the homes.
   */
  int best(int has, int candidates, int slow) {
    int best = 0;
    int least = costOf(has, 0, slow);
    for (int some = candidates; some != 0; some = (some - 1) & candidates) {
      int cost = costOf(has, some, slow);
      if (cost <= least) {
        least = cost;
        best = some;
      }
    }
    return best;
  }

  private int costOf(int has, int more, int slow) {
    int cost = Math.max(0, copies - Integer.bitCount(has | more));
    cost = cost << 4 | Math.max(0, spread - seats.spreadOf((has | more) & sound));
    cost = cost << 4 | Integer.bitCount(more & slow);
    return cost << 4 | Integer.bitCount(more);
  }
}
