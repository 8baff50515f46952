package dev.troupe.tidewire.conversation;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.RecordFencedException;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordStore;
import dev.troupe.log.SavedStateException;
import dev.troupe.node.Node;
import dev.troupe.process.Context;
import dev.troupe.process.HeapShare;
import dev.troupe.process.Pid;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the marks that one node has taken. A user's first is written within a tick, and those that
 * follow share a write. All users share a budget, so more marks make each write take more of them,
 * and do not slow posts down. Thread-safe.
 */
final class MarkWriter {
  private static final Duration TO_ANSWER = Duration.ofSeconds(10);
  private static final Duration BETWEEN_WRITES = Duration.ofSeconds(1);

  /** Writes that begin together share their messages, syncs and wake-ups. */
  private static final Duration TICK = Duration.ofMillis(100);

  /** A promise is kept for so long after a write, which spares the next a round trip and a sync. */
  private static final Duration PROMISE_KEPT = Duration.ofSeconds(30);

  /** An erasure passes over a node that has been silent for longer, whose marks must not follow. */
  private static final Duration TO_WRITE = Duration.ofSeconds(30);

  private static final int WRITES_A_CORE_AND_TICK = 50;
  private static final int MOST_OPEN = 1024;
  private static final int MOST_FAILURES = 20;

  /** So many marks in a record cost as much as a write. */
  private static final int MARKS_A_WRITE = 128;

  /** The marks in all kept promises. Each takes about 256 bytes. */
  private static final long MOST_KEPT = HeapShare.APPLICATION.bytes() / 6 / 256;

  private sealed interface Message {}

  private record Tick() implements Message {}

  private record Rested(String user) implements Message {}

  private record Unused(String user, long writes) implements Message {}

  /** The marks of one call of {@link #addLogged}. The writer's lock guards it. */
  private static final class Round {
    final CompletableFuture<Void> written = new CompletableFuture<>();

    /** The batches for which this is the earliest round. */
    int open;
  }

  /** The marks that share one write. */
  private static final class Batch {
    final Map<String, Position> marks = HashMap.newHashMap(2);
    final CompletableFuture<Void> written = new CompletableFuture<>();
    @Nullable Pid<?> origin;
    @Nullable Round round;
    long since;
    int failures;

    /** Its marks share one timer too. */
    private CompletableFuture<Void> answer = completedFuture(null);

    CompletableFuture<Void> answer() {
      if (answer.isDone()) {
        answer = written.copy().orTimeout(TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS);
      }
      return answer.copy();
    }
  }

  /** A promise, and what the record holds under it. */
  private record Kept(RecordPromise<Marks> promise, Marks stored) {
    int weight() {
      return promise.value().byRoom().size() + stored.byRoom().size();
    }
  }

  private static final class Account {
    final String user;

    // The writer's lock guards these three.
    @Nullable Batch waiting;
    @Nullable Batch writing;

    /** It is in the line, is being written, or rests. */
    boolean isBusy;

    // These belong to the process.
    @Nullable Kept kept;

    /** How many marks its record last had. */
    int size;

    long writes;

    Account(String user) {
      this.user = user;
    }
  }

  private final RecordStore<Marks> records;
  private final Function<String, CompletableFuture<Set<String>>> roomsOf;
  private final ReadMarks.Listener listener;
  private final Pid<Message> process;
  private final LongSupplier clock;
  private final int writesATick =
      WRITES_A_CORE_AND_TICK * Runtime.getRuntime().availableProcessors();

  private final Object lock = new Object();
  private final Map<String, Account> accounts = new HashMap<>();

  /** An account is here at most once. */
  private final Queue<Account> line = new ArrayDeque<>();

  /** Those that are not written yet, the oldest first. */
  private final Queue<Round> rounds = new ArrayDeque<>();

  /** The process will look at the line without being told. */
  private boolean isLookDue;

  private int budget = writesATick;
  private int open;
  private long keptMarks;

  MarkWriter(
      Node node,
      RecordStore<Marks> records,
      Function<String, CompletableFuture<Set<String>>> roomsOf,
      ReadMarks.Listener listener) {
    this.records = records;
    this.roomsOf = roomsOf;
    this.listener = listener;
    clock = node::nanoTime;
    process = node.spawn(this::onMessage);
  }

