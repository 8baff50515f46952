package dev.troupe.state.read;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.Query;
import dev.troupe.state.message.Query.Purpose;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.peer.Holders;
import dev.troupe.state.store.PlaceCount;
import dev.troupe.state.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A walk over the rows within a place, in slices that start small and grow.
 *
 * @param from the position to start at, or empty for the first
 * @param limit it stops at so many rows
 * @param maxBytes it also stops with the slice that brings it to so many bytes
 * @param countsAfter unless it is 0, a read counts all places, and gets the rows of only the first
 *     so many or a few more
 */
public record Scan(String key, Bytes scope, Bytes from, int limit, long maxBytes, int countsAfter) {
  private static final int FIRST_SLICE = 64;
  private static final int LATER_SLICES = 2048;

  /** One that counts nothing. */
  public Scan(String key, Bytes scope, Bytes from, int limit, long maxBytes) {
    this(key, scope, from, limit, maxBytes, 0);
  }

  /** With no bound on the bytes. */
  public Scan(String key, Bytes scope, Bytes from, int limit) {
    this(key, scope, from, limit, Long.MAX_VALUE);
  }

  /** All rows within a place. */
  public static Scan all(String key, Bytes scope) {
    return new Scan(key, scope, Bytes.EMPTY, Integer.MAX_VALUE);
  }

  /** The rows of the first so many places within one, and the count of all. */
  public static Scan counting(String key, Bytes scope, int places) {
    return new Scan(key, scope, Bytes.EMPTY, Integer.MAX_VALUE, Long.MAX_VALUE, places);
  }

  /** Reads the rows from one home; from the node {@code replica} alone, if one is given. */
  public void read(ReadCoordinator reader, @Nullable String replica, Consumer<QueryAnswer> done) {
    read(reader, replica, Bytes.EMPTY, done);
  }

  /** The same, but it stops short unless the home has seen some encoded dots. */
  public void read(
      ReadCoordinator reader,
      @Nullable String replica,
      Bytes expected,
      Consumer<QueryAnswer> done) {
    new Walk(this, from(reader, replica), Purpose.READ, Bytes.EMPTY, expected, done).start();
  }

  /** Finds the dots that some holders have there, and whether they have removed any of a probe. */
  public void canvass(
      ReadCoordinator reader,
      Holders.Roll roll,
      boolean waitsForSlow,
      Dots probe,
      Consumer<QueryAnswer> done) {
    Source source = (query, answered) -> reader.canvass(query, roll, waitsForSlow, answered);
    new Walk(this, source, Purpose.ADD, probe.encode(), Bytes.EMPTY, done).start();
  }

  /** Learns which of some dots the home {@code replica} has removed; none, if it does not say. */
  public void probe(ReadCoordinator reader, String replica, Dots dots, Consumer<Dots> done) {
    Consumer<QueryAnswer> answered = answer -> done.accept(Dots.decode(answer.removed()));
    new Walk(this, from(reader, replica), Purpose.READ, dots.encode(), Bytes.EMPTY, answered)
        .start();
  }

  /** The same, and which of some {@code expected} dots it has not seen. */
  public void check(
      ReadCoordinator reader,
      String replica,
      Dots probe,
      Dots expected,
      Consumer<QueryAnswer> done) {
    new Walk(this, from(reader, replica), Purpose.READ, probe.encode(), expected.encode(), done)
        .start();
  }

  /**
   * Finds the dots that the homes and this node have there, each perhaps several times.
   *
   * @param probe encoded dots, to learn which are known to be removed. The answer may name more
   * @param expected encoded dots that must not be overlooked; see {@link QueryAnswer#hasSeenAll}
   */
  public void observe(
      ReadCoordinator reader,
      Purpose purpose,
      Bytes probe,
      Bytes expected,
      Consumer<QueryAnswer> done) {
    new Walk(this, from(reader, null), purpose, probe, expected, done).start();
  }

  /**
   * One slice of a search; see {@link dev.troupe.state.message.Coverage}.
   *
   * @param asksAll whether it observes as a write does, or asks one home
   * @param covered the encoded dots that earlier answers have accounted for
   */
  public void search(
      ReadCoordinator reader,
      @Nullable String replica,
      boolean asksAll,
      Bytes covered,
      Consumer<QueryAnswer> done) {
    Purpose purpose = asksAll ? Purpose.SEARCH_ALL : Purpose.SEARCH;
    reader.fetch(
        new Query(0, key, scope, from, limit, purpose, covered, Bytes.EMPTY), replica, done);
  }

  private static Source from(ReadCoordinator reader, @Nullable String replica) {
    return (query, answered) -> reader.fetch(query, replica, answered);
  }

  private interface Source {
    void fetch(Query query, Consumer<QueryAnswer> answered);
  }

  private static final class Walk {
    private final Scan scan;
    private final Source source;
    private final Purpose purpose;
    private final Bytes probe;
    private final Bytes expected;
    private final Consumer<QueryAnswer> done;
    private final List<Row> rows = new ArrayList<>();
    private List<Row> intents = List.of();
    private PlaceCount count = PlaceCount.NONE;
    private long bytes;

    Walk(
        Scan scan,
        Source source,
        Purpose purpose,
        Bytes probe,
        Bytes expected,
        Consumer<QueryAnswer> done) {
      this.scan = scan;
      this.source = source;
      this.purpose = purpose;
      this.probe = probe;
      this.expected = expected;
      this.done = done;
    }

    void start() {
      fetch(scan.from, FIRST_SLICE);
    }

    private void fetch(Bytes from, int slice) {
      int limit = Math.min(slice, scan.limit - rows.size());
      int lacking = scan.countsAfter - count.places();
      Purpose asked = scan.countsAfter > 0 && lacking <= 0 ? Purpose.COUNT : purpose;
      limit = lacking > 0 ? Math.min(limit, lacking) : limit;
      var query = new Query(0, scan.key, scan.scope, from, limit, asked, probe, expected);
      source.fetch(query, this::fetched);
    }

    private void fetched(QueryAnswer answer) {
      Slice slice = answer.slice();
      if (scan.countsAfter > 0 && !slice.rows().isEmpty()) {
        slice = slice.counted(scan.scope);
      }
      rows.addAll(slice.rows());
      count = count.plus(slice.count());
      intents = answer.withIntents(intents);
      bytes += Row.bytes(slice.rows());
      boolean hasRoom = rows.size() < scan.limit && bytes < scan.maxBytes;
      if (answer.caughtUp() && answer.hasSeenAll() && slice.hasMore() && hasRoom) {
        fetch(slice.next(), LATER_SLICES);
      } else {
        var all = new Slice(rows, slice.next(), rows.isEmpty() ? slice.otherType() : "", count);
        done.accept(
            new QueryAnswer(0, answer.standing(), all, intents, answer.removed(), answer.unseen()));
      }
    }
  }
}
