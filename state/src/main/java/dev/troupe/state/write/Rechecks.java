package dev.troupe.state.write;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Group;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.fact.Delta;
import dev.troupe.state.fact.Fence;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Row;
import dev.troupe.state.peer.Alarm;
import dev.troupe.state.peer.Peers;
import dev.troupe.state.peer.Reach;
import dev.troupe.state.read.Reader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Searches again for the other spellings of what entities have removed or set while a node was
 * away. Only this version's constructors can tell that a late add is of an equal value, so no home
 * could. Each spelling that has turned up gets the fence that the write would have given it.
 *
 * <p>Invariant: such a fence has the point of a write that was acknowledged. So it covers nothing
 * later, and takes no value away whose successor may be lost.
 */
final class Rechecks {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** So many looks after the last change of who is there, even a slow repair is over. */
  private static final int LOOKS_TO_CONVERGE = 32;

  private static final int QUICK_ROUNDS = 4;
  private static final int MOST_AT_ONCE = 64;

  /** Beyond this the oldest are left to their {@link Reminders}. */
  private static final int REMEMBERED = 10_000;

  /** The fence of a {@code set} may spare what that of an earlier remove does not. */
  private record Subject(long entity, Spot own, boolean spares) {
    static Subject of(Recheck recheck) {
      Fence fence = recheck.fence();
      return new Subject(
          fence.entity(), new Spot(fence.key(), fence.scope()), fence.lineage() != null);
    }
  }

  private final Peers peers;
  private final Reach reach;
  private final Writer writer;
  private final Mint mint;
  private final Executor steps;
  private final Alarm nextLook;
  private final Reminders reminders;

  /** By the row of one of the write's fences. */
  private final SequencedMap<Row, Recheck> unconfirmed = new LinkedHashMap<>();

  private final SequencedMap<Subject, Recheck> open = new LinkedHashMap<>();
  private final Deque<Recheck> due = new ArrayDeque<>();
  private int running;
  private List<NodeId> formerMembers = List.of();
  private long epoch;
  private int looksSinceChange;
  private boolean isLastRound;

  Rechecks(Host<?> host, Peers peers, Reach reach, Reader reader, Writer writer, Mint mint) {
    this.peers = peers;
    this.reach = reach;
    this.writer = writer;
    this.mint = mint;
    steps = host::execute;
    nextLook = new Alarm(host, BETWEEN_LOOKS, this::look);
    reminders = new Reminders(host, peers, reader, writer, mint, this::isAnyAway);
  }

  /** These former members have yet to hand over. */
  void onAwaited(List<NodeId> removed) {
    if (!removed.equals(formerMembers)) {
      formerMembers = removed;
      reminders.onChange();
      looksSinceChange = 0;
    }
  }

  /** A write puts a fence over these spellings of its scope, and {@code row} is one of those. */
  void onFenced(Fence fence, Set<Bytes> spellings, Row row, SpellingSearch search) {
    if (mayMissRows()) {
      remember(unconfirmed, row, new Recheck(fence, search, new HashSet<>(spellings)));
    }
  }

  /** This node has begun to use a type of collection. */
  void add(Decoder decoder) {
    reminders.add(decoder);
  }

  /** Runs {@code then} once the write may be told its outcome, which is before its deadline. */
  void onAcknowledged(Delta delta, long deadline, Runnable then) {
    for (Row row : unconfirmed.isEmpty() ? List.<Row>of() : delta.rows()) {
      if (Fence.is(row) && unconfirmed.remove(row) instanceof Recheck recheck) {
        nextLook.set();
        Recheck other = open.get(Subject.of(recheck));
        if (other == null || other.fence().before().compareTo(recheck.fence().before()) < 0) {
          remember(open, Subject.of(recheck), recheck);
          reminders.leave(recheck.fence(), deadline, then);
          return;
        }
      }
    }
    then.run();
  }

  private static <K> void remember(SequencedMap<K, Recheck> all, K key, Recheck recheck) {
    all.putLast(key, recheck);
    if (all.size() > REMEMBERED) {
      all.pollFirstEntry();
    }
  }

  /** Whether rows that were written earlier may be out of reach, or still on their way. */
  boolean mayMissRows() {
    return isAnyAway() || reach.isConverging();
  }

  /** Whether a removal can have been acknowledged out of reach: it needs a home and three disks. */
  boolean mayMissARemoval(int shard) {
    int away = peers.view().members().size() - peers.membersInReach().size();
    return away + formerMembers.size() >= Group.HOMES
        && peers.homesInReach(shard).size() < peers.view().group(shard).homes().size();
  }

  private boolean isAnyAway() {
    return peers.membersInReach().size() < peers.view().members().size()
        || !formerMembers.isEmpty();
  }

  /** After each change the rounds come ever more slowly, and the last when nobody is away. */
  private void look() {
    if (epoch != peers.epoch()) {
      epoch = peers.epoch();
      looksSinceChange = 0;
    }
    if (running == 0 && (looksSinceChange < LOOKS_TO_CONVERGE || !isAnyAway())) {
      looksSinceChange = Math.min(looksSinceChange + 1, LOOKS_TO_CONVERGE);
      if (looksSinceChange <= QUICK_ROUNDS || Integer.bitCount(looksSinceChange) == 1) {
        isLastRound = looksSinceChange == LOOKS_TO_CONVERGE && !isAnyAway();
        due.addAll(open.values());
        searchDue();
      }
    }
    if (!open.isEmpty()) {
      nextLook.set();
    }
  }

  private void searchDue() {
    for (; running < MOST_AT_ONCE && !due.isEmpty(); running++) {
      Recheck recheck = due.remove();
      recheck.run(writer, mint, steps, mustTryAgain -> end(recheck, mustTryAgain));
    }
  }

  private void end(Recheck recheck, boolean mustTryAgain) {
    if (isLastRound && !mustTryAgain) {
      open.remove(Subject.of(recheck), recheck);
    }
    running--;
    searchDue();
  }
}
