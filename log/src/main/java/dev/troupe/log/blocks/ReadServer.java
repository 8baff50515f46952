package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.seat.LossMark;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Asked;
import dev.troupe.log.wire.LogMessage.Replied;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.process.HeapShare;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers the {@linkplain LogQuestion questions} that this node's seats are asked. */
public final class ReadServer {
  private static final int NAMES_A_PAGE = 1024;
  private static final int BYTES_A_PAGE = 1 << 20;

  /** A small question can have a large answer, so the asker's bounds do not bound these. */
  private static final long MOST_UNSENT_BYTES = 32 << 20;

  /** For the pages that have been read and not yet sent, beside one of each thread of the store. */
  private static final long MOST_READ_BYTES = Math.max(16 << 20, HeapShare.PROTOCOL_INBOX.bytes());

  /** The askers' own bounds are enough for such pages. */
  private static final long UNCOUNTED_BYTES = 16 << 10;

  private final AtomicLong readBytes = new AtomicLong();
  private final Host<LogMessage> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final OfferServer offers;
  private final LossMark lossMark;

  public ReadServer(
      Host<LogMessage> host,
      LogSeats seats,
      StorePipeline store,
      OfferServer offers,
      LossMark lossMark) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.offers = offers;
    this.lossMark = lossMark;
  }

  public void onAsked(NodeId from, Asked asked) {
    int shard = asked.shard();
    boolean serves = seats.serves(shard, asked.roster());
    boolean hasForgotten = lossMark.isSet();
    switch (asked.question()) {
      case LogQuestion.Fetch fetch when hasRoomFor(from) ->
          answerCounted(
              from,
              asked,
              entries -> entries.blocks().read(shard, fetch, serves).havingForgotten(hasForgotten));
      case LogQuestion.Strays(LogQuestion.Fetch gap) when serves ->
          answer(
              from,
              asked,
              entries -> new LogReply.Fetched(entries.blocks().lowestIn(shard, gap), 0, true, 0));
      case LogQuestion.Offer _, LogQuestion.Mentions _, LogQuestion.Returned _ ->
          offers.onAsked(from, asked);
      case LogQuestion.Names names when serves && seats.counts(shard) ->
          answer(from, asked, entries -> list(entries, shard, names));
      case LogQuestion.Ends(List<Bytes> names) when serves && seats.counts(shard) ->
          answer(from, asked, entries -> ends(entries, shard, names));
      case LogQuestion.Newer(Bytes name, Version than) when serves ->
          answer(
              from,
              asked,
              entries ->
                  new LogReply.Latest(
                      Optional.of(entries.get(shard, name))
                          .filter(it -> it.head().version().isAbove(than))));
      default -> reply(from, asked, Questions.NONE);
    }
  }

  private static LogReply list(Entries entries, int shard, LogQuestion.Names names) {
    List<SeatEntry> found = new ArrayList<>();
    var progress =
        new Object() {
          int count;
          long bytes;
          Optional<Bytes> through = Optional.empty();
        };
    entries.scan(
        shard,
        names.after(),
        entry -> {
          if (!entry.name().startsWith(names.prefix())) {
            return false;
          }
          if (names.withState()) {
            if (entry.head().state().length() > 0) {
              found.add(new SeatEntry(entry.name(), entry.promise(), Head.NONE));
            }
          } else if (entry.head().chain() instanceof Chain chain) {
            found.add(bare(entry, chain));
          }
          progress.bytes += entry.weight();
          if (++progress.count >= NAMES_A_PAGE || progress.bytes >= BYTES_A_PAGE) {
            progress.through = Optional.of(entry.name());
          }
          return progress.through.isEmpty();
        });
    return new LogReply.Named(found, progress.through);
  }

  /** A name without a chain is told of too, since its head may be the highest. */
  private static LogReply ends(Entries entries, int shard, List<Bytes> names) {
    List<SeatEntry> found =
        names.stream()
            .map(name -> entries.get(shard, name))
            .map(entry -> bare(entry, entry.head().chain()))
            .toList();
    return new LogReply.Named(found, Optional.empty());
  }

  /** Without its state and records. */
  private static SeatEntry bare(SeatEntry entry, @Nullable Chain chain) {
    Head head = Head.NONE.with(entry.head().version());
    return new SeatEntry(
        entry.name(), entry.promise(), chain == null ? head : head.with(chain.withoutRecords()));
  }

  private void answer(NodeId to, Asked asked, Function<Entries, LogReply> work) {
    submit(
        to,
        asked,
        work,
        it -> reply(to, asked, hasRoomFor(to) ? it : Questions.NONE),
        () -> reply(to, asked, Questions.NONE));
  }

  /**
   * A page counts from its read until this thread has passed it on. An answer to this node itself
   * is in no stream's backlog, and takes one more step.
   */
  private void answerCounted(NodeId to, Asked asked, Function<Entries, LogReply.Fetched> read) {
    var counted = new AtomicLong();
    Consumer<LogReply> end =
        reply -> {
          reply(to, asked, hasRoomFor(to) ? reply : Questions.NONE);
          if (counted.get() > 0) {
            host.execute(() -> readBytes.addAndGet(-counted.get()));
          }
        };
    Function<Entries, LogReply> work =
        entries -> {
          if (readBytes.get() >= MOST_READ_BYTES) {
            return Questions.NONE;
          }
          LogReply.Fetched page = read.apply(entries);
          long bytes = page.blocks().stream().mapToLong(Block::weight).sum();
          if (bytes > UNCOUNTED_BYTES) {
            counted.set(bytes);
            readBytes.addAndGet(bytes);
          }
          return page;
        };
    submit(to, asked, work, end, () -> end.accept(Questions.NONE));
  }

  private void submit(
      NodeId to,
      Asked asked,
      Function<Entries, LogReply> work,
      Consumer<LogReply> done,
      Runnable failed) {
    JobPriority priority = asked.isAwaited() ? JobPriority.READ : JobPriority.REPAIR;
    store.rows().submitFor(to, asked.shard(), priority, work, done, failed);
  }

  /** Many questions may be let in before the first is answered, so ask again for each answer. */
  private boolean hasRoomFor(NodeId asker) {
    return host.backlog(asker, Lane.BULK) < MOST_UNSENT_BYTES;
  }

  private void reply(NodeId to, Asked asked, LogReply reply) {
    host.send(to, Lane.BULK, new Replied(asked.id(), reply));
  }
}
