package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Member;
import dev.troupe.log.holder.SeatLinks.Ticket;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answers;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogMessage.Requests;
import dev.troupe.log.wire.LogOperation;
import dev.troupe.log.wire.Verdict;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * This node's requests to one seat, on one stream. A window bounds what the seat has not answered,
 * and the rest waits here. Openings take turns with the others, so that a crowd of either does not
 * stop the other.
 *
 * <p>A commit that has ended without a seat that should have it joins the {@link OverdueCopies},
 * unless it is in line and the window has room. They go ahead of their name's next commit.
 */
final class SeatLink {

  /** A seat answers a message as a whole, and a slow disk must be able to show progress. */
  private static final int MESSAGE_BYTES = 64 << 10;

  private static final int OVERDUE_BYTES_AT_ONCE = 128 << 10;
  private static final long BETWEEN_PROBES_NANOS = Duration.ofMillis(100).toNanos();
  private static final Verdict NOT_NOW = new Verdict.NotNow();

  /** A seat has declined all requests of a shard, from one moment to another. */
  private static final class Refusal {
    long since;
    long last;
    long probeDue;

    Refusal(long now) {
      since = last = probeDue = now;
    }
  }

  /** The requests of one message that have no answer yet. */
  private static final class Sent {
    /** The number of the first. */
    long first;

    List<Ticket> tickets;

    Sent(long first, List<Ticket> tickets) {
      this.first = first;
      this.tickets = tickets;
    }
  }

  /** Whether it wants no more records. */
  boolean isFull;

  final NodeId node;
  final String zone;
  private final Host<LogMessage> host;
  private final SeatLinks all;
  private final SeatWindow window;
  private final BitSet warned = new BitSet(0);
  private final Deque<Ticket> unsent = new ArrayDeque<>();
  private final Deque<Ticket> unsentOpenings = new ArrayDeque<>();

  private final OverdueCopies overdue = new OverdueCopies();

  /** The shards in which it has declined its last request. */
  private final Map<Integer, Refusal> refusals = new HashMap<>();

  /** In the order of their numbers. */
  private final Deque<Sent> unanswered = new ArrayDeque<>();

  /** The number of the oldest request that has no answer, or the maximum. */
  private long oldest = Long.MAX_VALUE;

  private long oldestAskedAt;
  private long lastWaitNanos;

  private long unansweredBytes;
  private long lastSent;
  private long lateUntil;
  private long overdueUntil;
  private boolean isOpeningNext;
  private boolean isDue;

  /** Whether it was found to have stalled, and has not moved since. */
  private boolean hasStalled;

  /** Since when it has had its oldest request. A seat with a hung disk answers some others. */
  private long movedAt;

  SeatLink(Host<LogMessage> host, SeatLinks all, Member peer) {
    this.host = host;
    this.all = all;
    node = peer.id();
    zone = peer.zone();
    window = new SeatWindow(host.nanoTime());
  }

  void onEnded() {
    for (Sent sent : unanswered) {
      sent.tickets.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
    }
    unsent.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
    unsentOpenings.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
    overdue.forEach(ticket -> ticket.round().onDropped(ticket));
    all.countOverdue(-overdue.thirdCopies());
  }

  void onAnswers(Answers answers) {
    int count = answers.all().size();
    List<Ticket> tickets = takeAnswered(answers.first(), count);
    if (answers.first() == oldest) {
      movedAt = host.nanoTime();
      lastWaitNanos = movedAt - oldestAskedAt;
      hasStalled = false;
      noteOldest();
    }
    sendSoon();
    long before = unansweredBytes;
    for (int i = 0; i < Math.min(count, tickets.size()); i++) {
      Ticket ticket = tickets.get(i);
      Verdict verdict = answers.all().get(i);
      unansweredBytes -= ticket.round().weight;
      onVerdict(ticket.round().shard, verdict);
      ticket.round().onVerdict(ticket, verdict);
    }
    window.onAnswered(before - unansweredBytes, host.nanoTime());
  }

