package dev.troupe.topics.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.troupe.log.runtime.DurableKind;
import dev.troupe.log.runtime.Listed;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Records;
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
import java.io.Serial;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads where the durable topics of one kind end, from their seats and without their owners.
 *
 * <p>Invariant: it shows only what is acknowledged. The highest head of a majority has all of that,
 * and at most one block more. If the seats cannot tell, the owner's head decides about that block.
 */
final class Summaries {
  private static final int PAGE_BYTES = 128 << 10;

  /** Each takes up to 24 kB. */
  private static final int MOST_CENSUSES = 256;

  /** A read has met a record that was cleared after its head was found. */
  private static final class OldHead extends RuntimeException {
    @Serial private static final long serialVersionUID = 1;
  }

  private final DurableKind<?> logs;
  private final Class<?> type;
  private final OwnedKind.Parts parts;

  /** By id, the last used last. It guards itself. */
  private final LinkedHashMap<String, MessageCensus> censuses = new LinkedHashMap<>();

  Summaries(DurableKind<?> logs, Class<?> type, OwnedKind.Parts parts) {
    this.logs = logs;
    this.type = type;
    this.parts = parts;
  }

  DurableKind<?> logs() {
    return logs;
  }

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
    return atItsTip(id, head, new Summary<>(null, 0), tip -> read(id, tip, readThrough, joinedAt));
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

  /**
   * It passes over nothing that could come back.
   *
   * @param cut asks the owner to commit that all up to a position has expired
   */
  CompletableFuture<ScanPage<Object>> scan(
      String id,
      long after,
      int enoughBytes,
      Supplier<CompletableFuture<Position>> head,
      Function<Position, CompletableFuture<?>> cut) {
    var none = new ScanPage<>(List.of(), false);
    return atItsTip(
        id,
        head,
        none,
        tip ->
            after < tip.last()
                ? scan(id, tip.revealing(), Math.max(0, after), Math.max(1, enoughBytes), cut)
                : completedFuture(none));
  }

  private CompletableFuture<ScanPage<Object>> scan(
      String id,
      Tip tip,
      long after,
      int enoughBytes,
      Function<Position, CompletableFuture<?>> cut) {
    return onAWorker(logs.read(id, tip, after, tip.last(), enoughBytes))
        .thenCompose(page -> endDoubt(id, tip, after, page, cut).thenApply(_ -> page))
        .thenApply(
            page ->
                new ScanPage<>(
                    unlessCleared(page.all()).stream().map(it -> mustOpen(id, tip, it)).toList(),
                    !page.all().isEmpty() && tip.beforeNext(page.last()) < tip.last()));
  }

  private CompletableFuture<Boolean> endDoubt(
      String id, Tip tip, long after, Records page, Function<Position, CompletableFuture<?>> cut) {
    OptionalLong doubt = tip.doubtIn(after, page);
    return doubt.isEmpty()
        ? completedFuture(true)
        : cut.apply(new Position(tip.epoch(), doubt.getAsLong()))
            .thenCompose(_ -> checkCut(id, doubt.getAsLong()));
  }

  private CompletableFuture<Boolean> checkCut(String id, long offset) {
    return find(id)
        .thenApply(
            found -> {
              if (found.filter(it -> it.tip().isCutThrough(offset)).isEmpty()) {
                throw new TopicUnavailableException(
                    "A disk may still have expired messages of topic %s, and its owner cannot rule that out; try again once all nodes are upgraded"
                        .formatted(id));
              }
              return true;
            });
  }

  private Event.Published<Object> mustOpen(String id, Tip tip, LogRecord record) {
    if (open(id, tip, record) instanceof Event.Published<Object> published) {
      return published;
    }
    throw new TopicUnavailableException(
        "This node cannot decode the message at offset %d of topic %s. Ask a node that can"
            .formatted(record.offset(), id));
  }

