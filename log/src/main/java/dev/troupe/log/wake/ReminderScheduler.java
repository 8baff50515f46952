package dev.troupe.log.wake;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.blocks.Questions;
import dev.troupe.log.blocks.QuorumRead;
import dev.troupe.log.blocks.Repairs;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.ReminderIndex.Due;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.LogQuestion;
import dev.troupe.log.wire.LogReply.Latest;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Has a process started when its reminder is due. The process then delivers that to itself.
 *
 * <p><b>Invariant: a seat that has an overdue head goes on until it has a higher one.</b> Whatever
 * head an opening can find is on a seat that votes, so no reminder depends on any one node. A seat
 * may have missed the commit that took the reminder away, so it asks the others first.
 *
 * <p>Only for speed, a shard's first seat also starts each process once as soon as it is due.
 */
public final class ReminderScheduler {
  private static final Duration BETWEEN_PROMPT_PASSES = Duration.ofMillis(500);
  private static final Duration BETWEEN_FULL_PASSES = Duration.ofSeconds(5);
  private static final long OVERDUE_MILLIS = 2000;
  private static final int NAMES_A_PAGE = 512;

  /** So that processes which cannot start do not hold up the others. */
  private static final Duration FOR_A_PAGE = Duration.ofSeconds(1);

  private record Found(List<Due> byTimeOfDay, List<Due> bySteadyClock) {}

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;
  private final Repairs repairs;
  private final LongSupplier wallMillis;

  private final SetBackDelays setBack = new SetBackDelays();

  /** Bounded by the pages that can begin while one start may take. */
  private final Set<Bytes> waking = new HashSet<>();

  public ReminderScheduler(
      Host<?> host,
      LogSeats seats,
      StorePipeline store,
      Questions questions,
      Repairs repairs,
      LongSupplier wallMillis) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
    this.repairs = repairs;
    this.wallMillis = wallMillis;
  }

  /** {@code starter} has the process of a name started, and ends either way in a bounded time. */
  public void start(Function<String, CompletionStage<?>> starter) {
    new Pass(starter, false).later();
    new Pass(starter, true).later();
  }

  private static Optional<SeatEntry> newerIn(Map<NodeId, Latest> replies) {
    return replies.values().stream().flatMap(it -> it.entry().stream()).reduce(SeatEntry::merge);
  }

  /**
   * Goes through the reminder index a page at a time: all of it, or else what has come due since.
   */
  private final class Pass {
    private final Function<String, CompletionStage<?>> starter;
    private final boolean isFull;
    private Due reached = Due.before(0);

    Pass(Function<String, CompletionStage<?>> starter, boolean isFull) {
      this.starter = starter;
      this.isFull = isFull;
    }

    void later() {
      host.schedule(isFull ? BETWEEN_FULL_PASSES : BETWEEN_PROMPT_PASSES, this::readPage);
    }

    private void readPage() {
      if (seats.shards() == 0) {
        later();
        return;
      }
      Due after = reached;
      long now = wallMillis.getAsLong();
      long nanoTime = host.nanoTime();
      long end = now - (isFull ? OVERDUE_MILLIS : 0);
      store
          .rows()
          .submitToAll(
              JobPriority.READ,
              entries -> {
                entries.indexReminders();
                return true;
              },
              _ -> readIndex(after, end, now, nanoTime),
              this::later);
    }

    /** The index is of all stripes, so any of them can read it. */
    private void readIndex(Due after, long end, long now, long nanoTime) {
      store
          .rows()
          .submit(
              0,
              JobPriority.READ,
              entries ->
                  new Found(
                      entries.reminderIndex().between(after, end, NAMES_A_PAGE),
                      isFull ? setBack.passed(entries, now + OVERDUE_MILLIS, nanoTime) : List.of()),
              found -> onPage(found.byTimeOfDay(), found.bySteadyClock(), end),
              this::later);
    }

    private void onPage(List<Due> page, List<Due> others, long end) {
      boolean hasMore = page.size() == NAMES_A_PAGE;
      reached = hasMore ? page.getLast() : Due.before(isFull ? 0 : Math.max(0, end));
      Runnable next = hasMore ? this::readPage : this::later;
      List<Due> own =
          Stream.concat(page.stream(), others.stream())
              .filter(it -> isOwn(it.shard()) && waking.add(it.name()))
              .toList();
      if (own.isEmpty()) {
        next.run();
        return;
      }
      Set<Due> awaited = new HashSet<>(own);
      Host.Scheduled patience =
          host.schedule(
              FOR_A_PAGE,
              () -> {
                awaited.clear();
                next.run();
              });
      for (Due due : own) {
        wake(
            due,
            () -> {
              waking.remove(due.name());
              if (awaited.remove(due) && awaited.isEmpty()) {
                patience.cancel();
                next.run();
              }
            });
      }
    }

    private boolean isOwn(int shard) {
      return seats.votes(shard)
          && (isFull || seats.roster(shard).seats().getFirst().node().equals(host.self().id()));
    }

    private void wake(Due due, Runnable done) {
      if (!isFull) {
        startProcess(due, done);
        return;
      }
      store
          .rows()
          .lookUp(
              null,
              heads -> heads.get(due.shard(), due.name()).head(),
              head -> {
                if (head.dueMillis() == due.millis()) {
                  askOthers(due, head.version(), done);
                } else {
                  done.run();
                }
              },
              done);
    }

    private void askOthers(Due due, Version own, Runnable done) {
      Roster roster = seats.roster(due.shard());
      var goal =
          new QuorumRead.Goal<Latest>(
              replies -> replies.size() >= roster.majority() || newerIn(replies).isPresent(),
              _ -> false,
              replies ->
                  newerIn(replies)
                      .ifPresentOrElse(
                          newer -> take(due, newer, done), () -> startProcess(due, done)));
      var question = new LogQuestion.Newer(due.name(), own);
      new QuorumRead<>(host, questions, due.shard(), roster, question, Latest.class, goal).start();
    }

    private void take(Due due, SeatEntry newer, Runnable done) {
      Runnable ended =
          () -> {
            if (newer.head().chain() != null) {
              repairs.lookAt(due.shard(), due.name());
            }
            done.run();
          };
      store.submit(
          JobPriority.READ,
          heads -> {
            heads.merge(due.shard(), newer);
            return true;
          },
          _ -> ended.run(),
          ended);
    }

    private void startProcess(Due due, Runnable done) {
      starter
          .apply(new String(due.name().toArray(), UTF_8))
          .whenComplete((_, _) -> host.execute(done));
    }
  }
}
