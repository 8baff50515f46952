package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.disk.Table;
import java.util.Optional;
import java.util.function.Predicate;

/** Notes that a node keeps for itself in its store. They are no facts, and never leave it. */
public final class Scratch {
  private final Table table;
  private final Batch batch;

  Scratch(Table table, Batch batch) {
    this.table = table;
    this.batch = batch;
  }

  /** The note about a place under a key. */
  public Optional<Bytes> get(String key, Bytes place) {
    return Optional.ofNullable(batch.get(Layout.scratch(key, place))).map(Bytes::copyOf);
  }

  /** Sets it, up to the next commit. */
  public void put(String key, Bytes place, Bytes note) {
    batch.put(Layout.scratch(key, place), note.toArray());
  }

  /** Deletes it, up to the next commit. */
  public void delete(String key, Bytes place) {
    batch.delete(Layout.scratch(key, place));
  }

  /**
   * Looks at up to {@code limit} notes, and deletes the obsolete ones, up to the next commit.
   *
   * @param from empty at first, and then what the last call has returned
   * @return where to go on, unless that was all
   */
  public Optional<Bytes> clean(Bytes from, int limit, Predicate<Bytes> isObsolete) {
    Bytes[] next = {Bytes.EMPTY};
    int[] room = {limit};
    table.scan(
        from.length() == 0 ? Layout.ALL_SCRATCH : from.toArray(),
        Places.after(Layout.ALL_SCRATCH),
        (entry, _) -> {
          if (room[0]-- == 0) {
            next[0] = Bytes.copyOf(entry);
            return false;
          }
          // The batch may have a newer one.
          if (batch.get(entry) instanceof byte[] note && isObsolete.test(Bytes.copyOf(note))) {
            batch.delete(entry);
          }
          return true;
        });
    return Optional.of(next[0]).filter(entry -> entry.length() > 0);
  }
}
