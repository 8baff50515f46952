package dev.troupe.state.gateway;

import dev.troupe.state.Write;
import dev.troupe.state.WriteFailedException;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.author.Author;
import dev.troupe.state.write.Mutation;
import dev.troupe.state.write.MutationEnding;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link Write}, which remembers how to retry itself. */
final class PendingWrite extends Write {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  /** One try that has ended. It has at most one next, or a refused write could be made twice. */
  private static final class Attempt {
    final MutationEnding ending;
    @Nullable PendingWrite next;

    Attempt(MutationEnding ending) {
      this.ending = ending;
    }
  }

  private final Gateway gateway;
  private final @Nullable Author author;

  /** Apart from this future itself, which the application may cancel or give a timeout. */
  private final CompletableFuture<Attempt> ended = new CompletableFuture<>();

  PendingWrite(Gateway gateway, @Nullable Author author) {
    this.author = author;
    this.gateway = gateway;
  }

  void end(MutationEnding ending) {
    end(new Attempt(ending));
  }

  private void end(Attempt attempt) {
    ended.complete(attempt);
    if (attempt.ending.outcome() instanceof WriteOutcome.Acknowledged acknowledged) {
      complete(acknowledged);
    } else {
      completeExceptionally(new WriteFailedException(attempt.ending.outcome()));
    }
  }

  @Override
  public CompletableFuture<WriteOutcome> outcome() {
    return ended.thenApply(attempt -> attempt.ending.outcome());
  }

  @Override
  public Write retry() {
    var retry = new PendingWrite(gateway, author);
    ended.thenCompose(this::next).thenAccept(retry::end);
    return retry;
  }

  @Override
  public Write retrying(Duration patience) {
    var last = new PendingWrite(gateway, author);
    long start = gateway.nanoTime();
    ended.thenAccept(attempt -> last.persist(attempt, start, patience, FIRST_PAUSE));
    return last;
  }

  private void persist(Attempt attempt, long start, Duration patience, Duration pause) {
    Duration left = patience.minusNanos(gateway.nanoTime() - start);
    if (left.isPositive() && isWorthRetrying(attempt.ending)) {
      Duration longer = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE));
      Runnable retry =
          () -> next(attempt).thenAccept(next -> persist(next, start, patience, longer));
      if (isRefused(attempt.ending, WriteOutcome.Why.OVERLOADED)) {
        gateway.whenThereIsRoom(Objects.requireNonNull(attempt.ending.retry()), left, retry);
      } else {
        gateway.beforeRetry(pause, left, retry);
      }
    } else {
      end(attempt);
    }
  }

  /** The attempt that follows; if that one has failed already, then the one after it. */
  private CompletableFuture<Attempt> next(Attempt first) {
    for (Attempt attempt = first; ; ) {
      Mutation again = attempt.ending.retry();
      if (again == null) {
        return CompletableFuture.completedFuture(attempt);
      }
      synchronized (attempt) {
        if (attempt.next == null) {
          attempt.next = gateway.write(again, author);
          return attempt.next.ended;
        }
        if (!attempt.next.ended.isDone()) {
          return attempt.next.ended;
        }
        attempt = attempt.next.ended.join();
      }
    }
  }

  private boolean isWorthRetrying(MutationEnding ending) {
    return ending.retry() != null
        && !isRefused(ending, WriteOutcome.Why.WRONG_TYPE)
        && !gateway.isClosed();
  }

  private static boolean isRefused(MutationEnding ending, WriteOutcome.Why reason) {
    return ending.outcome() instanceof WriteOutcome.Refused(var why, var _) && why == reason;
  }
}
