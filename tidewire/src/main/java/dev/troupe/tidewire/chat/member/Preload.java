package dev.troupe.tidewire.chat.member;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.state.Write;
import dev.troupe.state.WriteFailedException;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.WriteOutcome.Why;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Verdict;
import dev.troupe.tidewire.stays.Version;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * An import into a cluster without clients. Unlike an {@link Enrolment}, it takes no process and no
 * turn.
 */
public final class Preload extends Write {
  private static final Duration ONE_TRY = Duration.ofSeconds(5);
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

  private record Membership(Enrolments enrolments, String user, String room) {
    CompletableFuture<WriteOutcome> store() {
      var intent = new Intent(new Effect.In(room, Stay.LONG_AGO), Version.NONE, false);
      return enrolments
          .memberships()
          .change(user, intent, ONE_TRY)
          .thenCompose(this::outcomeOf)
          .exceptionally(failure -> new WriteOutcome.Unknown(String.valueOf(failure.getMessage())));
    }

    private CompletableFuture<WriteOutcome> outcomeOf(Verdict verdict) {
      return switch (verdict) {
        case Verdict.Done _ -> completedFuture(new WriteOutcome.Acknowledged());
        case Verdict.Stale _ ->
            enrolments
                .change(user, room, Enrolment.Kind.IMPORT, ONE_TRY)
                .thenApply(_ -> new WriteOutcome.Acknowledged());
        case Verdict.Denied.TOO_MANY_ROOMS -> refused(Why.TOO_LARGE, "is in too many rooms");
        case Verdict.Denied.OVERLOADED -> refused(Why.OVERLOADED, "has a clerk that is too busy");
        case Verdict.Denied.UNAVAILABLE -> refused(Why.UNAVAILABLE, "has a record out of reach");
      };
    }

    private CompletableFuture<WriteOutcome> refused(Why why, String what) {
      return completedFuture(new WriteOutcome.Refused(why, "'" + user + "' " + what));
    }

    CompletableFuture<WriteOutcome> storeAgain(WriteOutcome last) {
      if (last instanceof WriteOutcome.Acknowledged) {
        return completedFuture(last);
      }
      return store()
          .thenApply(
              next ->
                  last instanceof WriteOutcome.Unknown && next instanceof WriteOutcome.Refused
                      ? last
                      : next);
    }

    CompletableFuture<WriteOutcome> insist(WriteOutcome last, long deadline) {
      if (last instanceof WriteOutcome.Acknowledged
          || (last instanceof WriteOutcome.Refused(var why, var _) && why == Why.TOO_LARGE)
          || enrolments.node().nanoTime() - deadline >= 0) {
        return completedFuture(last);
      }
      return completedFuture(last)
          .thenComposeAsync(this::storeAgain, AFTER_A_PAUSE)
          .thenCompose(next -> insist(next, deadline));
    }
  }

  private final Membership membership;
  private final CompletableFuture<WriteOutcome> outcome;

  private Preload(Membership membership, CompletableFuture<WriteOutcome> outcome) {
    this.membership = membership;
    this.outcome = outcome;
    var _ =
        outcome.thenAccept(
            result -> {
              if (result instanceof WriteOutcome.Acknowledged acknowledged) {
                complete(acknowledged);
              } else {
                completeExceptionally(new WriteFailedException(result));
              }
            });
  }

  public static Write of(Enrolments enrolments, String user, String room) {
    var membership = new Membership(enrolments, user, room);
    return new Preload(membership, membership.store());
  }

  @Override
  public CompletableFuture<WriteOutcome> outcome() {
    return outcome.copy();
  }

  @Override
  public Write retry() {
    return new Preload(membership, outcome.thenCompose(membership::storeAgain));
  }

  @Override
  public Write retrying(Duration patience) {
    long deadline =
        membership.enrolments().node().nanoTime() + TimeUnit.NANOSECONDS.convert(patience);
    return new Preload(membership, outcome.thenCompose(it -> membership.insist(it, deadline)));
  }
}
