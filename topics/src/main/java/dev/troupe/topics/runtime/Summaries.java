package dev.troupe.topics.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.Listed;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Tip;
import dev.troupe.process.WorkClass;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.ScanPage;
import dev.troupe.topics.Summary;
import dev.troupe.topics.TopicLimits;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.owner.OwnedKind;
import dev.troupe.topics.wire.TopicEntry;
import dev.troupe.topics.wire.TopicMessage;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads where the durable topics of one kind end, from their seats and without their owners.
 *
 * <p>Invariant: it shows only what is acknowledged. The highest head of a majority has all of that,
 * and at most one block more. If the seats cannot tell, the owner's head decides about that block.
 */
record Summaries(DurableKind<?> logs, Class<?> type, OwnedKind.Parts parts) {
  private static final int LARGEST_PAGE = 512;
  private static final int PAGE_BYTES = 128 << 10;

  CompletableFuture<Map<String, Long>> latestTimes(Collection<String> ids) {
    return onAWorker(logs.find(ids))
        .thenApply(
            found ->
                found.stream()
                    .filter(it -> it.furthest().millis() != 0)
                    .collect(
                        toUnmodifiableMap(Listed::id, it -> it.furthest().millis(), Math::max)));
  }

  CompletableFuture<Summary<Object>> of(
      String id,
      @Nullable Position readThrough,
      @Nullable Position joinedAt,
      Supplier<CompletableFuture<Position>> head) {
    return tipOf(id, head)
        .thenCompose(
            found ->
                found
                    .map(tip -> read(id, tip, readThrough, joinedAt))
                    .orElseGet(() -> completedFuture(new Summary<>(null, 0))));
  }

  CompletableFuture<List<String>> ids(int shard) {
    return onAWorker(logs.list(shard)).thenApply(all -> all.stream().map(Listed::id).toList());
  }

  CompletableFuture<TopicLimits> limitsOf(String id) {
    return find(id)
        .thenApply(found -> found.map(it -> limitsIn(it.furthest())).orElse(TopicLimits.NONE));
  }

  private static TopicLimits limitsIn(Tip tip) {
    return new TopicLimits(
        tip.keptMillis() == 0 ? null : Duration.ofMillis(tip.keptMillis()),
        tip.keptBytes() == 0 ? null : tip.keptBytes());
  }

  CompletableFuture<ScanPage<Object>> scan(
      String id, long after, int enoughBytes, Supplier<CompletableFuture<Position>> head) {
    return tipOf(id, head)
        .thenCompose(
            found ->
                found
                    .filter(tip -> after < tip.last())
                    .map(tip -> scan(id, tip, Math.max(0, after), Math.max(1, enoughBytes)))
                    .orElseGet(() -> completedFuture(new ScanPage<>(List.of(), false))));
  }

  private CompletableFuture<ScanPage<Object>> scan(
      String id, Tip tip, long after, int enoughBytes) {
    return onAWorker(logs.read(id, tip, after, tip.last(), enoughBytes))
        .thenApply(
            page ->
                new ScanPage<>(
                    page.all().stream().map(it -> mustOpen(id, tip, it)).toList(),
                    !page.all().isEmpty() && tip.beforeNext(page.last()) < tip.last()));
  }

  private Event.Published<Object> mustOpen(String id, Tip tip, LogRecord record) {
    if (open(id, tip, record) instanceof Event.Published<Object> published) {
      return published;
    }
    throw new TopicUnavailableException(
        "This node cannot decode the message at offset %d of topic %s. Ask a node that can"
            .formatted(record.offset(), id));
  }

  private CompletableFuture<Optional<Tip>> tipOf(
      String id, Supplier<CompletableFuture<Position>> head) {
    return find(id)
        .thenCompose(
            found ->
                found
                    .map(it -> tipOf(it, head))
                    .orElseGet(() -> completedFuture(Optional.empty())));
  }

  /** It has all that was acknowledged when the log was listed. */
  CompletableFuture<Optional<Tip>> tipOf(Listed log, Supplier<CompletableFuture<Position>> head) {
    return log.mayHaveMore()
        ? head.get().thenCompose(acknowledged -> tipReaching(log.id(), acknowledged))
        : completedFuture(Optional.of(log.tip()));
  }

