package dev.troupe.topics.runtime;

import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Records;
import dev.troupe.log.runtime.Tip;
import dev.troupe.process.spi.TaskEngine;
import dev.troupe.topics.Event;
import dev.troupe.topics.Originals;
import dev.troupe.topics.Position;
import dev.troupe.topics.TopicUnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes what some durable topics keep to this node's exporter once more. It reads their seats, and
 * moves no mark, so the topics and their own export go on undisturbed. It blocks.
 *
 * <p>Invariant: a topic is done only once all that was acknowledged at the start has been exported,
 * and then every notice since. A notice that the owner has exported meanwhile would otherwise be
 * undone by the older copy of its message.
 */
public final class Reexport {
  /** So many topics share a batch. */
  public static final int TOPICS_AT_ONCE = 128;

  private static final int BYTES_A_BATCH = 1 << 20;
  private static final Duration NO_END = Duration.ofNanos(Long.MAX_VALUE);
  private static final Duration LONGEST_CALL = Duration.ofMinutes(1);

  /** If so many topics fail in a row, it is not their fault. */
  private static final int FAILURES_OF_AN_OUTAGE = 8;

  /** What it needs of a kind that has an exporter. */
  record Source(
      Summaries disks,
      Function<String, CompletableFuture<Position>> heads,
      BiFunction<List<Event<Object>>, Originals<Object>, CompletableFuture<Boolean>> exporter,
      ExportHold hold,
      TaskEngine engine) {
    /** It has nothing for a topic that has no log. */
    CompletableFuture<Map<String, Tip>> tipsOf(Collection<String> ids) {
      var tips = new ConcurrentHashMap<String, Tip>();
      return disks
          .logs()
          .find(List.copyOf(ids))
          .thenCompose(
              logs ->
                  CompletableFuture.allOf(
                      logs.stream()
                          .map(
                              log ->
                                  disks
                                      .tipOf(log, () -> heads.apply(log.id()))
                                      .thenAccept(
                                          tip -> tip.ifPresent(it -> tips.put(log.id(), it))))
                          .toArray(CompletableFuture<?>[]::new)))
          .thenApply(_ -> tips);
    }
  }

  /**
   * What one run has done.
   *
   * @param failed the topics that it has given up, each with the cause
   * @param unfinished the first topic that there was no time to finish, if any
   * @param after the offset up to which that one is exported
   */
  public record Outcome(
      long messages, Map<String, String> failed, @Nullable String unfinished, long after) {}

  private static final class Topic {
    final String id;
    long after;

    /** Null if the next is to be asked for. */
    @Nullable Tip tip;

    boolean isPastTheStart;
    boolean hasExported;

    Topic(String id, long after) {
      this.id = id;
      this.after = after;
    }
  }

  private record Share(
      Topic topic, List<Event<Object>> events, long through, @Nullable String flaw) {}

  private final Source source;
  private final long sinceMillis;
  private final Map<String, Topic> open = new LinkedHashMap<>();
  private final Map<String, String> failed = new LinkedHashMap<>();
  private long messages;

  Reexport(Source source, long sinceMillis) {
    this.source = source;
    this.sinceMillis = sinceMillis;
  }

  /**
   * Exports these topics above an offset, for about so long at most. Call it once.
   *
   * @throws CompletionException if the disks are out of reach, or the exporter fails for all
   */
  public Outcome run(List<String> ids, long after, Duration time) {
    long began = System.nanoTime();
    ids.forEach(id -> open.put(id, new Topic(id, after)));
    while (findTips()) {
      exportABatch();
      if (System.nanoTime() - began >= time.toNanos() && !open.isEmpty()) {
        Topic first = open.values().iterator().next();
        return new Outcome(messages, failed, first.id, first.after);
      }
    }
    return new Outcome(messages, failed, null, 0);
  }

  ExportHold hold() {
    return source.hold();
  }

  /**
   * See {@link dev.troupe.topics.TopicKind#exportAgain}. Call it once, in place of {@link #run}.
   */
  void runToTheEnd(List<String> ids) {
    String failure = null;
    for (int from = 0; from < ids.size() && failure == null; from += TOPICS_AT_ONCE) {
      try {
        var _ = run(ids.subList(from, Math.min(ids.size(), from + TOPICS_AT_ONCE)), 0, NO_END);
      } catch (CompletionException outage) {
        failure = String.valueOf(outage.getCause());
        failed.putIfAbsent(ids.get(from), failure);
      }
    }
    source.hold().onTried(ids, failed);
    if (failure != null || !failed.isEmpty()) {
      throw new TopicUnavailableException(
          "Not all was exported again: " + (failure != null ? failure : failed));
    }
  }

