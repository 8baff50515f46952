package dev.troupe.state.replica;

import dev.troupe.process.Bytes;
import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Ledger;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Trace;
import dev.troupe.state.message.Answer;
import dev.troupe.state.message.Coverage;
import dev.troupe.state.message.Query;
import dev.troupe.state.store.Slice;
import dev.troupe.state.store.Store;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Answers searches, whose work depends on what is new in a shard and not on what it holds. */
final class Searches {
  private Searches() {}

  /** See {@link Coverage}. {@code home} is this node's name, if it is one that has caught up. */
  static Answer answer(Store store, int shard, Query query, @Nullable String home) {
    List<String> homes = home == null ? List.of() : List.of(home);
    Ledger ledger = store.ledger(shard);
    Dots news = Dots.decode(ledger.seen()).without(Dots.decode(query.probe()));
    Slice slice;
    if (query.probe().length() == 0) {
      slice =
          store.rows().within(shard, query.key(), query.scope(), Bytes.EMPTY, query.limit(), false);
      if (!slice.hasMore()) {
        return answer(query, slice, new Coverage(Bytes.EMPTY, Bytes.EMPTY, homes));
      }
    } else {
      Dots unread = ledger.liveAmong(news);
      List<Row> rows = store.rows().take(shard, unread, query.key(), query.scope(), query.limit());
      slice = new Slice(rows, unread.isEmpty() ? Bytes.EMPTY : query.scope(), "");
      news.removeAll(unread);
    }
    Dots doubtful = traced(store, shard, query).orElse(news);
    return answer(query, slice, new Coverage(news.encode(), doubtful.encode(), homes));
  }

  /** A removal has a trace until it is on three disks. Empty if there are too many to read. */
  private static Optional<Dots> traced(Store store, int shard, Query query) {
    return store
        .rows()
        .tracesAround(shard, query.key(), query.scope())
        .map(
            traces -> {
              var dots = new Dots();
              traces.forEach(trace -> dots.addAll(Trace.dots(trace)));
              return dots;
            });
  }

  private static Answer answer(Query query, Slice slice, Coverage coverage) {
    var standing = coverage.homes().isEmpty() ? Answer.Standing.PARTIAL : Answer.Standing.CAUGHT_UP;
    return new Answer(query.id(), standing, slice, List.of(), Bytes.EMPTY, Bytes.EMPTY, coverage);
  }
}
