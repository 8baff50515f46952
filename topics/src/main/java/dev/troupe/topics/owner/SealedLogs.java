package dev.troupe.topics.owner;

import dev.troupe.process.NodeId;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.time.TopicTiming;
import dev.troupe.topics.wire.Link;
import dev.troupe.topics.wire.TopicAnswer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The logs of the topics that have left this node, kept for their next owners. Thread-safe.
 *
 * <p>In a drain all of those ask at once, for as much as this node retains. So each answer waits
 * for its turn on the link, and its log is kept meanwhile.
 */
final class SealedLogs {
  /** Most topics have no more than this, and it spares them a round trip to go with the header. */
  private static final int BYTES_WITH_A_HEADER = 2 << 10;

  /** Its lock guards the log. */
  private static final class Sealed {
    final BriefLock lock = new BriefLock();
    final AtomicBoolean handedOver = new AtomicBoolean();
    final TopicLog log;
    final List<NodeId> subscribing;
    final boolean planned;
    volatile long lastAsked;
    volatile boolean isAnswerOwed;

    /** The link to the node that has asked for the header. */
    volatile @Nullable Link nextOwner;

    Sealed(TopicLog log, List<NodeId> subscribing, boolean planned, long now) {
      this.subscribing = subscribing;
      this.log = log;
      this.planned = planned;
      lastAsked = now;
    }
  }

  private final Clock clock;
  private final Map<String, Sealed> byId = new ConcurrentHashMap<>();

  SealedLogs(Clock clock) {
    this.clock = clock;
  }

  void add(String id, TopicLog log, List<NodeId> subscribing, boolean planned) {
    byId.put(id, new Sealed(log, subscribing, planned, clock.now()));
  }

  /** Forgets a log. Returns it if no other node has had it, so that this one may go on with it. */
  @Nullable TopicLog takeBack(String id) {
    Sealed kept = byId.remove(id);
    return kept != null && !kept.handedOver.getAndSet(true) ? kept.log : null;
  }

  /**
   * Only the first to ask gets the header, since two would give one offset to different messages.
   */
  void handOver(String id, Link.Reply reply) {
    Sealed kept = byId.get(id);
    if (kept == null || kept.handedOver.getAndSet(true)) {
      reply.accept(new TopicAnswer.Unknown());
      return;
    }
    kept.nextOwner = reply.link();
    TopicLog log = kept.log;
    new Owed(
            kept,
            Link.Line.HEADERS,
            reply,
            () -> log.headerBytes() + bytesWithHeader(log),
            () -> headerOf(log, kept.subscribing))
        .enqueue();
  }

  void readBackFrom(String id, Position newest, Link.Reply reply) {
    Sealed kept = handedOver(id, newest.epoch());
    if (kept == null) {
      reply.accept(new TopicAnswer.Unknown());
      return;
    }
    TopicLog log = kept.log;
    long offset = newest.offset();
    new Owed(
            kept,
            Link.Line.COPIES,
            reply,
            () -> log.bytesBackFrom(offset),
            () -> new TopicAnswer.Messages(log.readBackFrom(offset)))
        .enqueue();
  }

  void onCopied(String id, long epoch) {
    if (handedOver(id, epoch) instanceof Sealed kept) {
      byId.remove(id, kept);
    }
  }

  void dropExpired() {
    byId.values().removeIf(this::hasExpired);
  }

  /** Whether the next owner of a planned move may still need something. */
  boolean isAwaited() {
    return byId.values().stream().anyMatch(kept -> kept.planned && !hasExpired(kept));
  }

  int size() {
    return byId.size();
  }

  private @Nullable Sealed handedOver(String id, long epoch) {
    Sealed kept = byId.get(id);
    return kept != null && kept.handedOver.get() && kept.log.head().epoch() == epoch ? kept : null;
  }

  private boolean hasExpired(Sealed kept) {
    boolean isInReach = kept.nextOwner instanceof Link nextOwner && nextOwner.isOpen();
    return !kept.isAnswerOwed
        && clock.now() - kept.lastAsked
            > (isInReach ? TopicTiming.SEALED_LOG_KEPT_IN_REACH : TopicTiming.SEALED_LOG_KEPT_FOR);
  }

  private static TopicAnswer headerOf(TopicLog log, List<NodeId> subscribing) {
    return new TopicAnswer.Header(
        log.header(),
        bytesWithHeader(log) > 0 ? log.readBackFrom(log.head().offset()) : List.of(),
        subscribing);
  }

  private static int bytesWithHeader(TopicLog log) {
    int bytes = log.bytesBackFrom(log.head().offset());
    return bytes <= BYTES_WITH_A_HEADER ? bytes : 0;
  }

  /** An answer that is measured and made only in its turn. */
  private final class Owed implements Link.Turn {
    private final Sealed kept;
    private final Link.Line line;
    private final Link.Reply reply;
    private final IntSupplier measure;
    private final Supplier<TopicAnswer> make;

    Owed(
        Sealed kept,
        Link.Line line,
        Link.Reply reply,
        IntSupplier measure,
        Supplier<TopicAnswer> make) {
      this.kept = kept;
      this.line = line;
      this.reply = reply;
      this.measure = measure;
      this.make = make;
    }

    void enqueue() {
      kept.isAnswerOwed = true;
      reply.link().enqueue(line, this);
    }

    @Override
    public int take() {
      int bytes = kept.lock.get(measure::getAsInt);
      if (reply.link().ifRoomFor(bytes, this::send)) {
        return bytes;
      }
      reply.link().enqueueAgain(line, this);
      return 0;
    }

    private void send() {
      kept.lastAsked = clock.now();
      kept.isAnswerOwed = false;
      if (reply.link().isOpen()) {
        reply.send(line.lane, kept.lock.get(make));
      }
    }
  }
}
