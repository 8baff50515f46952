package dev.troupe.log.holder;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Roster;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One roster, with what each round needs of it worked out once. A set of seats has a bit for each
 * position.
 */
final class ShardLinks {
  final Roster roster;
  final long number;
  final int size;
  final int quorum;
  final int homes;
  final int counted;

  private final SeatLinks all;
  private final byte[] spreads;
  private final @Nullable SeatLink[] links;

  /** That of {@link SeatLinks#changes} when the links were looked up. */
  private long asOf = -1;

  ShardLinks(Roster roster, SeatLinks all) {
    this.roster = roster;
    this.all = all;
    number = roster.number();
    size = roster.seats().size();
    quorum = roster.quorum();
    homes = (1 << Math.min(Group.HOMES, size)) - 1;
    counted = (1 << roster.counted()) - 1;
    links = new SeatLink[size];
    spreads = new byte[1 << size];
    Arrays.fill(spreads, (byte) -1);
  }

  /** Null if there is no stream. */
  @Nullable SeatLink to(int position) {
    if (asOf != all.changes()) {
      asOf = all.changes();
      for (int i = 0; i < size; i++) {
        links[i] = all.to(roster.seats().get(i).node());
      }
    }
    return links[position];
  }

  /** See {@link Roster#spreadOf}. */
  int spreadOf(int some) {
    if (spreads[some] < 0) {
      spreads[some] = (byte) roster.spreadOf(some);
    }
    return spreads[some];
  }
}