  /** Whether a new mark would wait for over a second. */
  boolean isBehind() {
    synchronized (lock) {
      return line.size() > writesATick * BETWEEN_WRITES.dividedBy(TICK);
    }
  }

  CompletableFuture<Void> add(
      String user, String room, Position position, @Nullable Pid<?> origin) {
    CompletableFuture<Void> answer;
    boolean wakes;
    synchronized (lock) {
      boolean wasLookDue = isLookDue;
      answer = take(user, room, position, origin).answer();
      wakes = isLookDue && !wasLookDue;
    }
    if (wakes) {
      process.send(new Tick());
    }
    return answer;
  }

  /** The result completes once these and all earlier logged marks are written, however late. */
  CompletableFuture<Void> addLogged(List<MarkLog.Mark> marks) {
    var round = new Round();
    synchronized (lock) {
      round.open++;
      rounds.add(round);
    }
    for (MarkLog.Mark mark : marks) {
      boolean wakes;
      synchronized (lock) {
        boolean wasLookDue = isLookDue;
        Batch batch = take(mark.user(), mark.room(), mark.position(), null);
        if (batch.round == null) {
          batch.round = round;
          round.open++;
        }
        wakes = isLookDue && !wasLookDue;
      }
      if (wakes) {
        process.send(new Tick());
      }
    }
    leave(round);
    return round.written;
  }

  private void leave(Round round) {
    var ended = new ArrayList<Round>(0);
    synchronized (lock) {
      round.open--;
      while (rounds.peek() instanceof Round oldest && oldest.open == 0) {
        ended.add(rounds.remove());
      }
    }
    ended.forEach(it -> it.written.complete(null));
  }

  /** Under the lock. */
  private Batch take(String user, String room, Position position, @Nullable Pid<?> origin) {
    Account account = accounts.computeIfAbsent(user, Account::new);
    Batch batch = account.waiting;
    if (batch == null) {
      batch = account.waiting = new Batch();
      batch.origin = origin;
      batch.since = clock.getAsLong();
    } else if (origin == null || !origin.equals(batch.origin)) {
      batch.origin = null;
    }
    batch.marks.merge(room, position, Marks::later);
    if (!account.isBusy) {
      account.isBusy = true;
      var _ = enqueue(account);
    }
    return batch;
  }

  Map<String, Position> unwrittenOf(String user) {
    var marks = new HashMap<String, Position>();
    synchronized (lock) {
      if (accounts.get(user) instanceof Account account) {
        for (Batch batch : new Batch[] {account.writing, account.waiting}) {
          if (batch != null) {
            batch.marks.forEach((room, position) -> marks.merge(room, position, Marks::later));
          }
        }
      }
    }
    return marks;
  }

  /** Under the lock. Returns whether the process must be told. */
  private boolean enqueue(Account account) {
    line.add(account);
    boolean wakes = !isLookDue;
    isLookDue = true;
    return wakes;
  }

  private void onMessage(Context<Message> self, Message message) {
    switch (message) {
      case Tick _ -> look(self);
      case Rested(var user) -> onRested(self, user);
      case Unused(var user, long writes) -> {
        synchronized (lock) {
          if (accounts.get(user) instanceof Account it && !it.isBusy && it.writes == writes) {
            accounts.remove(user);
            var _ = takeKept(it);
          }
        }
      }
    }
  }

  private void look(Context<Message> self) {
    budget = Math.min(writesATick, budget + writesATick);
    for (boolean isFirst = true; budget > 0 && open < MOST_OPEN; isFirst = false) {
      Account account;
      synchronized (lock) {
        account = line.poll();
        if (account == null && isFirst) {
          isLookDue = false;
          return;
        } else if (account == null) {
          break;
        }
        if (account.writing == null) {
          account.writing = account.waiting;
          account.waiting = null;
        }
      }
      write(self, account, requireNonNull(account.writing));
    }
    self.sendAfter(TICK, new Tick());
  }

