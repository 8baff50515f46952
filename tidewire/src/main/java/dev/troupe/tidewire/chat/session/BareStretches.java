package dev.troupe.tidewire.chat.session;

import dev.troupe.process.TypeName;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The long stretches of a room that have only notices and emptied places, in the shared set {@code
 * bare/ROOM}, so that its history can leap over them. An erasure notes those that it makes, and a
 * reader those that it has had to go through.
 *
 * <p>Invariant: such a place never becomes a post. So a note stays true, and one that is missing
 * costs only time. No future here fails.
 */
public record BareStretches(State state, String room) {
  private static final Duration TO_READ = Duration.ofMillis(250);

  /** Consecutive places of one epoch. */
  @TypeName("tidewire.BareStretch")
  public record Stretch(long epoch, long first, long last) {
    public static Stretch of(Position place) {
      return new Stretch(place.epoch(), place.offset(), place.offset());
    }

    /** Whether it takes more than one page of history to pass. */
    public boolean isLong() {
      return last - first >= History.MAX_MESSAGES;
    }

    public boolean touches(Stretch other) {
      return epoch == other.epoch && first <= other.last + 1 && other.first <= last + 1;
    }

    /** The two must {@linkplain #touches touch}. */
    public Stretch with(Stretch other) {
      return new Stretch(epoch, Math.min(first, other.first), Math.max(last, other.last));
    }

    /** This one, and as far down as those others take it. */
    Stretch extendedBy(Collection<Stretch> others) {
      return others.stream()
          .filter(it -> it.touches(this) && it.first < first)
          .findAny()
          .map(it -> with(it).extendedBy(others))
          .orElse(this);
    }
  }

  CompletableFuture<Set<Stretch>> read() {
    return all()
        .read()
        .copy()
        .orTimeout(TO_READ.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> Set.of());
  }

  /** It takes the place of those that lie within it. */
  public CompletableFuture<?> note(Stretch stretch) {
    return all()
        .add(stretch)
        .thenCompose(
            _ ->
                drop(
                    it ->
                        !it.equals(stretch)
                            && it.touches(stretch)
                            && stretch.with(it).equals(stretch)))
        .exceptionally(_ -> null);
  }

  /** For a room whose posts have all been erased. */
  public CompletableFuture<Void> dropAll() {
    return drop(_ -> true);
  }

  private CompletableFuture<Void> drop(Predicate<Stretch> isNeedless) {
    return read()
        .thenCompose(
            known ->
                CompletableFuture.allOf(
                    known.stream()
                        .filter(isNeedless)
                        .map(it -> all().remove(it))
                        .toArray(CompletableFuture[]::new)))
        .exceptionally(_ -> null);
  }

  private SharedSet<Stretch> all() {
    return state.set("bare/" + room, Stretch.class);
  }
}
