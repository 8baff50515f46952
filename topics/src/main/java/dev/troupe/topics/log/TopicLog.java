package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of one topic: its offsets, and the messages that are retained. Not thread-safe.
 *
 * <p>Invariant: {@code 0 <= floor <= head}, and the index has a row for each offset above the
 * floor. The store evicts without telling the topics, so the floor rises only once that is noticed.
 */
public final class TopicLog {
  /**
   * Consecutive messages.
   *
   * @param after the offset before the first
   */
  public record Slice(long after, List<Bytes> messages) {}

  /** This bounds the header, which a move sends in one piece. */
  private static final int MOST_MESSAGES = 1 << 18;

  /** A slice ends once it has reached either figure. */
  private record Enough(int messages, int bytes) {}

  /** A reader gains on a busy topic only if a page holds more than is published in a round trip. */
  private static final Enough FOR_A_PAGE = new Enough(1024, 512 << 10);

  private static final Enough FOR_A_COPY = new Enough(256, 32 << 10);
  private static final Index EMPTY = new Index(0, 0);

  private final LogStore store;
  private final long epoch;
  private final long keySeed;
  private Index index = EMPTY;
  private long head;
  private long floor;

  /** Messages above the floor and up to this offset are still on the previous owner. */
  private long uncopied;

  /** Begins an epoch, whose first message will follow {@code start}. The seed is random. */
  public TopicLog(LogStore store, Position start, long keySeed) {
    this.store = store;
    this.keySeed = keySeed;
    epoch = start.epoch();
    head = start.offset();
    floor = head;
  }

  /** Continues another node's epoch. Its messages are then {@linkplain #addCopied copied}. */
  public TopicLog(LogStore store, LogHeader header) {
    this(store, header.head(), header.keySeed());
    int count = header.rows().length() / LogHeader.ROW_BYTES;
    floor = head - count;
    uncopied = head;
    index = count == 0 ? EMPTY : new Index(floor + 1, count);
    long now = store.now();
    for (ByteBuffer rows = header.rows().asBuffer(); rows.hasRemaining(); ) {
      index.add(
          LogStore.NOWHERE, rows.getLong(), now + TimeUnit.MILLISECONDS.toNanos(rows.getInt()));
    }
  }

  public Position head() {
    return new Position(epoch, head);
  }

  /** The offset before the oldest message that is retained. */
  public long floor() {
    return skipEvicted(floor, store.now());
  }

  /** Gives a message the next offset, and retains it. */
  public Position append(@Nullable Key key, byte[] bytes, int offset, int length, long now) {
    if (index.isFull()) {
      dropEvicted(now);
      floor = Math.max(floor, head - MOST_MESSAGES * 3 / 4);
      reindex((int) Math.min(MOST_MESSAGES, (head - floor) * 3 / 2 + 2));
    }
    long handle = store.write(bytes, offset, length, head - floor, now);
    index.add(handle, KeyHash.of(key, keySeed), now + store.age());
    head++;
    return head();
  }

  /** The position of the retained message that has this key, if there is one. */
  public @Nullable Position find(Key key, long now) {
    long offset = index.find(KeyHash.of(key, keySeed));
    return offset > floor && isRetained(offset, now) ? new Position(epoch, offset) : null;
  }

  /**
   * The retained messages that follow a position. If that is not of this log, the slice begins at
   * the floor.
   *
   * @return null if the first has yet to be copied
   */
  public @Nullable Slice readAfter(Position position) {
    long now = store.now();
    boolean valid = position.epoch() == epoch && position.offset() <= head;
    long after = skipEvicted(valid ? Math.max(floor, position.offset()) : floor, now);
    if (after == head) {
      return new Slice(after, List.of());
    }
    return after < uncopied ? null : new Slice(after, read(after + 1, 1, FOR_A_PAGE));
  }

  /** Frees the rows of messages that have gone, if that is most of them. */
  public void trim() {
    dropEvicted(store.now());
    if (head - floor < index.capacity() / 2 || head == floor) {
      reindex((int) (head - floor));
    }
  }

  /** What the next owner needs first. */
  public LogHeader header() {
    long now = store.now();
    dropEvicted(now);
    var rows = ByteBuffer.allocate((int) (head - floor) * LogHeader.ROW_BYTES);
    for (long offset = floor + 1; offset <= head; offset++) {
      long millis = Math.ceilDiv(index.expiresAt(offset) - now, 1_000_000);
      rows.putLong(index.key(offset)).putInt((int) millis);
    }
    return new LogHeader(head(), keySeed, Bytes.copyOf(rows.array()));
  }

  /** For the next owner: the message at this offset and some before it, newest first. */
  public List<Bytes> readBackFrom(long offset) {
    return read(offset, -1, FOR_A_COPY);
  }

  /** The offset of the newest message that has yet to be copied, or 0 if none has. */
  public long nextToCopy() {
    return uncopied > floor ? uncopied : 0;
  }

  /**
   * Takes what {@link #readBackFrom} gave for {@link #nextToCopy}. If that is nothing, the rest is
   * lost.
   */
  public void addCopied(List<Bytes> messages) {
    if (messages.isEmpty()) {
      floor = Math.max(floor, uncopied);
    }
    long now = store.now();
    for (Iterator<Bytes> next = messages.iterator(); next.hasNext() && uncopied > floor; ) {
      byte[] bytes = next.next().toArray();
      index.setHandle(uncopied--, store.write(bytes, 0, bytes.length, head - floor, now));
    }
  }

  /** Goes up or down from an offset, until the slice is full or a message is missing. */
  private List<Bytes> read(long from, int step, Enough enough) {
    long now = store.now();
    var messages = new ArrayList<Bytes>();
    int bytes = 0;
    for (long offset = from;
        messages.size() < enough.messages() && bytes < enough.bytes();
        offset += step) {
      boolean present = offset > floor && offset <= head && isRetained(offset, now);
      Bytes message = present ? store.read(index.handle(offset)) : null;
      if (message == null) {
        break;
      }
      messages.add(message);
      bytes += message.length();
    }
    return List.copyOf(messages);
  }

  /** The first offset from this one on whose successor is retained, or else the head. */
  private long skipEvicted(long from, long now) {
    long after = from;
    while (after < head && !isRetained(after + 1, now)) {
      floor = ++after;
    }
    return after;
  }

  private boolean isRetained(long offset, long now) {
    return now - index.expiresAt(offset) < 0
        && (offset <= uncopied || store.contains(index.handle(offset)));
  }

  /** A newer message can go before an older one, if the topic has become heavier in between. */
  private void dropEvicted(long now) {
    long newestGone = head;
    while (newestGone > floor && isRetained(newestGone, now)) {
      newestGone--;
    }
    floor = newestGone;
  }

  private void reindex(int capacity) {
    Index old = index;
    index = capacity == 0 ? EMPTY : new Index(floor + 1, capacity);
    for (long offset = floor + 1; offset <= head; offset++) {
      index.add(old.handle(offset), old.key(offset), old.expiresAt(offset));
    }
  }
}
