package dev.troupe.topics.owner;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.process.time.LogThrottle;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.Originals;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.TopicLog;
import dev.troupe.topics.wire.TopicEntry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the messages of the durable topics of one kind that this node owns to an {@link Exporter},
 * in batches across those topics. See {@link ExportQueue} for those that fail. Thread-safe.
 *
 * <p>Invariant: a topic's stored mark rises only to an offset through which an exporter has
 * returned, and has all safe. So whoever owns the topic next goes on from there, and may repeat but
 * never skips.
 */
final class Exports {
  private static final Logger LOG = LoggerFactory.getLogger(Exports.class);
  private static final int BYTES_A_BATCH = 4 << 20;

  /** An exporter whose database is down fails for every topic, and is spared a flood of calls. */
  private static final Duration AFTER_A_FAILURE = Duration.ofMillis(50);

  private static final Duration WITHOUT_A_LEASE = Duration.ofMillis(500);

  /** A topic that has failed for less is not worth telling. */
  private static final Duration TOLD_AFTER = Duration.ofSeconds(5);

  /** A topic on which the exporter keeps hanging rests for so many times as long as that took. */
  private static final int MOST_RESTS = 8;

  private static final String FAILS = "the exporter fails";
  private static final String HANGS = "the exporter does not return";
  private static final String UNDECODABLE = "this node cannot decode that message";
  private static final String UNREAD = "that message cannot be read from disk";

  private sealed interface Order {}

  private record Next() implements Order {}

  /** One of the {@link #repeats} waits. */
  private record Again() implements Order {}

  private record Repeat(
      List<Event<Object>> events, Originals<Object> originals, CompletableFuture<Boolean> done) {}

  /** The first of what a topic has to export. */
  private record Share(OwnedTopic topic, OwnedTopic.Span span, TopicLog.Slice slice) {
    Position after(long offset) {
      return span.at(offset + 1);
    }
  }

  /**
   * Why a topic is stuck. It gives ever fewer messages at a time, so that all before the one at
   * fault are exported.
   *
   * @param through it is cleared once it is exported through this offset
   * @param hangs how many calls for it alone have been interrupted
   */
  private record Trouble(
      Position next, String cause, long since, long through, int mostMessages, int hangs) {}

  private record Call(List<Share> shares, long since) {}

  private final String kind;
  private final OwnedKind.Parts parts;
  private final Function<String, @Nullable OwnedTopic> owned;
  private final BriefLock lock = new BriefLock();
  private final ExportQueue<OwnedTopic> queue = new ExportQueue<>();
  private final Map<OwnedTopic, Trouble> troubles = new ConcurrentHashMap<>();
  private final LogThrottle warnings = new LogThrottle(Duration.ofSeconds(10));
  private final LogThrottle batchWarnings = new LogThrottle(Duration.ofSeconds(10));

  /** Each has an operator's thread waiting for it, and those are few. */
  private final Queue<Repeat> repeats = new ConcurrentLinkedQueue<>();

  private volatile @Nullable Pid<Order> pump;
  private volatile @Nullable Call call;
  private boolean isPumping;

