package dev.troupe.state.upgrade;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.EarlyEncoding;
import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.crdt.RemovalIntent;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.FactStore;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Copies a store whose values are in the {@linkplain Encoding#EARLY early encoding} into a new one.
 * The old one is only read.
 *
 * <p>Invariant: each value reads as it did on the last build that ran on the store. Which encoding
 * that had is proved, named by the operator, or makes no difference. It is never guessed.
 */
public final class StoreConversion {
  private static final int BYTES_PER_COMMIT = 2 << 20;
  private static final int MEMORY_BYTES = 4 << 20;

  /** Builds of formats 4 to 6 marked a folder of format 3 as their own, and converted nothing. */
  private static final int LAST_TO_MARK_UNCONVERTED = 6;

  private final Path directory;
  private final int format;
  private final Recoding early;
  private boolean hasPresentValue;
  private @Nullable Row ambiguous;
  private long uncommittedBytes;

  /** For the closed store of a folder in an earlier format. */
  public StoreConversion(Path directory, int format, Codec codec) {
    this.directory = directory;
    this.format = format;
    early = new Recoding(new EarlyEncoding(codec)::convert);
  }

  /**
   * Writes the converted store to {@code target}, if one is needed.
   *
   * @throws IOException saying what the operator must do
   */
  public void writeTo(Path target, Optional<Encoding> named) throws IOException {
    boolean isInDoubt = format <= 3 || (named.isPresent() && format <= LAST_TO_MARK_UNCONVERTED);
    var source = new RocksStorage(directory);
    try {
      if (source.openToRead().orElse(null) instanceof Table table) {
        boolean hasOldLogs = OldStore.hasLogsOfShards(table);
        isInDoubt |= hasOldLogs;
        if (isInDoubt) {
          var old = new OldStore(table);
          if (isEarly(old, hasOldLogs, named)) {
            copy(old, target);
          }
        }
      }
    } catch (StorageException failure) {
      // Any other store is opened as it is, and set aside then if it is damaged.
      if (isInDoubt) {
        throw new IOException("its store cannot be converted: " + failure.getMessage(), failure);
      }
    } finally {
      source.close();
    }
  }

  /** Every build with the present encoding leaves a mark of what it has synced. */
  private boolean isEarly(OldStore old, boolean hasOldLogs, Optional<Encoding> named)
      throws IOException {
    if (hasOldLogs || (format <= 3 && !RocksStorage.hasMark(directory))) {
      return proved(Encoding.EARLY, named);
    }
    old.forEachRow((row, _) -> survey(row));
    if (hasPresentValue) {
      return proved(Encoding.PRESENT, named);
    } else if (named.isEmpty() && ambiguous != null) {
      throw new IOException(
          ("format 3 was written in two ways, and nothing shows in which '%s' is. Name the build that"
                  + " last ran here, on every node: 'written-by = %s' if it has that commit in its"
                  + " history, and otherwise 'written-by = %s'")
              .formatted(ambiguous.key(), Encoding.PRESENT, Encoding.EARLY));
    }
    return named.equals(Optional.of(Encoding.EARLY));
  }

  private static boolean proved(Encoding found, Optional<Encoding> named) throws IOException {
    if (named.orElse(found) != found) {
      throw new IOException(
          "its store shows that 'written-by' must be %s; correct that setting, or remove it"
              .formatted(found));
    }
    return found == Encoding.EARLY;
  }

  private void survey(Row row) {
    if (hasPresentValue || Row.isEphemeral(row.writer()) || Recoding.isHidden(row)) {
      return;
    }
    var _ =
        new Recoding(
                value -> {
                  hasPresentValue |= EarlyEncoding.rulesOut(value);
                  return value;
                })
            .of(row);
    try {
      ambiguous = ambiguous != null || early.of(row).equals(row) ? ambiguous : row;
    } catch (DecodeException _) {
      ambiguous = row;
    }
  }

  private void copy(OldStore old, Path target) throws IOException {
    var storage = new RocksStorage(target);
    try {
      var store =
          new FactStore(storage.open(), new Cells(MEMORY_BYTES), new SecureRandom().nextLong());
      old.forEachRow((row, shard) -> merge(store, converted(shard, row)));
      old.seen()
          .forEach(
              (shard, seen) -> {
                Dots removed = store.causalContext(shard).unseenAmong(seen);
                merge(store, new Delta(shard, List.of(), removed.encode()));
              });
      store.commit();
    } catch (UnknownClass unknown) {
      throw new IOException(unknown.getMessage(), unknown);
    } finally {
      storage.close();
    }
  }

  private void merge(FactStore store, Delta delta) {
    store.merge(delta);
    uncommittedBytes += delta.bytes();
    if (uncommittedBytes > BYTES_PER_COMMIT) {
      uncommittedBytes = 0;
      store.commit();
    }
  }

  /**
   * Presence has ended with the nodes' starts. Format 2 had two forms of removal intent that cannot
   * be told apart, and repair spreads their removals without them.
   */
  private Delta converted(int shard, Row row) {
    if (Row.isEphemeral(row.writer()) || (format == 2 && RemovalIntent.is(row))) {
      return new Delta(shard, List.of(), Dots.of(List.of(row)).encode());
    }
    try {
      return new Delta(shard, List.of(early.of(row)), Bytes.EMPTY);
    } catch (DecodeException _) {
      if (Recoding.isHidden(row)) {
        // Such a row can outlive its collection, and the classes of that.
        return new Delta(shard, List.of(row), Bytes.EMPTY);
      }
      throw new UnknownClass(row);
    }
  }

  private static final class UnknownClass extends RuntimeException {
    UnknownClass(Row row) {
      super(
          ("'%s' holds a %s, which cannot be converted without the classes of its records. Pass them"
                  + " to messages(...), or delete that key with the old build")
              .formatted(row.key(), Places.type(row.place())));
    }
  }
}
