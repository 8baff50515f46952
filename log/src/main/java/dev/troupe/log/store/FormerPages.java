package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The journal of the folder formats up to 9, whose pages are the rows 'p'. They stay where they
 * are, as the beginning of the present journal, until their changes are dropped.
 */
final class FormerPages {
  private final Table table;
  private final List<Long> firsts = new ArrayList<>();
  private long end;

  FormerPages(Table table) {
    this.table = table;
    table.scan(
        LogLayout.pageKey(0),
        LogLayout.pageKey(Long.MAX_VALUE),
        (key, _) -> {
          end = ByteBuffer.wrap(key).getLong(1);
          firsts.add(end);
          return true;
        });
    if (!firsts.isEmpty()) {
      replay(firsts.getLast(), (_, _, _, _) -> end++);
    }
  }

  boolean isEmpty() {
    return firsts.isEmpty();
  }

  /** The number of the first change. Not if it is empty. */
  long first() {
    return firsts.getFirst();
  }

  /** The number after the last change, or 0. */
  long end() {
    return end;
  }

  void replay(Journal.Replay replay) {
    firsts.forEach(first -> replay(first, replay));
  }

  private void replay(long first, Journal.Replay replay) {
    if (table.get(LogLayout.pageKey(first)) instanceof byte[] page) {
      long number = first;
      for (ByteBuffer in = LogLayout.open(page); in.hasRemaining(); ) {
        int shard = in.getShort();
        Bytes name = LogLayout.bytes(in);
        int from = in.position();
        var entry = new PackedInput(page, from);
        var _ = EntryLayout.read(name, entry); // Only so is its length found.
        in.position(entry.position());
        if (replay.wants(number, shard)) {
          replay.onChange(number, shard, name, Bytes.copyOf(page, from, in.position() - from));
        }
        number++;
      }
    }
  }

  void addDeletionsTo(SortedMap<byte[], byte @Nullable []> rows) {
    firsts.forEach(first -> rows.put(LogLayout.pageKey(first), null));
  }
}
