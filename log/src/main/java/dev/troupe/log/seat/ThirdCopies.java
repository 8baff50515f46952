package dev.troupe.log.seat;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Roster;
import dev.troupe.cluster.view.View;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage.Missed;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Has a seat merge again when it may lack a commit that is on only two disks, or in too few zones.
 * It votes meanwhile.
 *
 * <p><b>Invariant:</b> the holder tells it of each such commit, unless their stream ends or the
 * holder is gone. So a seat of a small group also merges when a stream begins, and when a member
 * has gone. In a larger group commits are narrow only while several nodes are away, so a home does
 * that only if it was cut off from the majority, and a member has gone before they have met again.
 * A home that is only slow is told what it is owed, and merges if that holder's stream ends.
 */
public final class ThirdCopies {
  /**
   * A seat that goes on missing commits is overloaded, so it waits for a lull before it adds work.
   */
  private static final Duration LULL = LogTiming.TELL_OF_MISSED.multipliedBy(2);

  private static final int MOST_WAITS = 60;

  private final Host<?> host;
  private final Merges merges;
  private final Runnable onProgress;
  private final Set<NodeId> inReach = new HashSet<>();

  /** The members that may not have told it yet what it has missed while it was cut off. */
  private final Set<NodeId> unheard = new HashSet<>();

  /** The shards in which each holder has had narrow saves to bring, on its present stream. */
  private final Map<NodeId, Set<Integer>> owed = new HashMap<>();

  private Set<NodeId> members = Set.of();
  private boolean isDue;
  private boolean hasMissedMore;

  /** {@code onProgress} runs when a seat has turned out to be behind. */
  public ThirdCopies(Host<?> host, Merges merges, Runnable onProgress) {
    this.host = host;
    this.merges = merges;
    this.onProgress = onProgress;
    inReach.add(host.self().id());
  }

  public void onPeerUp(NodeId peer) {
    inReach.add(peer);
    doubtSmallGroups();
    if (unheard.contains(peer)) {
      host.schedule(LULL, () -> unheard.removeIf(it -> it.equals(peer) && inReach.contains(it)));
    }
  }

  public void onPeerDown(NodeId peer) {
    inReach.remove(peer);
    if (owed.remove(peer) instanceof Set<Integer> shards) {
      doubtWhere(shards::contains);
    }
    if (2 * inReach.size() <= members.size()) {
      members.stream().filter(it -> !inReach.contains(it)).forEach(unheard::add);
    }
  }

  /** The seats must know of it already. */
  public void onView(View view) {
    members = view.members().values().stream().map(Member::id).collect(Collectors.toSet());
    if (unheard.retainAll(members)) {
      doubtWhere(merges.seats::isHome);
    }
  }

  public void doubtSmallGroups() {
    doubtWhere(this::mayBeLeftOut);
  }

  /** A holder's word. */
  public void onMissed(NodeId holder, Missed missed) {
    if (missed.areOwed()) {
      missed.shards().stream()
          .filter(merges.seats::isHome)
          .forEach(owed.computeIfAbsent(holder, _ -> new HashSet<>())::add);
    } else {
      doubtWhere(Set.copyOf(missed.shards())::contains);
    }
  }

  private void doubtWhere(IntPredicate isDoubted) {
    LogSeats seats = merges.seats;
    List<Integer> doubted =
        IntStream.range(0, seats.shards()).filter(seats::sitsIn).filter(isDoubted).boxed().toList();
    if (!doubted.isEmpty()) {
      doubted.forEach(merges.seats::doubt);
      hasMissedMore = isDue;
      if (!isDue) {
        isDue = true;
        host.schedule(LULL, () -> mergeInALull(1));
      }
      onProgress.run();
    }
  }

  private boolean mayBeLeftOut(int shard) {
    Roster roster = merges.seats.roster(shard);
    return roster.quorum() < roster.homes().size();
  }

  private void mergeInALull(int waits) {
    boolean waitsOn = hasMissedMore && waits < MOST_WAITS;
    hasMissedMore = false;
    isDue = waitsOn || !merges.mergeDoubted();
    if (isDue) {
      host.schedule(LULL, () -> mergeInALull(waitsOn ? waits + 1 : 1));
    }
  }
}
