package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The keys of messages that a move has lost on the way. Subscribers may have had those messages, so
 * a retry must still be known for as long as they would have been retained. Immutable.
 */
final class BareKeys {
  /** A key's hash, its message's offset, and when that would have expired. */
  record Entry(long key, long offset, long expiresAt) {}

  static final BareKeys NONE = new BareKeys(List.of());
  static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** Only the newest are kept, which bounds the heap that they take and the header. */
  static final int MOST = 1 << 16;

  /** Its rows are numbered from 1, oldest first, and each has the offset in place of a handle. */
  private final Index index;

  private BareKeys(List<Entry> entries) {
    index = new Index(1, entries.size());
    entries.forEach(entry -> index.add(entry.offset, 0, entry.key, entry.expiresAt));
  }

  static BareKeys read(Bytes encoded, long now) {
    var entries = new ArrayList<Entry>();
    for (ByteBuffer in = encoded.asBuffer(); in.hasRemaining(); ) {
      entries.add(
          new Entry(in.getLong(), in.getLong(), now + TimeUnit.MILLISECONDS.toNanos(in.getInt())));
    }
    return NONE.and(entries, now);
  }

  Bytes encode(long now) {
    List<Entry> entries = unexpired(now);
    var out = ByteBuffer.allocate(entries.size() * ENTRY_BYTES);
    for (Entry entry : entries) {
      long millis = Math.ceilDiv(entry.expiresAt - now, 1_000_000);
      out.putLong(entry.key).putLong(entry.offset).putInt((int) millis);
    }
    return Bytes.copyOf(out.array());
  }

  /** How many bytes {@link #encode} gives at most. */
  int bytes() {
    return index.capacity() * ENTRY_BYTES;
  }

  /** These keys, and newer ones. */
  BareKeys and(List<Entry> newer, long now) {
    if (newer.isEmpty()) {
      return this;
    }
    List<Entry> all = unexpired(now);
    all.addAll(newer);
    return new BareKeys(all.subList(Math.max(0, all.size() - MOST), all.size()));
  }

  /** The offset of the message that had this key, or 0. */
  long find(long key, long now) {
    long row = index.find(key);
    return row != 0 && !hasExpired(row, now) ? index.handle(row) : 0;
  }

  boolean haveAllExpired(long now) {
    return index.capacity() == 0 || hasExpired(index.capacity(), now);
  }

  private List<Entry> unexpired(long now) {
    var entries = new ArrayList<Entry>();
    for (long row = 1; row <= index.capacity(); row++) {
      if (!hasExpired(row, now)) {
        entries.add(new Entry(index.key(row), index.handle(row), index.expiresAt(row)));
      }
    }
    return entries;
  }

  private boolean hasExpired(long row, long now) {
    return now - index.expiresAt(row) >= 0;
  }
}
