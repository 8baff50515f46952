package dev.troupe.topics.log;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Some of a topic's keys in the {@link KeyFile}, sorted by their hashes. The heap keeps 16 bytes
 * for each page of 256 keys, and a search reads one page. Immutable. What takes a file belongs in
 * that file's tasks.
 */
public final class FiledKeys {
  private static final int KEY_BYTES = 2 * Long.BYTES;
  private static final int KEYS_A_PAGE = KeyFile.PAGE_BYTES / KEY_BYTES;
  private static final int OWN_BYTES = 96;

  private long[] firstHashes = {};
  private int[] numbers = {};
  private int[] checksums = {};
  private int pages;
  private int size;
  private long highest;

  private FiledKeys() {}

  /** Writes those of the keys whose offsets are above {@code goneThrough}, each once. */
  public static FiledKeys merge(List<KeyCursor> sources, long goneThrough, KeyFile file)
      throws IOException {
    var next =
        new PriorityQueue<>(
            Comparator.<KeyCursor>comparingLong(it -> it.hash).thenComparingLong(it -> -it.offset));
    for (KeyCursor source : sources) {
      if (source.advance()) {
        next.add(source);
      }
    }
    var keys = new FiledKeys();
    try {
      keys.fill(next, goneThrough, file);
    } catch (IOException failure) {
      keys.free(file);
      throw failure;
    }
    return keys;
  }

  public int size() {
    return size;
  }

  /** No key has a higher offset. */
  public long highest() {
    return highest;
  }

  /** What it takes on the heap. */
  public long bytes() {
    return OWN_BYTES + (long) pages * (Long.BYTES + 2 * Integer.BYTES);
  }

  /** The offset of a message that has this key, or 0 if none has. */
  public long find(long hash, KeyFile file) throws KeyFile.DamageException {
    int found = Arrays.binarySearch(firstHashes, hash);
    int page = found >= 0 ? found : -found - 2;
    if (page >= 0) {
      KeyCursor keys = cursor(page * KEYS_A_PAGE, Math.min(size, (page + 1) * KEYS_A_PAGE), file);
      while (keys.advance() && keys.hash <= hash) {
        if (keys.hash == hash) {
          return keys.offset;
        }
      }
    }
    return 0;
  }

  public KeyCursor cursor(KeyFile file) {
    return cursor(0, size, file);
  }

  /** It must not be used afterwards. */
  public void free(KeyFile file) {
    file.free(Arrays.copyOf(numbers, pages));
  }

  private KeyCursor cursor(int from, int to, KeyFile file) {
    var page = ByteBuffer.allocate(KeyFile.PAGE_BYTES);
    return new KeyCursor() {
      private int next = from;

      @Override
      boolean advance() throws KeyFile.DamageException {
        if (next == to) {
          return false;
        }
        if (next % KEYS_A_PAGE == 0) {
          int index = next / KEYS_A_PAGE;
          file.read(new KeyFile.Page(numbers[index], checksums[index]), page);
        }
        next++;
        hash = page.getLong();
        offset = page.getLong();
        return true;
      }
    };
  }

  private void fill(PriorityQueue<KeyCursor> next, long goneThrough, KeyFile file)
      throws IOException {
    var page = ByteBuffer.allocate(KeyFile.PAGE_BYTES);
    long last = KeyHash.NO_KEY;
    while (next.poll() instanceof KeyCursor source) {
      if (source.hash != last && source.offset > goneThrough) {
        last = source.hash;
        highest = Math.max(highest, source.offset);
        size++;
        if (!page.putLong(source.hash).putLong(source.offset).hasRemaining()) {
          add(page, file);
        }
      }
      if (source.advance()) {
        next.add(source);
      }
    }
    if (page.position() > 0) {
      add(page, file);
    }
    resize(pages);
  }

  private void add(ByteBuffer page, KeyFile file) throws IOException {
    if (pages == numbers.length) {
      resize(2 * pages + 1);
    }
    KeyFile.Page written = file.write(page);
    firstHashes[pages] = page.getLong(0);
    numbers[pages] = written.number();
    checksums[pages++] = written.checksum();
  }

  private void resize(int capacity) {
    firstHashes = Arrays.copyOf(firstHashes, capacity);
    numbers = Arrays.copyOf(numbers, capacity);
    checksums = Arrays.copyOf(checksums, capacity);
  }
}
