package dev.troupe.topics.owner;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.time.LogThrottle;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.TopicEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the messages of the durable topics of one kind that this node owns to an {@link Exporter},
 * in batches across those topics. Thread-safe.
 *
 * <p>Invariant: a topic's stored mark rises only to an offset through which an exporter has
 * returned. So whoever owns the topic next goes on from there, and may repeat but never skips.
 */
final class Exports {
  private static final Logger LOG = LoggerFactory.getLogger(Exports.class);
  private static final int TOPICS_A_BATCH = 1024;
  private static final int BYTES_A_BATCH = 4 << 20;
  private static final Duration FIRST_PAUSE = Duration.ofMillis(100);
  private static final int MOST_DOUBLINGS = 7;

  /** A type may be registered at any time. */
  private static final Duration BEFORE_DECODING_AGAIN = Duration.ofSeconds(10);

  private record Next() {}

  /** The first of what a topic has to export. */
  private record Share(OwnedTopic topic, OwnedTopic.Span span, TopicLog.Slice slice) {}

  private final String kind;
  private final OwnedKind.Parts parts;
  private final BriefLock lock = new BriefLock();

  /** The topics that may have something to export, in turn. */
  private final SequencedSet<OwnedTopic> due = new LinkedHashSet<>();

  /** Those whose next message this node could not decode a moment ago. */
  private final Set<OwnedTopic> unreadable = new HashSet<>();

  private final LogThrottle warnings = new LogThrottle(BEFORE_DECODING_AGAIN);
  private volatile @Nullable Pid<Next> pump;
  private boolean isPumping;

  Exports(String kind, OwnedKind.Parts parts) {
    this.kind = kind;
    this.parts = parts;
  }

  synchronized void start(Class<?> type, Exporter<Object> exporter) {
    if (pump != null) {
      throw new IllegalStateException("The kind '" + kind + "' has an exporter on this node");
    }
    pump = parts.engine().spawn(new Pump(type, exporter));
  }

  boolean isOn() {
    return pump != null;
  }

  void onNews(OwnedTopic topic) {
    if (pump instanceof Pid<Next> process && lock.get(() -> addAndMustWake(topic))) {
      process.send(new Next());
    }
  }

  void forget(OwnedTopic topic) {
    lock.run(() -> due.remove(topic));
  }

  private boolean addAndMustWake(OwnedTopic topic) {
    if (unreadable.contains(topic)) {
      return false;
    }
    due.add(topic);
    boolean wasResting = !isPumping;
    isPumping = true;
    return wasResting;
  }

  private void waitAt(OwnedTopic topic, Position position) {
    if (warnings.admits(parts.engine().nanoTime())) {
      LOG.warn(
          "The export of topic {} waits at {}, since this node cannot decode that message. Deploy a version that can, before the message expires",
          topic.name(),
          position);
    }
    lock.run(
        () -> {
          unreadable.add(topic);
          due.remove(topic);
        });
    Runnable retry =
        () -> {
          lock.run(() -> unreadable.remove(topic));
          onNews(topic);
        };
    parts
        .engine()
        .clock()
        .after(BEFORE_DECODING_AGAIN.toNanos(), () -> parts.engine().execute(retry));
  }

  private List<OwnedTopic> takeDue(int most) {
    var taken = new ArrayList<OwnedTopic>();
    while (!due.isEmpty() && taken.size() < most) {
      taken.add(due.removeFirst());
    }
    isPumping = !taken.isEmpty();
    return taken;
  }

  /** A process, so that the exporter may block. */
  private final class Pump implements Behavior<Next> {
    private final Class<?> type;
    private final Exporter<Object> exporter;
    private int failures;

    /** A read brings one message at least, so fewer topics fit while those are large. */
    private int mostTopics = TOPICS_A_BATCH;

    Pump(Class<?> type, Exporter<Object> exporter) {
      this.type = type;
      this.exporter = exporter;
    }

    @Override
    public void onMessage(Context<Next> self, Next next) {
      List<OwnedTopic> topics = lock.get(() -> takeDue(mostTopics));
      if (topics.isEmpty()) {
        return;
      }
      var room = new AtomicLong(2L * BYTES_A_BATCH);
      var reads = new ArrayList<CompletableFuture<Optional<Share>>>();
      for (OwnedTopic topic : topics) {
        if (room.get() <= 0) {
          onNews(topic);
        } else if (topic.unexported() instanceof OwnedTopic.Span span) {
          reads.add(
              topic
                  .read(span.after(), span.head().offset(), BYTES_A_BATCH / topics.size())
                  .exceptionally(_ -> new TopicLog.Slice(span.after(), List.of()))
                  .thenApply(slice -> ifItFits(new Share(topic, span, slice), room)));
        }
      }
      self.onComplete(
          CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)),
          _ -> {
            List<Share> shares = reads.stream().flatMap(it -> it.join().stream()).toList();
            mostTopics = room.get() <= 0 ? shares.size() : Math.min(2 * mostTopics, TOPICS_A_BATCH);
            export(self, shares);
          });
    }

    private Optional<Share> ifItFits(Share share, AtomicLong room) {
      if (room.getAndAdd(-share.slice().extent().bytes()) > 0) {
        return Optional.of(share);
      }
      onNews(share.topic());
      return Optional.empty();
    }

    private void export(Context<Next> self, List<Share> shares) {
      var events = new ArrayList<Event<Object>>();
      long[] decoded = shares.stream().mapToLong(share -> decode(share, events)).toArray();
      boolean hasProgressed =
          events.isEmpty()
              ? shares.stream().noneMatch(it -> it.slice().messages().isEmpty())
              : hand(events);
      for (int index = 0; index < decoded.length; index++) {
        OwnedTopic topic = shares.get(index).topic();
        if (hasProgressed) {
          topic.onExported(decoded[index]);
        }
        onNews(topic);
      }
      if (hasProgressed) {
        failures = 0;
        self.pid().send(new Next());
      } else {
        long times = 1L << Math.min(failures++, MOST_DOUBLINGS);
        self.sendAfter(FIRST_PAUSE.multipliedBy(times), new Next());
      }
    }

    /** Whatever the exporter throws, this process must live to try again. */
    private boolean hand(List<Event<Object>> events) {
      try {
        exporter.export(List.copyOf(events));
        return true;
      } catch (Throwable failure) {
        LOG.warn("The exporter of '{}' has failed, and will get its batch again", kind, failure);
        return false;
      }
    }

    /** Returns the offset that it has got through. */
    private long decode(Share share, List<Event<Object>> events) {
      String id = share.topic().id();
      long offset = share.slice().after();
      if (offset > share.span().after()) {
        events.add(new Event.Gap<>(id, share.span().at(offset), Event.Cause.EVICTED));
      }
      for (Bytes message : share.slice().messages()) {
        var entry = new TopicEntry(share.span().at(offset + 1), message.toArray());
        if (!(entry.open(id, type, parts.codec()) instanceof Event.Published<Object> published)) {
          waitAt(share.topic(), entry.position());
          break;
        }
        events.add(published);
        offset++;
      }
      return offset;
    }
  }
}
