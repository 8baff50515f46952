package dev.troupe.state.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Table;
import dev.troupe.state.fact.Places;
import dev.troupe.state.fact.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Reads committed rows and keys. */
public final class Rows {
  /** A slice ends early once its values average more than this. */
  private static final int BYTES_PER_ROW = 128;

  private final Table table;

  /** Reads a table that a {@link Store} writes. */
  public Rows(Table table) {
    this.table = table;
  }

  /**
   * Up to {@code limit} rows within {@code scope}, and at least one if there is any.
   *
   * @param from the position to start at, or empty for the first
   */
  public Slice within(String key, Bytes scope, Bytes from, int limit, boolean withValues) {
    byte[] start = Layout.row(key, scope);
    var rows = new ArrayList<Row>();
    Bytes[] next = {Bytes.EMPTY};
    long[] room = {(long) limit * BYTES_PER_ROW};
    table.scan(
        from.length() == 0 ? start : Layout.row(key, from),
        Places.after(start),
        (entry, value) -> {
          Row row = Layout.decodeRow(entry, value);
          if (rows.size() == limit || room[0] <= 0) {
            next[0] = row.position();
            return false;
          }
          rows.add(withValues ? row : row.withoutValue());
          room[0] -= rows.getLast().bytes();
          return true;
        });
    return new Slice(rows, next[0], rows.isEmpty() ? otherType(key, scope) : "");
  }

  /**
   * Up to {@code limit} of the wanted keys that start with {@code prefix} and follow {@code after}.
   */
  public List<String> keys(String prefix, String after, int limit, Predicate<String> wanted) {
    byte[] start = Layout.key(prefix);
    byte[] resume = Layout.key(after + '\0');
    var keys = new ArrayList<String>();
    table.scan(
        Arrays.compareUnsigned(start, resume) > 0 ? start : resume,
        Places.after(start),
        (entry, _) -> {
          String key = Layout.decodeKey(entry);
          if (wanted.test(key)) {
            keys.add(key);
          }
          return keys.size() < limit;
        });
    return List.copyOf(keys);
  }

  private String otherType(String key, Bytes scope) {
    return scope.length() == 0
        ? ""
        : Contents.decode(table.get(Layout.key(key))).insteadOf(Places.type(scope)).orElse("");
  }
}