  /** The result begins with them. It is empty if they were sent on an earlier stream. */
  private List<Ticket> takeAnswered(long first, int count) {
    for (Iterator<Sent> it = unanswered.iterator(); it.hasNext(); ) {
      Sent sent = it.next();
      if (sent.first == first) {
        List<Ticket> tickets = sent.tickets;
        if (count < tickets.size()) {
          sent.first += count;
          sent.tickets = tickets.subList(count, tickets.size());
        } else {
          it.remove();
        }
        return tickets;
      }
    }
    return List.of();
  }

  private void noteOldest() {
    oldest = Long.MAX_VALUE;
    if (unanswered.peek() instanceof Sent sent) {
      oldest = sent.first;
      oldestAskedAt = sent.tickets.getFirst().askedAt();
    }
  }

  boolean isOwedCopies() {
    return overdue.size() > 0;
  }

  /**
   * Whether it has not moved for so long. That holds until it moves, since rounds that have waited
   * for it raise the time that is allowed.
   */
  boolean hasStalled(long now, long allowedNanos) {
    hasStalled |= !isMoving(now, allowedNanos);
    return hasStalled;
  }

  void ask(Ticket ticket) {
    (ticket.round().isOfOpening() ? unsentOpenings : unsent).add(ticket);
    sendSoon();
  }

  /** The commit has ended, and this seat was not asked. */
  void owe(Ticket ticket) {
    int before = overdue.thirdCopies();
    if (!overdue.add(ticket)) {
      ticket.round().onDropped(ticket);
    }
    countOverdue(before);
    sendSoon();
  }

  /** What this node knows of a shard's narrow commits would die with it. It says so once. */
  void warnOfOwed(int shard) {
    if (!warned.get(shard)
        && host.send(node, Lane.LIVE, new LogMessage.Missed(List.of(shard), true))) {
      warned.set(shard);
    }
  }

  /** It counts as late until it has answered all that it has been sent by now. */
  void onLate() {
    lateUntil = lastSent;
  }

  boolean isLate() {
    return !hasAnswered(lateUntil);
  }

  private boolean hasAnswered(long through) {
    return oldest > through;
  }

  /** Whether it has answered its oldest request within so long, or has none. */
  boolean isMoving(long now, long withinNanos) {
    return oldest == Long.MAX_VALUE || now - movedAt < withinNanos;
  }

  /** How long a request may take: as long as its last one, or as its oldest has waited. */
  long expectedNanos(long now) {
    return Math.max(lastWaitNanos - (now - movedAt) / 16, waitNanos(now));
  }

  /** For how long its oldest request has waited. */
  long waitNanos(long now) {
    return oldest == Long.MAX_VALUE ? 0 : now - oldestAskedAt;
  }

  /**
   * While it declines in a shard, one request at a time finds out for all whether it still does.
   */
  boolean mayRetry(int shard, long now) {
    return !(refusals.get(shard) instanceof Refusal it) || now - it.probeDue >= 0;
  }

  void onRetry(int shard, long now) {
    if (refusals.get(shard) instanceof Refusal it) {
      it.probeDue = now + BETWEEN_PROBES_NANOS;
    }
  }

  /** Whether it has declined for longer than a view takes to reach it. */
  boolean keepsDeclining(int shard) {
    return refusals.get(shard) instanceof Refusal it
        && it.last - it.since >= LogTiming.SOONEST_STALL.toNanos();
  }

  private void onVerdict(int shard, Verdict verdict) {
    if (verdict instanceof Verdict.NotNow(int stateBytes) && stateBytes == 0) {
      long now = host.nanoTime();
      Refusal refusal = refusals.computeIfAbsent(shard, _ -> new Refusal(now));
      if (now - refusal.last > LogTiming.LATEST_STALL.toNanos()) {
        refusal.since = now;
      }
      refusal.last = now;
    } else if (!refusals.isEmpty()) {
      refusals.remove(shard);
    }
  }

  private boolean hasRoom(long now) {
    return unansweredBytes < SeatWindow.LEAST_BYTES
        || unansweredBytes < window.bytes(all.count(), now);
  }

