package dev.troupe.tidewire.membership;

import dev.troupe.cluster.view.View;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Agreed;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedMap;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The third copy of a change whose commit has reached only two disks. Its revision goes to shared
 * state, which takes a stand-in for a replica that is away. If those two disks are lost, the record
 * comes back older and in a new era, and its first pass there {@linkplain #replay replays} them.
 *
 * <p>This process has them dropped once the record is on three disks again.
 */
final class Spares implements Behavior<Boolean> {
  private static final String PREFIX = "spare-stays/";
  private static final Duration BETWEEN_SWEEPS = Duration.ofSeconds(30);
  private static final int CLERKS_AT_ONCE = 8;

  /** The removals from one key take turns, and a change that needs a spare waits behind them. */
  private static final int USERS_AT_ONCE = 2;

  private static final int USERS_A_PAGE = 200;

  private final Node node;
  private final Memberships memberships;

  Spares(Node node, Memberships memberships) {
    this.node = node;
    this.memberships = memberships;
  }

  /** Those of one clerk's users share a key, so that a sweep need not search all keys. */
  static SharedMap<String, SharedSet<Revision>, Set<Revision>> of(State state, int clerk) {
    return state.map(PREFIX + clerk, String.class, Kind.set(Revision.class));
  }

  /** See {@link SpareReplay}. */
  static SharedSet<String> replayedLosses(State state) {
    return state.set(PREFIX + "replayed", String.class);
  }

  /** Throws unless the read lacks no spare. */
  static <V> V all(Agreed<V> read) {
    if (!read.byAllHomes()) {
      throw new StateUnavailableException("A node that may have a lost change is out of reach");
    }
    return read.value();
  }

  /**
   * The record with the changes that it has lost. It may have gone back by several eras, since a
   * record stays in its own until it is next written.
   */
  static Stays replay(Stays stored, Set<Revision> spares, long era) {
    return stored
        .after(
            spares.stream()
                .filter(
                    it ->
                        it.era() == stored.era() || stored.version() == 0
                            ? it.version() > stored.version()
                            : ageOf(it.era(), era) < ageOf(stored.era(), era))
                .sorted(
                    Comparator.<Revision>comparingLong(it -> -ageOf(it.era(), era))
                        .thenComparingLong(Revision::version))
                .map(Revision::effect)
                .filter(Objects::nonNull)
                .toList())
        .inEra(era);
  }

  /** All eras from before a restore are equally old, since a backup's records lack no change. */
  private static long ageOf(long era, long present) {
    long age = present - era;
    return age >>> View.NUMBER_BITS == 0 ? age : Long.MAX_VALUE;
  }

  @Override
  public void onStart(Context<Boolean> self) {
    self.sendAfter(BETWEEN_SWEEPS, true);
  }

  @Override
  public void onMessage(Context<Boolean> self, Boolean due) {
    List<Integer> clerks = IntStream.range(0, Memberships.CLERKS).boxed().toList();
    self.onComplete(
        Fanout.forEach(
            clerks,
            CLERKS_AT_ONCE,
            clerk -> drop(of(node.state(), clerk), null).exceptionally(_ -> null)),
        _ -> self.sendAfter(BETWEEN_SWEEPS, true));
  }

  private CompletableFuture<Void> drop(SharedMap<String, ?, ?> spares, @Nullable String after) {
    if (!Reachability.isFirst(node) || !Reachability.absentFrom(node).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return (after == null ? spares.keys(USERS_A_PAGE) : spares.keys(after, USERS_A_PAGE))
        .thenCompose(
            users ->
                Fanout.forEach(users.items(), USERS_AT_ONCE, memberships::dropSpares)
                    .thenCompose(
                        _ ->
                            users.more() && !users.items().isEmpty()
                                ? drop(spares, users.items().getLast())
                                : CompletableFuture.completedFuture(null)));
  }
}
