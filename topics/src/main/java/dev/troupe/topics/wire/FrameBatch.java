package dev.troupe.topics.wire;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Frames that have come together, in their order. For one thread, which uses it again. */
public final class FrameBatch {
  /** What they touch fits into a core's nearest cache. */
  private static final int MOST = 16;

  private final long[] attachments = new long[MOST];
  private final @Nullable TopicEntry[] entries = new TopicEntry[MOST];
  private int size;

  public int size() {
    return size;
  }

  public long attachment(int index) {
    return attachments[index];
  }

  public TopicEntry entry(int index) {
    return Objects.requireNonNull(entries[index]);
  }

  /** Returns whether it is full now. */
  boolean add(long attachment, TopicEntry entry) {
    attachments[size] = attachment;
    entries[size++] = entry;
    return size == MOST;
  }

  void clear() {
    Arrays.fill(entries, 0, size, null);
    size = 0;
  }
}
