package dev.troupe.tidewire.conversion;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.RecordStore;
import dev.troupe.state.State;
import dev.troupe.tidewire.conversion.EarlierUser.Notes;
import dev.troupe.tidewire.membership.Fanout;
import dev.troupe.tidewire.membership.Memberships;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Does the conversion's work, one page of users at a time. */
final class Pages {
  /** Each page costs every node a pass over all its keys. */
  private static final int USERS_A_PAGE = 10_000;

  private static final int SHARDS_A_PAGE = 32;
  private static final int USERS_AT_ONCE = 256;

  private final State state;
  private final EarlierStore earlier;
  private final Memberships memberships;
  private final Predicate<String> isName;

  Pages(State state, EarlierStore earlier, Memberships memberships, Predicate<String> isName) {
    this.state = state;
    this.earlier = earlier;
    this.memberships = memberships;
    this.isName = isName;
  }

  /** Completes with the progress after one more page. */
  CompletableFuture<Progress> doNext(Progress at) {
    return switch (at.stage()) {
      case CONVERT_NOTED ->
          earlier.origin().thenCompose(origin -> byNotes(at, it -> convertNoted(it, origin)));
      case CONVERT_MEMBERS ->
          earlier
              .origin()
              .thenCompose(
                  origin ->
                      byKeys(at, EarlierStore.ROOMS_OF, it -> convert(it, Notes.NONE, origin)));
      case CONVERT_FORMER_MEMBERS ->
          earlier
              .origin()
              .thenCompose(
                  origin -> byKeys(at, EarlierStore.SPANS_OF, it -> convertIfRoomless(it, origin)));
      case DROP_NOTES -> byNotes(at, earlier::dropNotes);
      case DROP_JOINS -> byKeys(at, EarlierStore.ROOMS_OF, earlier::dropJoins);
      case DROP_SPANS -> byKeys(at, EarlierStore.SPANS_OF, earlier::dropSpans);
      case DONE -> completedFuture(at);
    };
  }

  private CompletableFuture<?> convertNoted(String user, Origin origin) {
    return earlier.notesOf(user).thenCompose(notes -> convert(user, notes, origin));
  }

  private CompletableFuture<?> convert(String user, Notes notes, Origin origin) {
    return earlier.joinsOf(user).thenCompose(joins -> adopt(user, joins, notes, origin));
  }

  private CompletableFuture<?> convertIfRoomless(String user, Origin origin) {
    return earlier
        .joinsOf(user)
        .thenCompose(
            joins ->
                joins.isEmpty() ? adopt(user, joins, Notes.NONE, origin) : completedFuture(true));
  }

  private CompletableFuture<Boolean> adopt(
      String user, Map<String, Set<Position>> joins, Notes notes, Origin origin) {
    return earlier
        .spansOf(user)
        .thenCompose(
            spans -> {
              Stays stays = new EarlierUser(joins, spans, notes).toStays(origin);
              return stays.version() == 0 ? completedFuture(true) : memberships.adopt(user, stays);
            });
  }

  private CompletableFuture<Progress> byKeys(
      Progress at, String prefix, Function<String, CompletableFuture<?>> task) {
    return state
        .keys(prefix, at.after(), USERS_A_PAGE)
        .thenCompose(
            page -> {
              List<String> keys = page.items();
              Progress next =
                  page.more()
                      ? new Progress(at.stage(), keys.isEmpty() ? at.after() : keys.getLast())
                      : at.nextStage();
              var users = keys.stream().map(key -> key.substring(prefix.length())).toList();
              return forEach(users, task).thenApply(_ -> next);
            });
  }

  private CompletableFuture<Progress> byNotes(
      Progress at, Function<String, CompletableFuture<?>> task) {
    int first = at.after().isEmpty() ? 0 : Integer.parseInt(at.after());
    int end = first + SHARDS_A_PAGE;
    return Fanout.forEach(
            IntStream.range(first, end).boxed().toList(),
            SHARDS_A_PAGE / 4,
            shard -> earlier.usersWithNotesIn(shard).thenCompose(users -> forEach(users, task)))
        .thenApply(
            _ ->
                end < RecordStore.SHARDS
                    ? new Progress(at.stage(), Integer.toString(end))
                    : at.nextStage());
  }

  private CompletableFuture<Void> forEach(
      List<String> users, Function<String, CompletableFuture<?>> task) {
    return Fanout.forEach(users.stream().filter(isName).toList(), USERS_AT_ONCE, task);
  }
}