  /** Empty only if both are. */
  private Deque<Ticket> nextQueue() {
    return unsent.isEmpty() || (isOpeningNext && !unsentOpenings.isEmpty())
        ? unsentOpenings
        : unsent;
  }

  private void sendSoon() {
    if (!isDue && (!nextQueue().isEmpty() || overdue.size() > 0)) {
      isDue = true;
      all.sendSoon(this);
    }
  }

  private void takeFromTheLine(List<Ticket> tickets, long now) {
    while (nextQueue().peek() instanceof Ticket ticket) {
      QuorumRound round = ticket.round();
      boolean isWanted = round.wants(ticket);
      if (!isWanted && !round.owesCopy(ticket)) {
        round.onDropped(ticket);
      } else if (hasRoom(now)) {
        if (round.operation instanceof LogOperation.Commit) {
          takeLate(overdue.take(round.operation.name()), tickets, now);
        }
        tickets.add(ticket);
        unansweredBytes += round.weight;
      } else if (isWanted) {
        break;
      } else if (!overdue.add(ticket)) {
        round.onDropped(ticket);
      }
      nextQueue().remove();
      isOpeningNext = !isOpeningNext;
    }
  }

  /** One batch at a time, so that little is ahead of the requests for which somebody waits. */
  private boolean takeOverdue(List<Ticket> tickets, long now) {
    if (overdue.size() > 0 && hasAnswered(overdueUntil) && hasRoom(now)) {
      long enough = unansweredBytes + OVERDUE_BYTES_AT_ONCE;
      while (unansweredBytes < enough && overdue.size() > 0) {
        takeLate(overdue.takeOldest(), tickets, now);
      }
      return true;
    }
    return false;
  }

  private void takeLate(List<Ticket> late, List<Ticket> tickets, long now) {
    for (Ticket it : late) {
      tickets.add(new Ticket(it.round(), it.roster(), it.position(), now));
      unansweredBytes += it.round().weight;
    }
  }

  private void countOverdue(int before) {
    if (overdue.thirdCopies() != before) {
      all.countOverdue(overdue.thirdCopies() - before);
    }
    if (overdue.size() > 0) {
      all.tellOfDebtsLater();
    }
  }

  void send() {
    isDue = false;
    long now = host.nanoTime();
    int overdueBefore = overdue.thirdCopies();
    List<Ticket> tickets = new ArrayList<>(unsent.size() + unsentOpenings.size());
    takeFromTheLine(tickets, now);
    boolean hasOverdue = takeOverdue(tickets, now);
    countOverdue(overdueBefore);
    // A seat answers a message in order, and reads on other threads than all else.
    List<Ticket> reads = new ArrayList<>();
    tickets.removeIf(
        ticket -> ticket.round().operation instanceof LogOperation.Read && reads.add(ticket));
    sendInParts(tickets, now);
    overdueUntil = hasOverdue ? lastSent : overdueUntil;
    send(reads, now);
  }

  private void sendInParts(List<Ticket> tickets, long now) {
    int from = 0;
    long bytes = 0;
    for (int i = 0; i < tickets.size() - 1; i++) {
      bytes += tickets.get(i).round().weight;
      if (bytes >= MESSAGE_BYTES) {
        send(tickets.subList(from, i + 1), now);
        from = i + 1;
        bytes = 0;
      }
    }
    send(from == 0 ? tickets : tickets.subList(from, tickets.size()), now);
  }

  private void send(List<Ticket> tickets, long now) {
    List<Request> batch = new ArrayList<>(tickets.size());
    for (Ticket ticket : tickets) {
      batch.add(new Request(ticket.round().shard, ticket.roster(), ticket.round().operation));
    }

    if (!batch.isEmpty()) {
      long first = all.onSending(batch.size());
      lastSent = first + batch.size() - 1;
      unanswered.add(new Sent(first, tickets));
      if (oldest == Long.MAX_VALUE) {
        movedAt = now;
        noteOldest();
      }
      // If that fails, the stream's end is yet to be told.
      host.send(node, Lane.LIVE, new Requests(first, batch));
    }
  }
}
