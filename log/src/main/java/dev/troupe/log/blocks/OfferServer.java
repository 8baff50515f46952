package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.protocol.Lane;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.time.LogTiming;
import dev.troupe.log.wire.LogMessage;
import dev.troupe.log.wire.LogMessage.Asked;
import dev.troupe.log.wire.LogMessage.Replied;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogQuestion.Mention;
import dev.troupe.log.wire.LogReply;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Answers the {@link Handback}s of spares, and takes {@link ReturnedShards}. Only a few pages of
 * groups that have all their seats are in the store's queue at a time, so the work of a group that
 * has lost one waits behind little.
 */
public final class OfferServer {
  private static final int PAGES_AT_ONCE = 4;
  private static final int MOST_WAITING = 256;

  /** A holder's word that it owes commits holds for so long. */
  private static final long OWED_NANOS = LogTiming.TELL_OF_MISSED.multipliedBy(8).toNanos();

  /** Then it hears the spares all the same, since they may have what no holder owes. */
  private static final long LONGEST_OWED_NANOS = Duration.ofMinutes(1).toNanos();

  private final Host<LogMessage> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;
  private final FullDisks fullDisks;
  private final Repairs repairs;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int running;
  private int urgent;
  private long owedSince;
  private long owedUntil;

  public OfferServer(
      Host<LogMessage> host,
      LogSeats seats,
      StorePipeline store,
      Questions questions,
      FullDisks fullDisks,
      Repairs repairs) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
    this.fullDisks = fullDisks;
    this.repairs = repairs;
    owedUntil = host.nanoTime();
  }

  /** A holder has commits that it has yet to send here. */
  public void onOwing() {
    long now = host.nanoTime();
    owedSince = now - owedUntil < 0 ? owedSince : now;
    owedUntil = now + OWED_NANOS;
  }

  /** A spare's head would overtake those commits, and leave a gap in their place. */
  private boolean awaitsCommits() {
    long now = host.nanoTime();
    return now - owedUntil < 0 && now - owedSince < LONGEST_OWED_NANOS;
  }

  void onAsked(NodeId from, Asked asked) {
    Consumer<LogReply> reply = it -> host.send(from, Lane.BULK, new Replied(asked.id(), it));
    if (!seats.serves(asked.shard(), asked.roster())
        || !questions.absentFrom(seats.roster(asked.shard()).seats()).isEmpty()) {
      urgent++;
      answer(from, asked, reply.andThen(_ -> urgent--));
    } else if (waiting.size() < MOST_WAITING) {
      waiting.add(() -> answer(from, asked, reply.andThen(_ -> host.execute(this::onPageEnded))));
      startMore();
    } else {
      reply.accept(Questions.NONE);
    }
  }

  private void onPageEnded() {
    running--;
    startMore();
  }

  private void startMore() {
    int most = urgent > 0 || repairs.hasShortGroups() ? 1 : PAGES_AT_ONCE;
    while (running < most && waiting.poll() instanceof Runnable next) {
      running++;
      next.run();
    }
  }

  private void answer(NodeId from, Asked asked, Consumer<LogReply> reply) {
    int shard = asked.shard();
    boolean serves = seats.serves(shard, asked.roster());
    switch (asked.question()) {
      case LogQuestion.Offer(List<SeatEntry> all) when serves ->
          merge(
              from,
              shard,
              all,
              () -> tellHowWhole(from, shard, mentionsOf(all), true, reply),
              reply);
      case LogQuestion.Mentions(List<Mention> all)
          when serves && !awaitsCommits() && !fullDisks.isFull() ->
          tellHowWhole(from, shard, all, false, reply);
      case LogQuestion.Returned returned when serves && seats.hasUnacceptedLoss(shard) ->
          merge(from, shard, returned.entries(), () -> take(from, shard, returned, reply), reply);
      default -> reply.accept(Questions.NONE);
    }
  }

  private static List<Mention> mentionsOf(List<SeatEntry> offered) {
    return offered.stream()
        .map(it -> new Mention(it.digest(), Objects.requireNonNull(it.head().chain())))
        .toList();
  }

  private void merge(
      NodeId from, int shard, List<SeatEntry> offered, Runnable then, Consumer<LogReply> reply) {
    store.submitFor(
        from,
        JobPriority.REPAIR,
        heads -> {
          offered.forEach(it -> heads.merge(shard, it));
          return true;
        },
        _ -> then.run(),
        () -> reply.accept(Questions.NONE));
  }

  private void take(
      NodeId from, int shard, LogQuestion.Returned returned, Consumer<LogReply> reply) {
    boolean isHome = seats.isHome(shard);
    store
        .rows()
        .submitFor(
            from,
            shard,
            JobPriority.REPAIR,
            entries ->
                returned.entries().stream()
                    .map(
                        it ->
                            isHome
                                ? entries.returns().take(shard, it, returned.blocks())
                                : Long.MAX_VALUE)
                    .toList(),
            through -> {
              reply.accept(new LogReply.Whole(through));
              if (returned.isLast()) {
                returned.entries().forEach(it -> repairs.lookAt(shard, it.name()));
              }
            },
            () -> reply.accept(Questions.NONE));
  }

  private void tellHowWhole(
      NodeId from, int shard, List<Mention> all, boolean areMerged, Consumer<LogReply> reply) {
    Consumer<List<Long>> answer =
        through -> {
          reply.accept(new LogReply.Whole(through));
          for (int i = 0; i < all.size(); i++) {
            long whole = through.get(i);
            if (whole != LogReply.Whole.BEHIND) {
              Mention it = all.get(i);
              repairs.onCommit(shard, it.digest().name(), whole < it.chain().newest().after());
            }
          }
        };
    store
        .rows()
        .submitFor(
            from,
            shard,
            JobPriority.REPAIR,
            entries -> all.stream().map(it -> wholeThrough(entries, shard, it, areMerged)).toList(),
            answer,
            () -> reply.accept(Questions.NONE));
  }

  private static long wholeThrough(Entries entries, int shard, Mention theirs, boolean isMerged) {
    Bytes name = theirs.digest().name();
    return isMerged || !entries.blocks().isBehind(shard, theirs.digest())
        ? entries.blocks().wholeThrough(shard, name, theirs.chain())
        : LogReply.Whole.BEHIND;
  }
}
