package dev.troupe.log.holder;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Answer;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.LogMessage.Requests;
import dev.troupe.log.wire.Verdict;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This node's requests to each seat. All that gather during a step travel in one message, and so
 * share a sync. A busy node gathers for 2 ms, since a message and a sync cost as much as dozens of
 * commits. A window bounds what one seat has not answered, and the rest waits here.
 */
final class Links {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final long BETWEEN_FLUSHES_NANOS = Duration.ofMillis(2).toNanos();
  private static final int BUSY_REQUESTS = 12;
  private static final Verdict NOT_NOW = new Verdict.NotNow();

  /** One round's request to the seat at some position of a roster. */
  record Ticket(Round round, long roster, int position) {}

  private final Host<LogMessage> host;
  private final Map<NodeId, Link> links = new HashMap<>();
  private final Set<Link> due = new LinkedHashSet<>();
  private long lastId;
  private long lastFlush;
  private int inFlight;

  Links(Host<LogMessage> host) {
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
      inFlight -= link.unanswered.size();
      link.unanswered.values().forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
      link.unsent.forEach(ticket -> ticket.round().onVerdict(ticket, NOT_NOW));
    }
  }

  void onAnswer(NodeId from, Answer answer) {
    if (links.get(from) instanceof Link link
        && link.unanswered.remove(answer.id()) instanceof Ticket ticket) {
      inFlight--;
      link.unansweredBytes -= ticket.round().operation.weight();
      link.lastAnswered = Math.max(link.lastAnswered, answer.id());
      link.sendSoon();
      ticket.round().onVerdict(ticket, answer.verdict());
    }
  }

  private void flush() {
    lastFlush = host.nanoTime();
    due.forEach(Link::send);
    due.clear();
  }

  final class Link {
    private final NodeId node;
    private final Deque<Ticket> unsent = new ArrayDeque<>();
    private final Map<Long, Ticket> unanswered = new LinkedHashMap<>();
    private long unansweredBytes;
    private long lastSent;
    private long lastAnswered;
    private long lateUntil;

    private Link(NodeId node) {
      this.node = node;
    }

    void ask(Ticket ticket) {
      unsent.add(ticket);
      sendSoon();
    }

    /** It counts as late until it has answered all that it has been sent by now. */
    void onLate() {
      lateUntil = lastSent;
    }

    boolean isLate() {
      return lastAnswered < lateUntil;
    }

    private void sendSoon() {
      if (!unsent.isEmpty() && due.add(this) && due.size() == 1) {
        long early = lastFlush + BETWEEN_FLUSHES_NANOS - host.nanoTime();
        if (inFlight > BUSY_REQUESTS && early > 0) {
          host.schedule(Duration.ofNanos(early), Links.this::flush);
        } else {
          host.execute(Links.this::flush);
        }
      }
    }

    private void send() {
      List<Request> batch = new ArrayList<>();
      while (unsent.peek() instanceof Ticket ticket) {
        Round round = ticket.round();
        if (round.wants(ticket)) {
          if (unansweredBytes >= WINDOW_BYTES) {
            break;
          }
          lastSent = ++lastId;
          unanswered.put(lastSent, ticket);
          unansweredBytes += round.operation.weight();
          batch.add(new Request(lastSent, round.shard(), ticket.roster(), round.operation));
        }
        unsent.remove();
      }
      inFlight += batch.size();
      if (!batch.isEmpty()) {
        host.send(node, Lane.LIVE, new Requests(batch)); // If not, its end is yet to be told.
      }
    }
  }
}