  Exports(String kind, OwnedKind.Parts parts, Function<String, @Nullable OwnedTopic> owned) {
    this.kind = kind;
    this.parts = parts;
    this.owned = owned;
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

  /** Has {@link Exporter#exportAgain} called between two batches. */
  CompletableFuture<Boolean> again(List<Event<Object>> events, Originals<Object> originals) {
    var repeat = new Repeat(List.copyOf(events), originals, new CompletableFuture<>());
    repeats.add(repeat);
    Objects.requireNonNull(pump).send(new Again());
    return repeat.done();
  }

  void onNews(OwnedTopic topic) {
    if (isOn()) {
      changeAndWake(() -> queue.add(topic));
    }
  }

  /** A batch that is under way may yet bring it back. It is then found to have nothing. */
  void forget(OwnedTopic topic) {
    lock.run(() -> queue.remove(topic));
    troubles.remove(topic);
  }

  List<StuckExport> stuck() {
    long now = now();
    Stream<StuckExport> failing =
        troubles.entrySet().stream()
            .map(
                it ->
                    stuck(
                        it.getKey(),
                        it.getValue().next(),
                        it.getValue().cause(),
                        now - it.getValue().since()));
    Stream<StuckExport> hanging =
        call instanceof Call(var shares, long since)
                && now - since >= ExportCalls.LEAST_PATIENCE.toNanos()
            ? shares.stream()
                .filter(it -> !troubles.containsKey(it.topic()))
                .map(it -> stuck(it.topic(), it.after(it.span().after()), HANGS, now - since))
            : Stream.empty();
    return Stream.concat(failing, hanging)
        .filter(it -> it.since().compareTo(TOLD_AFTER) >= 0)
        .toList();
  }

  private static StuckExport stuck(OwnedTopic topic, Position next, String cause, long nanos) {
    return new StuckExport(topic.name().toString(), next, cause, Duration.ofNanos(nanos));
  }

  private void changeAndWake(Runnable change) {
    boolean wasResting =
        lock.get(
            () -> {
              change.run();
              boolean was = !isPumping;
              isPumping = true;
              return was;
            });
    if (wasResting && pump instanceof Pid<Order> process) {
      process.send(new Next());
    }
  }

  private List<OwnedTopic> take(int most) {
    List<OwnedTopic> taken = queue.take(most);
    isPumping = !taken.isEmpty();
    return taken;
  }

  private void onProgress(OwnedTopic topic, Position next) {
    if (troubles.get(topic) instanceof Trouble it && next.offset() <= it.through()) {
      int more = (int) Math.min(2L * it.mostMessages(), it.through() - next.offset() + 1);
      troubles.put(
          topic, new Trouble(next, it.cause(), it.since(), it.through(), more, it.hangs()));
      lock.run(() -> queue.retry(topic));
    } else {
      troubles.remove(topic);
      lock.run(() -> queue.onCleared(topic));
    }
  }

  /** The topic has failed by itself, with so many messages from {@code next} on. */
  private void onStuck(
      OwnedTopic topic, Position next, int messages, String cause, @Nullable Throwable failure) {
    Duration hung = failure instanceof ExportCalls.Overdue it ? it.took : Duration.ZERO;
    long since =
        troubles.get(topic) instanceof Trouble earlier ? earlier.since() : now() - hung.toNanos();
    long through = next.offset() + messages - 1;
    int fewer = hung.isZero() ? Math.max(1, messages / 2) : 1;
    int hangs = hangsOf(topic) + (hung.isZero() ? 0 : 1);
    troubles.put(topic, new Trouble(next, cause, since, through, fewer, hangs));
    if (messages > 1 && hung.isZero()) {
      lock.run(() -> queue.retry(topic));
      return;
    }
    if (warnings.admits(now())) {
      LOG.warn(
          "The export of topic {} waits at {}, since {}. It is tried again, and its messages are kept meanwhile",
          topic.name(),
          next,
          cause,
          failure);
    }
    Duration rest =
        lock.get(() -> queue.onStuck(topic)).plus(hung.multipliedBy(Math.min(hangs, MOST_RESTS)));
    Runnable retry = () -> changeAndWake(() -> queue.onRested(topic));
    parts.engine().clock().after(rest.toNanos(), () -> parts.engine().execute(retry));
  }

  private int hangsOf(OwnedTopic topic) {
    return troubles.get(topic) instanceof Trouble it ? it.hangs() : 0;
  }

  /** Its lease was not valid, and may be again. */
  private void lookAgainLater(OwnedTopic topic) {
    Runnable look =
        () ->
            changeAndWake(
                () -> {
                  queue.onRested(topic);
                  queue.add(topic);
                });
    parts.engine().clock().after(WITHOUT_A_LEASE.toNanos(), () -> parts.engine().execute(look));
  }

  private long now() {
    return parts.engine().nanoTime();
  }

  /** A process, so that the exporter may block. */
  private final class Pump implements Behavior<Order> {
    private final Class<?> type;
    private final Exporter<Object> exporter;
    private final ExportCalls calls = new ExportCalls(parts.engine());

    /** A read brings one message at least, so fewer topics fit while those are large. */
    private int mostTopics = ExportQueue.MOST_TOPICS;

    Pump(Class<?> type, Exporter<Object> exporter) {
      this.type = type;
      this.exporter = exporter;
    }

    @Override
    public void onMessage(Context<Order> self, Order order) {
      if (order instanceof Again) {
        repeat(repeats.remove());
        return;
      }
      List<OwnedTopic> topics = lock.get(() -> take(mostTopics));
      if (topics.isEmpty()) {
        return;
      }
      var room = new AtomicLong(2L * BYTES_A_BATCH);
      var reads = new ArrayList<CompletableFuture<Optional<Share>>>();
      for (OwnedTopic topic : topics) {
        if (room.get() <= 0) {
          lock.run(() -> queue.putBack(topic));
        } else if (topic.unexported() instanceof OwnedTopic.Span span) {
          reads.add(
              read(topic, span, BYTES_A_BATCH / topics.size())
                  .thenApply(slice -> ifItFits(new Share(topic, span, slice), room)));
        } else if (troubles.containsKey(topic)) {
          forget(topic);
        }
      }
      self.onComplete(
          CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new)),
          _ -> {
            List<Share> shares = reads.stream().flatMap(it -> it.join().stream()).toList();
            mostTopics =
                room.get() <= 0 ? shares.size() : Math.min(2 * mostTopics, ExportQueue.MOST_TOPICS);
            if (export(shares)) {
              self.pid().send(new Next());
            } else {
              self.sendAfter(AFTER_A_FAILURE, new Next());
            }
          });
    }