  /** It asks again, since the block in doubt may have been replaced by then. */
  private CompletableFuture<Optional<Tip>> tipReaching(String id, Position acknowledged) {
    return find(id)
        .thenApply(
            found ->
                found.map(it -> it.mayReach() <= acknowledged.offset() ? it.furthest() : it.tip()));
  }

  private CompletableFuture<Optional<Listed>> find(String id) {
    return onAWorker(logs.find(List.of(id))).thenApply(found -> found.stream().findAny());
  }

  private CompletableFuture<Summary<Object>> read(
      String id, Tip tip, @Nullable Position readThrough, @Nullable Position joinedAt) {
    long withheld = joinedAt == null ? 0 : offsetOf(joinedAt, tip, tip.began());
    long after = Math.max(withheld, readThrough == null ? 0 : offsetOf(readThrough, tip, 0));
    return lastMessage(id, tip, withheld, 0, 1)
        .thenCombine(
            count(id, tip, after, 0),
            (newest, unread) ->
                new Summary<>(
                    newest
                        .filter(it -> it.offset() > withheld)
                        .map(it -> open(id, tip, it))
                        .orElse(null),
                    unread));
  }

  /** It reads back over notices, in pages that grow. */
  private CompletableFuture<Optional<LogRecord>> lastMessage(
      String id, Tip tip, long withheld, long skipped, int records) {
    return onAWorker(logs.newest(id, tip, skipped, records))
        .thenCompose(
            page -> {
              Optional<LogRecord> found =
                  page.reversed().stream().filter(it -> !TopicEntry.isNotice(it)).findFirst();
              return found.isPresent()
                      || page.size() < records
                      || page.getFirst().offset() <= withheld
                  ? completedFuture(found)
                  : lastMessage(
                      id, tip, withheld, skipped + records, Math.min(8 * records, LARGEST_PAGE));
            });
  }

  /** Only the records up to the last notice need be looked at. */
  private CompletableFuture<Long> count(String id, Tip tip, long after, long soFar) {
    if (after >= tip.amended() || soFar > Summary.EXACT_UP_TO) {
      return onAWorker(logs.countAfter(id, tip, after)).thenApply(rest -> soFar + rest);
    }
    return onAWorker(logs.read(id, tip, after, tip.amended(), PAGE_BYTES))
        .thenCompose(
            page ->
                count(
                    id,
                    tip,
                    page.all().isEmpty() ? tip.amended() : page.last(),
                    soFar + page.all().stream().filter(it -> !TopicEntry.isNotice(it)).count()));
  }

  /**
   * A position may lie in the part of its epoch that a restore has lost. One of an epoch that the
   * log does not know stands for {@code ifUnknown}, as it does for the history.
   */
  private static long offsetOf(Position position, Tip tip, long ifUnknown) {
    if (position.epoch() == tip.epoch() || position.epoch() == TopicMessage.Attach.NO_EPOCH) {
      return Math.min(position.offset(), tip.last());
    }
    return tip.endOf(position.epoch()).stream()
        .map(end -> Math.min(end, position.offset()))
        .findAny()
        .orElse(ifUnknown);
  }

  Event.@Nullable Published<Object> open(String id, Tip tip, LogRecord record) {
    var position = new Position(tip.epochAt(record.offset()), record.offset());
    var entry = new TopicEntry(position, TopicEntry.of(record).toArray());
    return entry.open(id, type, parts.codec()) instanceof Event.Published<Object> it ? it : null;
  }

  /** The log's thread must run neither an application's stages nor its constructors. */
  private <T> CompletableFuture<T> onAWorker(CompletableFuture<T> read) {
    WorkClass workClass = WorkClass.current();
    return read.handleAsync(
        (found, failure) -> {
          if (failure != null) {
            throw new TopicUnavailableException(
                "Too few of a topic's disks are in reach; try again");
          }
          return found;
        },
        task -> parts.engine().execute(workClass, task));
  }
}
