package dev.troupe.topics.owner;

import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.Answer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The logs of the topics that have left this node, kept for their next owners. Thread-safe. */
final class SealedLogs {
  /** A next owner that has been silent for so long will not come. */
  private static final long PATIENCE = Duration.ofSeconds(10).toNanos();

  /** Its lock guards the log. */
  private static final class Sealed {
    final BriefLock lock = new BriefLock();
    final AtomicBoolean handedOver = new AtomicBoolean();
    final TopicLog log;
    final boolean planned;
    volatile long lastAsked;

    Sealed(TopicLog log, boolean planned, long now) {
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

  void add(String id, TopicLog log, boolean planned) {
    byId.put(id, new Sealed(log, planned, clock.now()));
  }

  /** Forgets a log. Returns it if no other node has had it, so that this one may go on with it. */
  @Nullable TopicLog takeBack(String id) {
    Sealed kept = byId.remove(id);
    return kept != null && !kept.handedOver.getAndSet(true) ? kept.log : null;
  }

  /**
   * Only the first to ask gets the header, since two would give one offset to different messages.
   */
  Answer handOver(String id) {
    Sealed kept = byId.get(id);
    if (kept == null || kept.handedOver.getAndSet(true)) {
      return new Answer.Unknown();
    }
    kept.lastAsked = clock.now();
    TopicLog log = kept.log;
    return kept.lock.get(
        () -> new Answer.Header(log.header(), log.readBackFrom(log.head().offset())));
  }

  Answer readBackFrom(String id, Position newest) {
    Sealed kept = handedOver(id, newest.epoch());
    if (kept == null) {
      return new Answer.Unknown();
    }
    kept.lastAsked = clock.now();
    return kept.lock.get(() -> new Answer.Messages(kept.log.readBackFrom(newest.offset())));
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
    return clock.now() - kept.lastAsked > PATIENCE;
  }
}
