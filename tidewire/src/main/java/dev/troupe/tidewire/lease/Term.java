package dev.troupe.tidewire.lease;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.stays.Revision;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** What a grantor has granted to one lessee, and the revisions that it owes it. */
final class Term {
  private static final int MOST_IN_A_GRANT = 4096;

  /** Revisions that a lessee has not noted are sent again after so long, or twice its last lag. */
  private static final long LEAST_PATIENCE = Duration.ofMillis(400).toNanos();

  private static final long MOST_PATIENCE = Duration.ofSeconds(8).toNanos();

  /** No request for so many of the grantor's revisions is confirmed while this is owed. */
  private record Debt(long position, Revision revision) {}

  final Pid<LeaseMessage> lessee;

  /** The shards of which the lessee has named all the users that it holds. */
  final BitSet narrowed = new BitSet();

  /** Its number among the {@link Keys}. Each series of edits has another. */
  int holder;

  long series = -1;
  long applied;

  /** How many edits the lessee is known to have made. */
  long made;

  long askedAt;
  long endsAt;
  boolean isRunning;

  /** While it is not running, it is owed nothing after so many of the grantor's revisions. */
  long lapsedAfter;

  /** Oldest first. They are numbered from {@link #heard} on. */
  private final Deque<Debt> debts = new ArrayDeque<>();

  private long heard;
  private long sent;

  /** A grant holds only for a lessee that has so many. */
  private long needed;

  private long sentAt;
  private long patience = LEAST_PATIENCE;

  Term(Pid<LeaseMessage> lessee, long heard) {
    this.lessee = lessee;
    this.heard = heard;
  }

  /** Whether it is not known which of the shard's users the lessee holds. */
  boolean takesAllOf(int shard) {
    return applied < made || !narrowed.get(shard);
  }

  void owe(long position, Revision revision) {
    Debt last = debts.peekLast();
    debts.add(new Debt(last == null ? position : Math.max(position, last.position()), revision));
  }

  /** No further grant holds without all that is owed now. */
  void demandAll() {
    needed = heard + debts.size();
  }

  /** Leaves a hole in the numbers, which tells the lessee that it has missed some. */
  void writeOff() {
    heard += debts.size() + 1;
    debts.clear();
  }

  void onHeard(long count, long now) {
    if (heard < sent && count >= sent) {
      patience = Math.clamp(2 * (now - sentAt), LEAST_PATIENCE, MOST_PATIENCE);
    }
    while (heard < count && debts.poll() != null) {
      heard++;
    }
  }

  /** The first of the grantor's revisions that it may lack. */
  long firstOwed() {
    return isRunning && debts.peek() instanceof Debt debt ? debt.position() : Long.MAX_VALUE;
  }

  int owed() {
    return debts.size();
  }

  long heard() {
    return heard;
  }

  /** It has one push on its way at most. What is lost comes with its next grant. */
  boolean awaitsAPush() {
    return isRunning && sent <= heard && !debts.isEmpty();
  }

  /** A lessee that is behind renews more often, and must not be sent more for that. */
  List<Revision> takeNews(long now) {
    if (sent > heard) {
      if (now - sentAt < patience) {
        return List.of();
      }
      patience = Math.min(2 * patience, MOST_PATIENCE);
    }
    sentAt = now;
    sent = heard + Math.min(debts.size(), MOST_IN_A_GRANT);
    return debts.isEmpty()
        ? List.of()
        : debts.stream().limit(MOST_IN_A_GRANT).map(Debt::revision).toList();
  }

  /** How many revisions the lessee must have had for a grant to hold. */
  long needed() {
    return needed;
  }
}