  private void write(Context<Message> self, Account account, Batch batch) {
    budget -= 1 + account.size / MARKS_A_WRITE;
    open++;
    Context.Callback<Throwable> onFailure = failure -> onFailed(self, account, batch, failure);
    if (takeKept(account) instanceof Kept kept) {
      commit(self, account, batch, kept, onFailure);
    } else {
      budget--;
      self.onComplete(
          records.promise(account.user),
          promise -> commit(self, account, batch, new Kept(promise, promise.value()), onFailure),
          onFailure);
    }
  }

  private @Nullable Kept takeKept(Account account) {
    Kept kept = account.kept;
    account.kept = null;
    keptMarks -= kept == null ? 0 : kept.weight();
    return kept;
  }

  private void commit(
      Context<Message> self,
      Account account,
      Batch batch,
      Kept before,
      Context.Callback<Throwable> onFailure) {
    account.size = before.stored().byRoom().size();
    self.onComplete(
        withoutLeftRooms(account.user, before.stored(), before.stored().with(batch.marks))
            .thenCompose(
                next ->
                    isTooOld(batch)
                        ? CompletableFuture.<Marks>failedFuture(
                            new TimeoutException("The marks are too old"))
                        : before.promise().commit(next).thenApply(_ -> next)),
        next -> {
          if (keptMarks < MOST_KEPT) {
            account.kept = new Kept(before.promise(), next);
            keptMarks += account.kept.weight();
          }
          onWritten(self, account, batch, next.byRoom());
        },
        onFailure);
  }

  /**
   * A mark follows its join, so the rooms that are read now include those of all standing marks.
   */
  private CompletableFuture<Marks> withoutLeftRooms(String user, Marks before, Marks next) {
    return next.byRoom().size() / MARKS_A_WRITE == before.byRoom().size() / MARKS_A_WRITE
        ? completedFuture(next)
        : roomsOf.apply(user).thenApply(next::onlyIn);
  }

  private boolean isTooOld(Batch batch) {
    return batch.round == null && clock.getAsLong() - batch.since > TO_WRITE.toNanos();
  }

  private void onWritten(
      Context<Message> self, Account account, Batch batch, Map<String, Position> stored) {
    account.size = stored.size();
    end(self, account, BETWEEN_WRITES.plusMillis(stored.size() / 2), true);
    var standing = new HashMap<>(batch.marks);
    standing.entrySet().removeIf(mark -> !mark.getValue().equals(stored.get(mark.getKey())));
    if (!standing.isEmpty()) {
      listener.onMarked(account.user, Map.copyOf(standing), batch.origin);
    }
    batch.written.complete(null);
  }

  /** The user's device on another node may be writing too, so the two must not keep in step. */
  private void onFailed(Context<Message> self, Account account, Batch batch, Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    batch.failures = Math.min(batch.failures + 1, MOST_FAILURES);
    // A logged mark is confirmed, so only a record that can never take it is given up.
    boolean givesUp =
        isTooOld(batch)
            || (batch.failures == MOST_FAILURES
                && (batch.round == null || cause instanceof SavedStateException));
    Duration pause =
        cause instanceof RecordFencedException
            ? Duration.ofMillis(ThreadLocalRandom.current().nextLong(1, 10L * batch.failures))
            : BETWEEN_WRITES;
    end(self, account, pause, givesUp);
    if (givesUp) {
      batch.written.completeExceptionally(failure);
    }
  }

  private void end(Context<Message> self, Account account, Duration rest, boolean isBatchOver) {
    open--;
    account.writes++;
    if (isBatchOver) {
      Round round = requireNonNull(account.writing).round;
      synchronized (lock) {
        account.writing = null;
      }
      if (round != null) {
        leave(round);
      }
    }
    self.sendAfter(rest, new Rested(account.user));
  }

  private void onRested(Context<Message> self, String user) {
    boolean looks = false;
    synchronized (lock) {
      Account account = requireNonNull(accounts.get(user));
      account.isBusy = account.writing != null || account.waiting != null;
      if (account.isBusy) {
        looks = enqueue(account);
      } else {
        self.sendAfter(PROMISE_KEPT, new Unused(user, account.writes));
      }
    }
    if (looks) {
      look(self);
    }
  }
}
