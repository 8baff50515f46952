package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answers;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogMessage.Requests;
import dev.troupe.log.wire.Verdict;
import dev.troupe.process.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * This node's requests to each seat. All that gather during a step travel in one message, and so
 * share a sync. A window bounds what one seat has not answered, and the rest waits here. Openings
 * take turns with the others, so that a crowd of either does not stop the other.
 */
final class SeatLinks {
  private static final int WINDOW_BYTES = 1 << 20;

  private static final Verdict NOT_NOW = new Verdict.NotNow();

  /** One round's request to the seat at some position of a roster. */
  record Ticket(QuorumRound round, long roster, int position) {}

  private final Host<LogMessage> host;
  private final GroupCommit groupCommit;
  private final Map<NodeId, Link> links = new HashMap<>();
  private final Set<Link> due = new LinkedHashSet<>();
  private long lastId;

  SeatLinks(Host<LogMessage> host, GroupCommit groupCommit) {
    this.groupCommit = groupCommit;
    this.host = host;
    onPeerUp(host.self().id());
  }

  /** Null if there is no stream. */
  @Nullable Link to(NodeId node) {
    return links.get(node);
  }

  void onPeerUp(NodeId peer) {
    links.put(peer, new Link(peer));
  }

  void onPeerDown(NodeId peer) {
    if (links.remove(peer) instanceof Link link) {
      due.remove(link);
      link.unanswered.values().stream()
          .flatMap(List::stream)
          .forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
      link.unsent.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
      link.unsentOpenings.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
    }
  }

  void onAnswers(NodeId from, Answers answers) {
    if (links.get(from) instanceof Link link
        && link.unanswered.remove(answers.first()) instanceof List<Ticket> tickets) {
      if (link.unanswered.isEmpty() || link.unanswered.firstKey() > answers.first()) {
        link.movedAt = host.nanoTime();
      }
      int count = answers.all().size();
      if (count < tickets.size()) {
        link.unanswered.put(answers.first() + count, tickets.subList(count, tickets.size()));
      }
      link.sendSoon();
      for (int i = 0; i < count; i++) {
        Ticket ticket = tickets.get(i);
        link.unansweredBytes -= ticket.round().weight;
        ticket.round().onVerdict(ticket, answers.all().get(i));
      }
    }
  }

  private void flush() {
    due.forEach(Link::send);
    due.clear();
  }

  final class Link {
    private final NodeId node;
    private final Deque<Ticket> unsent = new ArrayDeque<>();
    private final Deque<Ticket> unsentOpenings = new ArrayDeque<>();

    /** By the number of their first. */
    private final SortedMap<Long, List<Ticket>> unanswered = new TreeMap<>();

    private long unansweredBytes;
    private long lastSent;
    private long lateUntil;
    private boolean isOpeningNext;

    /** Since when it has had its oldest request. A seat with a hung disk answers some others. */
    private long movedAt;

    private Link(NodeId node) {
      this.node = node;
    }

    void ask(Ticket ticket) {
      (ticket.round().isOfOpening() ? unsentOpenings : unsent).add(ticket);
      sendSoon();
    }

    /** It counts as late until it has answered all that it has been sent by now. */
    void onLate() {
      lateUntil = lastSent;
    }

    boolean isLate() {
      return !unanswered.isEmpty() && unanswered.firstKey() <= lateUntil;
    }

    boolean isMoving(long now) {
      return unanswered.isEmpty() || now - movedAt < LogTiming.COMMIT.toNanos();
    }

    /** Empty only if both are. */
    private Deque<Ticket> nextQueue() {
      return unsent.isEmpty() || (isOpeningNext && !unsentOpenings.isEmpty())
          ? unsentOpenings
          : unsent;
    }

    private void sendSoon() {
      if (!nextQueue().isEmpty() && due.add(this) && due.size() == 1) {
        host.execute(SeatLinks.this::flush);
      }
    }

    private void send() {
      List<Request> batch = new ArrayList<>();
      List<Ticket> tickets = new ArrayList<>();
      while (nextQueue().peek() instanceof Ticket ticket) {
        QuorumRound round = ticket.round();
        if (round.wants(ticket)) {
          if (unansweredBytes >= WINDOW_BYTES) {
            break;
          }
          tickets.add(ticket);
          unansweredBytes += round.weight;
          batch.add(new Request(round.shard(), ticket.roster(), round.operation));
        } else {
          round.onDropped(ticket);
        }
        nextQueue().remove();
        isOpeningNext = !isOpeningNext;
      }
      if (!batch.isEmpty()) {
        long first = lastId + 1;
        lastId += batch.size();
        lastSent = lastId;
        if (unanswered.isEmpty()) {
          movedAt = host.nanoTime();
        }
        unanswered.put(first, tickets);
        groupCommit.onSent(batch.size());
        // If that fails, the stream's end is yet to be told.
        host.send(node, Lane.LIVE, new Requests(first, batch));
      }
    }
  }
}
