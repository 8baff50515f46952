package dev.troupe.tidewire.conversion;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordStore;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.state.Agreed;
import dev.troupe.state.Kind;
import dev.troupe.state.Shared;
import dev.troupe.state.State;
import dev.troupe.state.WrongTypeException;
import dev.troupe.tidewire.conversion.EarlierUser.Notes;
import dev.troupe.tidewire.conversion.EarlierUser.Span;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Reads and deletes what earlier formats have stored. A read fails unless it surely has every write
 * that was acknowledged. A key of another type is not the chat's, and is passed over.
 */
final class EarlierStore {
  static final String ROOMS_OF = "rooms/";
  static final String SPANS_OF = "left/";

  private static final String USER = "user";

  /** Format 7 has set this flag, and format 8 the register. */
  private static final String LISTED = "members-are-listed";

  private static final String LISTED_IN = "members-are-listed-in";

  private final State state;
  private final RecordStore<Notes> notes;

  EarlierStore(Node node) {
    state = node.state();
    notes = node.recordStore(USER, Notes.class, Notes.NONE);
    // Formats up to 6 have the start of each user's entity on disk, until that stops.
    var _ = node.<String>keepAlive(USER, _ -> new Stopper());
  }

  private record Stopper() implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.stop();
    }

    @Override
    public void onMessage(Context<String> self, String unused) {}
  }

  /** Whether any user has a key, as far as the replicas in reach know. */
  CompletableFuture<Boolean> hasUsers() {
    return state
        .keys(ROOMS_OF, 1)
        .thenCombine(
            state.keys(SPANS_OF, 1),
            (rooms, spans) -> !rooms.items().isEmpty() || !spans.items().isEmpty());
  }

  CompletableFuture<Origin> origin() {
    return whole(state.flag(LISTED))
        .thenCombine(
            whole(state.register(LISTED_IN, String.class)),
            (hasRun7, namesOf8) ->
                namesOf8.isEmpty()
                    ? Origin.ONLY_EARLIER
                    : hasRun7 ? Origin.EARLIER_THEN_8 : Origin.ONLY_8);
  }

  /** Whether a format before 8 has had members here. Any one replica can tell. */
  CompletableFuture<Boolean> hasLostStays(boolean hadUsers) {
    return orElse(
        state
            .flag(LISTED)
            .read()
            .thenCombine(
                state.register(LISTED_IN, String.class).read(),
                (hasRun7, namesOf8) -> hasRun7 || (hadUsers && namesOf8.isEmpty())),
        () -> completedFuture(false));
  }

  CompletableFuture<List<String>> usersWithNotesIn(int shard) {
    return notes.ids(shard);
  }

  /** It is committed again, so that a repeated conversion finds the same. */
  CompletableFuture<Notes> notesOf(String user) {
    return notes
        .promise(user)
        .thenCompose(found -> found.commit(found.value()).thenApply(_ -> found.value()));
  }

  CompletableFuture<Map<String, Set<Position>>> joinsOf(String user) {
    return orElse(
        whole(state.map(ROOMS_OF + user, String.class, Kind.set(Position.class))),
        () -> orElse(importsOf(user), () -> completedFuture(Map.of())));
  }

  CompletableFuture<Set<Span>> spansOf(String user) {
    return orElse(whole(state.set(SPANS_OF + user, Span.class)), () -> completedFuture(Set.of()));
  }

  CompletableFuture<?> dropNotes(String user) {
    return notes.promise(user).thenCompose(RecordPromise::delete);
  }

  CompletableFuture<?> dropJoins(String user) {
    return joinsOf(user).thenCompose(joins -> dropUnless(joins.isEmpty(), ROOMS_OF + user));
  }

  CompletableFuture<?> dropSpans(String user) {
    return spansOf(user).thenCompose(spans -> dropUnless(spans.isEmpty(), SPANS_OF + user));
  }

  private CompletableFuture<?> dropUnless(boolean isForeign, String key) {
    return isForeign ? completedFuture(true) : state.delete(key);
  }

  /** In format 2 the key holds a set of rooms. */
  private CompletableFuture<Map<String, Set<Position>>> importsOf(String user) {
    return whole(state.set(ROOMS_OF + user, String.class))
        .thenApply(
            rooms -> rooms.stream().collect(toMap(room -> room, _ -> Set.of(Stay.LONG_AGO))));
  }

  private static <V> CompletableFuture<V> whole(Shared<V, ?> key) {
    return key.readAgreed().thenApply(EarlierStore::ifByAllHomes);
  }

  private static <V> V ifByAllHomes(Agreed<V> read) {
    if (!read.byAllHomes()) {
      throw new IllegalStateException("a read cannot be confirmed by all homes of its key");
    }
    return read.value();
  }

  private static <V> CompletableFuture<V> orElse(
      CompletableFuture<V> read, Supplier<CompletableFuture<V>> ifOfAnotherType) {
    return read.exceptionallyCompose(
        failure ->
            failure instanceof CompletionException
                    && failure.getCause() instanceof WrongTypeException
                ? ifOfAnotherType.get()
                : CompletableFuture.failedFuture(failure));
  }
}
