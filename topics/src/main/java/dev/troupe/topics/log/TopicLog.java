package dev.troupe.topics.log;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.time.TopicTiming;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of one topic: its offsets, and the messages that are retained. Not thread-safe.
 *
 * <p>Invariant: {@code 0 <= keyFloor <= floor <= head}, and the index has a row for each offset
 * above {@code keyFloor}. Up to the floor those are kept only for their keys. The store evicts
 * without telling the topics, so the floor rises only once that is noticed.
 */
public final class TopicLog {
  /**
   * Consecutive messages.
   *
   * @param after the offset before the first
   */
  public record Slice(long after, List<Bytes> messages) {
    public Extent extent() {
      return new Extent(after, messages.size(), messages.stream().mapToInt(Bytes::length).sum());
    }
  }

  /**
   * What a {@link Slice} would hold if it were read now.
   *
   * @param after the offset before the first message
   */
  public record Extent(long after, int count, int bytes) {}

  /** This bounds the header, which a move sends in one piece. */
  private static final int MOST_MESSAGES = 1 << 19;

  /** So many of the newest are kept when the index is full. */
  static final int MOST_KEYS = MOST_MESSAGES * 3 / 4;

  /** A slice ends once it has reached either figure. */
  private record Enough(int messages, int bytes) {}

  /** A reader gains on a busy topic only if a page holds more than is published in a round trip. */
  public static final int LARGEST_PAGE = 512 << 10;

  private static final int MESSAGES_A_PAGE = 1024;

  private static final Enough FOR_A_COPY = new Enough(256, 32 << 10);

  private static final OffsetIndex EMPTY = new OffsetIndex(0, 0);

  private final LogStore store;
  private final long epoch;
  private final long keySeed;
  private OffsetIndex index = EMPTY;
  private long head;
  private long floor;
  private long keyFloor;

  /** A move has lost messages up to this offset. Their keys last as long as they would have. */
  private long lostUpTo;

  /** Messages above the floor and up to this offset are still on the previous owner. */
  private long uncopied;

  /** What the messages above the floor take in the store. */
  private long retainedBytes;

  /** The store's tier for the next message. */
  private int tier;

  /** Begins an epoch, whose first message will follow {@code start}. The seed is random. */
  public TopicLog(LogStore store, Position start, long keySeed) {
    this.store = store;
    this.keySeed = keySeed;
    epoch = start.epoch();
    head = start.offset();
    floor = head;
    keyFloor = head;
  }

