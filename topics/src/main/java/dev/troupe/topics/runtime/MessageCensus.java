package dev.troupe.topics.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.log.runtime.Tip;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Summary;
import dev.troupe.topics.wire.TopicEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which records of a revised topic are messages, from its last notice down and as far as a reader
 * has needed. All of a node's summaries share it, so each record is read once, and only one page at
 * a time. The next notice begins a new census, which reads down to this one and takes it over.
 * Thread-safe.
 */
final class MessageCensus {
  private static final int FIRST_PAGE = 8;
  private static final int LARGEST_PAGE = 2048;

  /** See {@link dev.troupe.log.runtime.DurableKind#readBack}. */
  interface Pages {
    CompletableFuture<List<LogRecord>> readBack(long through, int count);
  }

  /** The messages above {@code after} and up to {@code through}, newest first. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Stretch(long after, long through, long[] messages) {
    boolean isFull() {
      return messages.length > Summary.EXACT_UP_TO;
    }

    LongStream above(long offset) {
      return LongStream.of(messages).takeWhile(it -> it > offset);
    }

    /** It goes no further down than it must to be full. */
    Stretch downTo(long offset, LongStream more) {
      long[] all =
          LongStream.concat(LongStream.of(messages), more).limit(Summary.EXACT_UP_TO + 1).toArray();
      return new Stretch(
          all.length > Summary.EXACT_UP_TO ? all[all.length - 1] - 1 : offset, through, all);
    }

    Stretch without(Set<Long> gone) {
      return new Stretch(
          after, through, LongStream.of(messages).filter(it -> !gone.contains(it)).toArray());
    }
  }

  private final Tip tip;
  private final Pages pages;
  private final int pageBytes;
  private final Codec codec;
  private final @Nullable Stretch predecessor;
  private Stretch known;

  /** Until it is taken over: the predecessor, less what the notices read so far have withdrawn. */
  private @Nullable Stretch inherited;

  private CompletableFuture<?> reading = CompletableFuture.completedFuture(true);
  private int nextCount = FIRST_PAGE;

  MessageCensus(Tip tip, @Nullable MessageCensus before, Pages pages, int pageBytes, Codec codec) {
    this.tip = tip;
    this.pages = pages;
    this.pageBytes = pageBytes;
    this.codec = codec;
    known = new Stretch(tip.amended(), tip.amended(), new long[0]);
    Stretch left = before != null && before.tip.epoch() == tip.epoch() ? before.legacy() : null;
    inherited = predecessor = left != null && left.through <= tip.amended() ? left : null;
  }

  boolean isOf(Tip other) {
    return tip.epoch() == other.epoch()
        && tip.amended() == other.amended()
        && tip.isAmending() == other.isAmending();
  }

  boolean isLaterThan(Tip other) {
    return tip.epoch() == other.epoch() && tip.amended() >= other.amended() && !tip.isAmending();
  }

  /** The offset of the newest message in a range, or one that the message is not above. */
  CompletableFuture<Long> newestBetween(long after, long through) {
    return readUntil(it -> it.after <= after || it.above(after).anyMatch(at -> at <= through))
        .thenApply(
            it ->
                it.above(after)
                    .filter(at -> at <= through)
                    .findFirst()
                    .orElse(Math.min(through, it.after)));
  }

  /** Up to the last notice. See {@link Summary#EXACT_UP_TO}. */
  CompletableFuture<Long> countAfter(long after) {
    return readUntil(it -> it.after <= after)
        .thenApply(it -> it.above(after).count() + Math.max(0, tip.countBetween(after, it.after)));
  }

  /** What was read while amendments were on their way may lack them. */
  private synchronized @Nullable Stretch legacy() {
    return tip.isAmending() ? predecessor : known;
  }

  private CompletableFuture<Stretch> readUntil(Predicate<Stretch> isEnough) {
    CompletableFuture<?> page;
    synchronized (this) {
      if (known.isFull() || isEnough.test(known)) {
        return CompletableFuture.completedFuture(known);
      }
      if (reading.isDone()) {
        reading = pages.readBack(known.after, nextCount).thenAccept(this::onPage);
      }
      page = reading;
    }
    return page.thenCompose(_ -> readUntil(isEnough));
  }

  private synchronized void onPage(List<LogRecord> page) {
    long after = page.isEmpty() ? 0 : page.getFirst().offset() - 1;
    known =
        known.downTo(
            after,
            page.reversed().stream()
                .filter(it -> !TopicEntry.isNotice(it))
                .mapToLong(LogRecord::offset));
    if (inherited != null) {
      inherited = inherited.without(withdrawnIn(page));
      if (after <= inherited.through) {
        if (after > inherited.after) {
          known = known.downTo(inherited.after, inherited.above(0).filter(it -> it <= after));
        }
        inherited = null;
      }
    }
    long bytes = page.stream().mapToLong(it -> it.payload().length()).sum();
    long growth = Math.clamp(pageBytes / (bytes + 1), 1, 8);
    nextCount = Math.clamp(growth * page.size(), 1, LARGEST_PAGE);
  }

  private Set<Long> withdrawnIn(List<LogRecord> page) {
    var all = new HashSet<Long>();
    for (LogRecord record : page) {
      if (TopicEntry.isNotice(record)
          && TopicEntry.Front.of(record.payload(), codec).revision()
              instanceof Revision.Withdrawal(List<Long> offsets)) {
        all.addAll(offsets);
      }
    }
    return all;
  }
}