  /**
   * Up to which offset a reader at this position has what the topic has now. A restore may have
   * lost the position or its whole epoch, and given its offset again.
   */
  public long offsetOf(String id, Position position) {
    if (!(source.tipsOf(List.of(id)).join().get(id) instanceof Tip tip)) {
      return 0;
    }
    long end = tip.epoch() == position.epoch() ? tip.last() : tip.endOf(position.epoch()).orElse(0);
    return Math.min(end, position.offset());
  }

  /** Drops the topics that are done, and returns whether any is left. */
  private boolean findTips() {
    List<String> ids =
        open.values().stream().filter(it -> it.tip == null).map(it -> it.id).toList();
    if (!ids.isEmpty()) {
      source
          .tipsOf(ids)
          .join()
          .forEach((id, tip) -> Objects.requireNonNull(open.get(id)).tip = tip);
      open.values().removeIf(it -> it.tip == null || it.tip.last() <= it.after);
    }
    return !open.isEmpty();
  }

  private void exportABatch() {
    int bytes = BYTES_A_BATCH / open.size();
    var reads = new LinkedHashMap<Topic, CompletableFuture<Records>>();
    for (Topic topic : open.values()) {
      Tip tip = Objects.requireNonNull(topic.tip);
      reads.put(
          topic,
          source.disks().logs().read(topic.id, tip.revealing(), topic.after, tip.last(), bytes));
    }
    var shares = new ArrayList<Share>();
    reads.forEach((topic, read) -> shares.add(decode(topic, read.join())));
    if (export(shares.stream().flatMap(it -> it.events().stream()).toList()) == null) {
      shares.forEach(this::onExported);
      return;
    }
    int inARow = 0;
    for (Share share : shares) {
      Throwable failure = export(share.events());
      inARow = failure != null ? inARow + 1 : share.events().isEmpty() ? inARow : 0;
      if (failure == null) {
        onExported(share);
      } else if (inARow < FAILURES_OF_AN_OUTAGE) {
        giveUp(share.topic(), "the exporter fails: " + failure);
      } else {
        throw new CompletionException(new IllegalStateException("The exporter fails: " + failure));
      }
    }
  }

  private Share decode(Topic topic, Records records) {
    Tip tip = Objects.requireNonNull(topic.tip);
    var events = new ArrayList<Event<Object>>();
    for (LogRecord record : records.all()) {
      if (!(source.disks().open(topic.id, tip, record) instanceof Event.Published<Object> it)) {
        return new Share(
            topic, events, record.offset() - 1, "this node cannot decode the next message");
      }
      if (it.isNotice() || (!topic.isPastTheStart && it.timeMillis() >= sinceMillis)) {
        events.add(it);
      }
    }
    return new Share(topic, events, records.last(), null);
  }

  private void onExported(Share share) {
    Topic topic = share.topic();
    messages += share.events().size();
    topic.after = share.through();
    topic.hasExported |= !share.events().isEmpty();
    if (share.flaw() != null) {
      giveUp(topic, share.flaw());
    } else if (topic.after >= Objects.requireNonNull(topic.tip).last()) {
      if (!topic.hasExported) {
        open.remove(topic.id);
      }
      topic.tip = null;
      topic.isPastTheStart = true;
      topic.hasExported = false;
    }
  }

  private void giveUp(Topic topic, String why) {
    var at = new Position(Objects.requireNonNull(topic.tip).epochAt(topic.after), topic.after);
    failed.put(topic.id, "after " + at + " " + why);
    open.remove(topic.id);
  }

  /** Returns what the exporter has thrown. */
  private @Nullable Throwable export(List<Event<Object>> events) {
    try {
      if (!events.isEmpty()) {
        var readAt = new HashMap<String, Long>();
        open.values().stream()
            .filter(it -> it.tip != null)
            .forEach(it -> readAt.put(it.id, Objects.requireNonNull(it.tip).last()));
        source
            .exporter()
            .apply(events, new StoredOriginals(source, readAt))
            .orTimeout(LONGEST_CALL.toNanos(), TimeUnit.NANOSECONDS)
            .join();
      }
      return null;
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof TimeoutException) {
        throw new CompletionException(
            new IllegalStateException("The exporter does not return", failure));
      }
      return Objects.requireNonNullElse(failure.getCause(), failure);
    }
  }
}