  /** Only the owner can finish a clearing that few seats know of, so a second try asks it. */
  private <T> CompletableFuture<T> atItsTip(
      String id,
      Supplier<CompletableFuture<Position>> head,
      T ifNone,
      Function<Tip, CompletableFuture<T>> read) {
    Function<Optional<Tip>, CompletableFuture<T>> readIfAny =
        tip -> tip.map(read).orElseGet(() -> completedFuture(ifNone));
    CompletableFuture<T> first =
        find(id)
            .thenCompose(
                found ->
                    found
                        .map(it -> tipOf(it, head))
                        .orElseGet(() -> completedFuture(Optional.empty())))
            .thenCompose(readIfAny);
    CompletableFuture<T> second =
        ifHeadIsOld(
            first, () -> head.get().thenCompose(it -> tipReaching(id, it)).thenCompose(readIfAny));
    return ifHeadIsOld(
        second,
        () ->
            failedFuture(
                new TopicUnavailableException(
                    "Topic %s is being cleared; try again".formatted(id))));
  }

  private static <T> CompletableFuture<T> ifHeadIsOld(
      CompletableFuture<T> read, Supplier<CompletableFuture<T>> instead) {
    return read.exceptionallyCompose(
        failure -> failure.getCause() instanceof OldHead ? instead.get() : failedFuture(failure));
  }

  /** Every entry has a first byte, and a read leaves out what its tip knows to be cleared. */
  private static List<LogRecord> unlessCleared(List<LogRecord> page) {
    if (page.stream().anyMatch(it -> it.payload().length() == 0)) {
      throw new OldHead();
    }
    return page;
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
    return lastMessage(id, tip, withheld, tip.last(), 1)
        .thenCombine(
            count(id, tip, after),
            (newest, unread) ->
                new Summary<>(newest.map(it -> open(id, tip, it)).orElse(null), unread));
  }

  /** Above the last notice, only a hole or a later withdrawal makes it read more than one. */
  private CompletableFuture<Optional<LogRecord>> lastMessage(
      String id, Tip tip, long withheld, long through, int count) {
    if (through <= withheld) {
      return completedFuture(Optional.empty());
    }
    if (through > tip.amended()) {
      return lastAmong(id, tip, withheld, through, count);
    }
    return censusOf(id, tip)
        .newestBetween(withheld, through)
        .thenCompose(newest -> lastAmong(id, tip, withheld, newest, 1));
  }

  private CompletableFuture<Optional<LogRecord>> lastAmong(
      String id, Tip tip, long withheld, long through, int count) {
    return readBack(id, tip, withheld, through, count)
        .thenCompose(
            page -> {
              Optional<LogRecord> found =
                  page.reversed().stream().filter(it -> !TopicEntry.isNotice(it)).findFirst();
              return found.isPresent() || page.isEmpty()
                  ? completedFuture(found)
                  : lastMessage(id, tip, withheld, page.getFirst().offset() - 1, 2 * page.size());
            });
  }

  private CompletableFuture<Long> count(String id, Tip tip, long after) {
    return onAWorker(logs.keptAfter(id, tip, after))
        .thenCompose(
            first ->
                first >= tip.amended()
                    ? completedFuture(tip.countBetween(first, tip.last()))
                    : censusOf(id, tip)
                        .countAfter(first)
                        .thenApply(it -> it + tip.countBetween(tip.amended(), tip.last())));
  }

  private MessageCensus censusOf(String id, Tip tip) {
    MessageCensus.Pages pages =
        (through, count) -> readBack(id, tip.revealing(), 0, through, count);
    synchronized (censuses) {
      MessageCensus last = censuses.get(id);
      MessageCensus census =
          last != null && last.isOf(tip)
              ? last
              : new MessageCensus(tip, last, pages, PAGE_BYTES, parts.codec());
      censuses.putLast(id, last != null && last.isLaterThan(tip) ? last : census);
      if (censuses.size() > MOST_CENSUSES) {
        censuses.pollFirstEntry();
      }
      return census;
    }
  }

  private CompletableFuture<List<LogRecord>> readBack(
      String id, Tip tip, long after, long through, int count) {
    return onAWorker(logs.readBack(id, tip, after, through, count, PAGE_BYTES))
        .thenApply(Summaries::unlessCleared);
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
