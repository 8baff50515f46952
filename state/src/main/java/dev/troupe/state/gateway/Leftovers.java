package dev.troupe.state.gateway;

import dev.troupe.cluster.codec.OmittedFields;
import dev.troupe.process.Bytes;
import dev.troupe.state.State;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.author.Author;
import dev.troupe.state.write.Ending;
import dev.troupe.state.write.Mutation;
import dev.troupe.state.write.SpellingSearch;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a remove must take away besides: the same element or entry, where another version of the
 * application has stored it under other bytes. This node never writes there, so those removals need
 * no place in the order of its writes, and follow the write itself.
 */
public final class Leftovers {
  /** A little early, since the outcome has yet to reach its caller. */
  private static final Duration TO_END = State.WRITE_DEADLINE.minusMillis(250);

  private final Supplier<SpellingSearch> beginSearch;
  private final OmittedFields omitted;
  private volatile @Nullable SpellingSearch lastSearch;

  /**
   * The leftovers of one remove, and of its retries.
   *
   * @param omitted the fields that this version leaves out of the element or key
   */
  public Leftovers(Supplier<SpellingSearch> beginSearch, OmittedFields omitted) {
    this.beginSearch = beginSearch;
    this.omitted = omitted;
  }

  /** Makes a write, which is acknowledged only when the leftovers are gone too. */
  PendingWrite removeAfter(Gateway gateway, Mutation mutation, @Nullable Author author) {
    long deadline = gateway.nanoTime() + TO_END.toNanos();
    var ending = new CompletableFuture<Ending>();
    var whole = new PendingWrite(gateway, author, this);
    var _ = ending.thenAccept(whole::end);
    PendingWrite first = isMade(mutation) ? made(gateway) : gateway.write(mutation, author);
    CompletableFuture<List<Bytes>> found = find(mutation);
    first.whenEnded(
        own -> {
          if (!(own.outcome() instanceof WriteOutcome.Acknowledged)) {
            ending.complete(own);
            return;
          }
          Runnable giveUp = () -> ending.complete(unfinished(mutation.key()));
          var _ =
              found
                  .thenCompose(all -> remove(gateway, mutation.key(), all, author))
                  .thenRun(() -> ending.complete(own))
                  .whenComplete((_, _) -> giveUp.run());
          if (!ending.isDone()) {
            gateway.after(Duration.ofNanos(Math.max(0, deadline - gateway.nanoTime())), giveUp);
          }
        });
    return whole;
  }

  /** Whether it is the retry of an {@linkplain #unfinished unfinished} write. */
  private static boolean isMade(Mutation mutation) {
    return mutation instanceof Mutation.Add;
  }

  /** What is on three disks is not submitted again, since that could be refused. */
  private static PendingWrite made(Gateway gateway) {
    var write = new PendingWrite(gateway, null);
    write.end(new Ending(new WriteOutcome.Acknowledged(), null));
    return write;
  }

  /** The retry of an unfinished remove goes on with its search. */
  private CompletableFuture<List<Bytes>> find(Mutation mutation) {
    SpellingSearch search = lastSearch;
    if (search == null || !isMade(mutation)) {
      search = beginSearch.get();
      lastSearch = search;
    }
    return search.places();
  }

  private CompletableFuture<Void> remove(
      Gateway gateway, String key, List<Bytes> places, @Nullable Author author) {
    return CompletableFuture.allOf(
        places.stream()
            .map(place -> gateway.write(new Mutation.Remove(key, place, omitted, false), author))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** The write itself must not be made twice, so a retry adds nothing and goes on from there. */
  private static Ending unfinished(String key) {
    String detail =
        "what another version of the application may have stored of it in '%s' is not removed yet";
    return new Ending(
        new WriteOutcome.Unknown(detail.formatted(key)), new Mutation.Add(key, List.of()));
  }
}