  /**
   * Continues another node's epoch. Its messages get their places at once and oldest first, so they
   * are evicted in that order, although they are {@linkplain #addCopied copied} newest first.
   */
  public TopicLog(LogStore store, LogHeader header) {
    this(store, header.head(), header.keySeed());
    long now = store.now();
    List<HeaderRow> all = HeaderRow.allOf(header, now);
    List<HeaderRow> rows =
        thoseThatFit(all.subList(all.size() - header.retained(), all.size()), now);
    keyFloor = head - all.size();
    floor = head - rows.size();
    lostUpTo = header.lostUpTo();
    uncopied = head;
    index = all.isEmpty() ? EMPTY : new OffsetIndex(keyFloor + 1, all.size());
    for (HeaderRow row : all.subList(0, all.size() - rows.size())) {
      index.add(LogStore.NOWHERE, row.length(), row.key(), row.expiresAt());
    }
    retainedBytes = HeaderRow.sizeOf(rows);
    tier = store.tierFor(retainedBytes);
    for (HeaderRow row : rows) {
      index.add(
          store.reserve(row.length(), tier, row.expiresAt(), now),
          row.length(),
          row.key(),
          row.expiresAt());
    }
    dropEvicted(now);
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
      raiseFloor(head - MOST_KEYS);
      keyFloor = Math.max(keyFloor, head - MOST_KEYS);
      forgetKeys(now);
      int needed = (int) (head - keyFloor);
      boolean fits = needed >= index.capacity() / 2 && needed < index.capacity() * 4L / 5;
      reindex(fits ? index.capacity() : Math.min(MOST_MESSAGES, needed * 3 / 2 + 2));
    }
    retainedBytes += LogStore.sizeOf(length);
    // A light topic stays light whatever has gone, so it spares the cache miss of looking.
    if (tier > 0 || store.tierFor(retainedBytes) > 0) {
      skipEvicted(floor, now);
    }
    // A topic that went back and forth between two tiers would be left with many holes.
    tier = Math.clamp(tier, store.tierFor(retainedBytes), store.tierFor(2 * retainedBytes));
    long handle = store.write(bytes, offset, length, tier, now);
    index.add(handle, length, KeyHash.of(key, keySeed), now + store.age());
    head++;
    return head();
  }

  /** The position of the message that has this key, unless the key has been forgotten. */
  public @Nullable Position find(Key key, long now) {
    long offset = index.find(KeyHash.of(key, keySeed));
    boolean isKnown =
        offset > keyFloor
            && (mayBeRetried(offset, now) || (offset > floor && isRetained(offset, now)));
    return isKnown ? new Position(epoch, offset) : null;
  }

  /**
   * The retained messages that follow a position. If that is not of this log, the slice begins at
   * the floor.
   *
   * @return null if the first has yet to be copied
   */
  public @Nullable Slice readAfter(Position position) {
    return extentAfter(position, LARGEST_PAGE) instanceof Extent extent ? read(extent) : null;
  }

  /** The same as {@link #readAfter}, but it only measures, and may be asked for less. */
  public @Nullable Extent extentAfter(Position position, int enoughBytes) {
    long now = store.now();
    boolean valid = position.epoch() == epoch && position.offset() <= head;
    var enough = new Enough(MESSAGES_A_PAGE, Math.clamp(enoughBytes, 1, LARGEST_PAGE));
    long after = skipEvicted(valid ? Math.max(floor, position.offset()) : floor, now);
    return after < uncopied ? null : measure(after, 1, enough);
  }

  /** The slice ends early if a message has been evicted since it was measured. */
  public Slice read(Extent extent) {
    return new Slice(extent.after(), read(extent.after() + 1, 1, extent.count()));
  }

  /** Frees the rows of messages that have gone, if that is most of them. */
  public void trim() {
    dropEvicted(store.now());
    forgetKeys(store.now());
    if (head - keyFloor < index.capacity() / 2 || head == keyFloor) {
      reindex((int) (head - keyFloor));
    }
  }

  /** What the next owner needs first. */
  public LogHeader header() {
    long now = store.now();
    dropEvicted(now);
    forgetKeys(now);
    var rows = ByteBuffer.allocate(headerBytes());
    for (long offset = keyFloor + 1; offset <= head; offset++) {
      long millis = Math.ceilDiv(index.expiresAt(offset) - now, 1_000_000);
      rows.putLong(index.key(offset)).putInt((int) millis).putInt(index.length(offset));
    }
    return new LogHeader(
        head(), keySeed, Bytes.copyOf(rows.array()), (int) (head - floor), lostUpTo);
  }

  /** For the next owner: the message at this offset and some before it, newest first. */
  public List<Bytes> readBackFrom(long offset) {
    return read(offset, -1, measure(offset + 1, -1, FOR_A_COPY).count());
  }

  /** How many bytes {@link #readBackFrom} would give. */
  public int bytesBackFrom(long offset) {
    return measure(offset + 1, -1, FOR_A_COPY).bytes();
  }

  /** How many bytes a {@link #header} takes at most. */
  public int headerBytes() {
    return (int) (head - keyFloor) * LogHeader.ROW_BYTES;
  }

  /** The offset of the newest message that has yet to be copied, or 0 if none has. */
  public long nextToCopy() {
    return uncopied > floor ? uncopied : 0;
  }

  /**
   * Takes what {@link #readBackFrom} gave for {@link #nextToCopy}. If that is nothing, the rest is
   * lost, but for its keys.
   */
  public void addCopied(List<Bytes> messages) {
    if (messages.isEmpty()) {
      giveUpCopying();
    }
    for (Iterator<Bytes> next = messages.iterator(); next.hasNext() && uncopied > floor; ) {
      byte[] bytes = next.next().toArray();
      if (bytes.length == index.length(uncopied) && store.contains(index.handle(uncopied))) {
        store.fill(index.handle(uncopied--), bytes);
      } else {
        giveUpCopying();
      }
    }
  }

  private void giveUpCopying() {
    lostUpTo = Math.max(lostUpTo, nextToCopy());
    raiseFloor(uncopied);
  }

  /**
   * The newest of another node's messages. A heavy log must not take the recent messages from the
   * topics that are here already, except for its own that are more recent still. Lighter logs may
   * come in thousands, and each keeps its recent messages. To leave room for those, their older
   * ones take the place only of what is older still, or is in the second half of its time.
   */
  private List<HeaderRow> thoseThatFit(List<HeaderRow> rows, long now) {
    int fewestDropped = 0;
    for (int enough = rows.size(); fewestDropped < enough; ) {
      int dropped = (fewestDropped + enough) / 2;
      if (fit(rows.subList(dropped, rows.size()), now)) {
        enough = dropped;
      } else {
        fewestDropped = dropped + 1;
      }
    }
    return rows.subList(fewestDropped, rows.size());
  }

  private boolean fit(List<HeaderRow> rows, long now) {
    long bytes = HeaderRow.sizeOf(rows);
    int itsTier = store.tierFor(bytes);
    boolean isHeavy = itsTier == LogStore.HEAVY;
    long oldestLasts = rows.getFirst().expiresAt() - now;
    long recentOnesLast = store.age() - TopicTiming.RECENT;
    if (rows.size() == 1
        || (!isHeavy && (oldestLasts >= recentOnesLast || !store.isLargest(itsTier)))) {
      return true;
    }
    long mayEvictUpTo = Math.max(oldestLasts, isHeavy ? recentOnesLast : store.age() / 2);
    return store.hasRoomBefore(bytes, now + Math.max(0, mayEvictUpTo), now);
  }

  /** Goes up or down from beside an offset, until there is enough or a message is missing. */
  private Extent measure(long beside, int step, Enough enough) {
    long now = store.now();
    int count = 0;
    int bytes = 0;
    for (long offset = beside + step;
        count < enough.messages()
            && bytes < enough.bytes()
            && offset > floor
            && offset <= head
            && isRetained(offset, now);
        offset += step) {
      count++;
      bytes += index.length(offset);
    }
    return new Extent(beside, count, bytes);
  }

  private List<Bytes> read(long from, int step, int count) {
    var messages = new ArrayList<Bytes>(count);
    for (long offset = from; messages.size() < count; offset += step) {
      Bytes message = store.read(index.handle(offset), index.length(offset));
      if (message == null) {
        break;
      }
      messages.add(message);
    }
    return List.copyOf(messages);
  }

  /** The first offset from this one on whose successor is retained, or else the head. */
  private long skipEvicted(long from, long now) {
    long after = from;
    while (after < head && !isRetained(after + 1, now)) {
      raiseFloor(++after);
    }
    return after;
  }

  private boolean isRetained(long offset, long now) {
    return now - index.expiresAt(offset) < 0 && store.contains(index.handle(offset));
  }

  /** A newer message can go before an older one, if the topic has become heavier in between. */
  private void dropEvicted(long now) {
    long newestGone = head;
    while (newestGone > floor && isRetained(newestGone, now)) {
      newestGone--;
    }
    raiseFloor(newestGone);
  }

  /** Whether the key of a message is needed even if the message has gone. */
  private boolean mayBeRetried(long offset, long now) {
    long publishedAt = index.expiresAt(offset) - store.age();
    return index.key(offset) != OffsetIndex.NO_KEY
        && now - publishedAt < store.age()
        && (now - publishedAt < TopicTiming.KEY_OUTLASTS_EVICTION || offset <= lostUpTo)
        && store.hasRoomForKeysSince(publishedAt);
  }

  private void forgetKeys(long now) {
    while (keyFloor < floor && !mayBeRetried(keyFloor + 1, now)) {
      keyFloor++;
    }
  }

  private void raiseFloor(long to) {
    while (floor < to) {
      retainedBytes -= LogStore.sizeOf(index.length(++floor));
    }
  }

  private void reindex(int capacity) {
    OffsetIndex old = index;
    if (capacity == 0) {
      index = EMPTY;
    } else {
      index = capacity == old.capacity() ? old : new OffsetIndex(keyFloor + 1, capacity);
      index.refill(old, keyFloor + 1);
    }
  }
}
