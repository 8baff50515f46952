package dev.troupe.state.replica;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.CausalContext;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.Coverage;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.store.FactStore;
import dev.troupe.state.store.Slice;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers searches, whose work depends on what is new in a shard and not on what it holds. */
final class ShardSearches {
  private ShardSearches() {}

  /** See {@link Coverage}. {@code home} is this node's name, if it is one that has caught up. */
  static QueryAnswer answer(FactStore store, int shard, Query query, @Nullable String home) {
    List<String> homes = home == null ? List.of() : List.of(home);
    CausalContext causalContext = store.causalContext(shard);
    Dots news = Dots.decode(causalContext.seen()).without(Dots.decode(query.probe()));
    Slice slice;
    if (query.probe().length() == 0) {
      slice =
          store.rows().within(shard, query.key(), query.scope(), Bytes.EMPTY, query.limit(), false);
      if (!slice.hasMore()) {
        return answer(query, slice, new Coverage(Bytes.EMPTY, Bytes.EMPTY, homes));
      }
    } else {
      Dots unread = causalContext.liveAmong(news);
      List<Row> rows = store.rows().take(shard, unread, query.key(), query.scope(), query.limit());
      slice = new Slice(rows, unread.isEmpty() ? Bytes.EMPTY : query.scope(), "");
      news.removeAll(unread);
    }
    Dots doubtful = traced(store, shard, query).orElse(news);
    return answer(query, slice, new Coverage(news.encode(), doubtful.encode(), homes));
  }

  /**
   * A removal has a removal intent until it is on three disks. Empty if there are too many to read.
   */
  private static Optional<Dots> traced(FactStore store, int shard, Query query) {
    return store
        .rows()
        .intentsAround(shard, query.key(), query.scope())
        .map(
            intents -> {
              var dots = new Dots();
              intents.forEach(intent -> dots.addAll(RemovalIntent.dots(intent)));
              return dots;
            });
  }

  private static QueryAnswer answer(Query query, Slice slice, Coverage coverage) {
    var standing =
        coverage.homes().isEmpty() ? QueryAnswer.Standing.PARTIAL : QueryAnswer.Standing.CAUGHT_UP;
    return new QueryAnswer(
        query.id(), standing, slice, List.of(), Bytes.EMPTY, Bytes.EMPTY, coverage);
  }
}