    private void repeat(Repeat repeat) {
      ExportCalls.Work work =
          () -> {
            List<Event<Object>> events =
                repeat.done().isDone() ? List.of() : repeat.originals().current(repeat.events());
            if (!events.isEmpty()) {
              exporter.exportAgain(events, repeat.originals());
            }
          };
      if (calls.make(work, 0, () -> lock.get(() -> queue.hasAnyBut(null)))
          instanceof Throwable failure) {
        repeat.done().completeExceptionally(failure);
      } else {
        repeat.done().complete(true);
      }
    }

    private CompletableFuture<TopicLog.Slice> read(
        OwnedTopic topic, OwnedTopic.Span span, int bytes) {
      int most = troubles.get(topic) instanceof Trouble it ? it.mostMessages() : Integer.MAX_VALUE;
      return topic
          .readRevealing(span.after(), span.head().offset(), bytes)
          .exceptionally(_ -> new TopicLog.Slice(span.after(), List.of()))
          .thenApply(
              it ->
                  new TopicLog.Slice(
                      it.after(), it.messages().subList(0, Math.min(most, it.messages().size()))));
    }

    private Optional<Share> ifItFits(Share share, AtomicLong room) {
      if (room.getAndAdd(-share.slice().extent().bytes()) > 0) {
        return Optional.of(share);
      }
      lock.run(() -> queue.putBack(share.topic()));
      return Optional.empty();
    }

    /** Returns false if the exporter has failed for a single topic. */
    private boolean export(List<Share> shares) {
      var events = new ArrayList<Event<Object>>();
      var handed = new ArrayList<Share>();
      for (Share share : shares) {
        int before = events.size();
        Share decoded = decode(share, events);
        if (events.size() > before) {
          handed.add(decoded);
        } else {
          String cause = share.slice().messages().isEmpty() ? UNREAD : UNDECODABLE;
          onStuck(share.topic(), share.after(share.span().after()), 1, cause, null);
        }
      }
      if (handed.isEmpty()) {
        return true;
      }
      var heads = new HashMap<OwnedTopic, Long>();
      handed.forEach(it -> heads.put(it.topic(), it.span().head().offset()));
      var originals = OwnedOriginals.of(parts, type, owned, heads);
      Throwable failure = hand(events, handed, originals);
      if (failure == null) {
        lock.run(queue::onSuccess);
        for (Share share : handed) {
          long through = share.slice().after() + share.slice().messages().size();
          OwnedTopic topic = share.topic();
          if (originals.hasLeftOut(topic)) {
            lookAgainLater(topic);
            continue;
          }
          topic.onExported(through);
          var _ = exporter.whenSafe(topic.id()).thenRun(() -> topic.onSafe(through));
          onProgress(share.topic(), share.after(through));
        }
      } else if (handed.size() > 1) {
        List<OwnedTopic> topics = handed.stream().map(Share::topic).toList();
        lock.run(() -> queue.onFailure(topics, failure instanceof ExportCalls.Overdue));
      } else {
        Share share = handed.getFirst();
        int messages = Math.max(1, share.slice().messages().size());
        String cause = failure instanceof ExportCalls.Overdue ? HANGS : FAILS;
        onStuck(share.topic(), share.after(share.slice().after()), messages, cause, failure);
      }
      return failure == null || handed.size() > 1;
    }

    /** Whatever the exporter throws, this process must live to try again. */
    private @Nullable Throwable hand(
        List<Event<Object>> events, List<Share> shares, Originals<Object> originals) {
      call = new Call(shares, now());
      OwnedTopic first = shares.getFirst().topic();
      Throwable failure =
          calls.make(
              () -> {
                // It has waited for other reads.
                List<Event<Object>> current = originals.current(events);
                if (!current.isEmpty()) {
                  exporter.export(current, originals);
                }
              },
              shares.size() == 1 ? hangsOf(first) : 0,
              () -> shares.size() > 1 || lock.get(() -> queue.hasAnyBut(first)));
      call = null;
      if (failure != null && events.size() > 1 && batchWarnings.admits(now())) {
        LOG.warn(
            "The exporter of '{}' has failed, and will get its batch again in parts",
            kind,
            failure);
      }
      return failure;
    }

    /** Returns the part of the share that it has got through. */
    private Share decode(Share share, List<Event<Object>> events) {
      String id = share.topic().id();
      long after = share.slice().after();
      if (after > share.span().after()) {
        events.add(new Event.Gap<>(id, share.span().at(after), Event.Cause.EVICTED));
      }
      int count = 0;
      for (Bytes message : share.slice().messages()) {
        var entry = new TopicEntry(share.after(after + count), message.toArray());
        if (!(entry.open(id, type, parts.codec()) instanceof Event.Published<Object> published)) {
          break;
        }
        events.add(published);
        count++;
      }
      return new Share(
          share.topic(),
          share.span(),
          new TopicLog.Slice(after, share.slice().messages().subList(0, count)));
    }
  }
}
