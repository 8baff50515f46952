package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.log.wire.Buffers;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of one stripe's runs, in {@link Volumes} of its own. Each {@link Extent} follows a
 * label: its length, and the length and the bytes of its run's key.
 *
 * <p><b>Invariant:</b> a row points only to bytes that are synced, since {@link #flush} comes
 * before each write of the draft. Bytes are wiped or deleted only once it is synced that no row
 * does.
 */
final class Payloads {
  static final int LABEL_BYTES = 2 * Integer.BYTES;

  private static final int MOST_BYTES_KEPT = 2 << 20;

  /** A disk that has spoilt more is not trusted with the runs that nobody has read yet. */
  static final int MOST_CHANGED_EXTENTS = 256;

  private final Volumes files;
  private final Draft draft;
  private final int stripe;
  private final IntSupplier numbers;
  private final Map<Integer, Volume> volumes = new TreeMap<>();
  private final Set<Volume> changed = new LinkedHashSet<>();

  /** The one that grows. A start begins a new one. */
  private @Nullable Volume open;

  private AtomicInteger syncedSize = new AtomicInteger();
  private int changedExtents;

  /** What follows the end of that one. */
  private ByteBuffer unwritten = ByteBuffer.allocate(0);

  Payloads(Volumes files, Draft draft, int stripe, List<Volume> found, IntSupplier numbers) {
    this.files = files;
    this.draft = draft;
    this.stripe = stripe;
    this.numbers = numbers;
    found.forEach(volume -> volumes.put(volume.number, volume));
  }

  Volumes files() {
    return files;
  }

  /** The oldest first. */
  Collection<Volume> volumes() {
    return volumes.values();
  }

  int unwrittenBytes() {
    return unwritten.position();
  }

  /** Where to put up to so many bytes for a run. {@link #end} must follow. */
  ByteBuffer begin(byte[] key, int mostBytes) {
    unwritten = Buffers.withRoom(unwritten, LABEL_BYTES + key.length + mostBytes);
    return unwritten.putInt(0).putInt(key.length).put(key);
  }

  /** {@code from} is the position that {@link #begin} gave. */
  Extent end(byte[] key, int from) {
    if (open == null) {
      open = new Volume(numbers.getAsInt(), stripe);
      volumes.put(open.number, open);
      syncedSize = new AtomicInteger();
    }
    int length = unwritten.position() - from;
    unwritten.putInt(from - key.length - LABEL_BYTES, length);
    open.liveBytes += LABEL_BYTES + key.length + length;
    changed.add(open);
    draft.onTouched(length);
    return new Extent(
        open.number, open.size + from, length, Extent.checksumOf(unwritten.array(), from, length));
  }

  /** Null if its bytes have changed on the disk. */
  @Nullable ByteBuffer read(Extent extent) {
    byte[] bytes = readUnchecked(extent);
    if (extent.matches(bytes)) {
      return ByteBuffer.wrap(bytes);
    }
    if (++changedExtents > MOST_CHANGED_EXTENTS) {
      throw damaged(
          extent.volume(), "its bytes at " + extent.offset() + " and others have changed");
    }
    return null;
  }

  byte[] readUnchecked(Extent extent) {
    draft.onTouched(extent.length());
    if (extent.length() == 0) {
      return new byte[0];
    }
    if (open != null && extent.volume() == open.number && extent.offset() > open.size) {
      var copy = new byte[extent.length()];
      unwritten.get(extent.offset() - open.size, copy);
      return copy;
    }
    int there = bytesThere(extent);
    if (there == extent.length()) {
      return files.read(extent.volume(), extent.range());
    }
    var start = new Volumes.Range(extent.offset(), there);
    return Arrays.copyOf(
        there == 0 ? new byte[0] : files.read(extent.volume(), start), extent.length());
  }

  /** Whether it ends beyond one of these volumes' files. The rest then reads as zeros. */
  boolean isCutOff(Extent extent) {
    return bytesThere(extent) < extent.length();
  }

  private int bytesThere(Extent extent) {
    return volumes.get(extent.volume()) instanceof Volume it && it.missingBytes > 0
        ? Math.clamp(it.size - it.missingBytes - extent.offset(), 0, extent.length())
        : extent.length();
  }

  static StorageException damaged(int volume, String why) {
    return new StorageException(
        "volume %d of the logs is damaged: %s".formatted(volume, why), true, null);
  }

  /** No row points to the extent any more. Its volume is to be emptied by a time. */
  void release(byte[] key, Extent extent, long byMillis) {
    Volume volume = requireNonNull(volumes.get(extent.volume()));
    volume.liveBytes -= LABEL_BYTES + key.length + extent.length();
    assert volume.liveBytes >= 0 : "an extent was released twice";
    volume.dueMillis = Math.min(volume.dueMillis, byMillis);
    changed.add(volume);
  }

  void onMoving(int volume) {
    requireNonNull(volumes.get(volume)).hasMoved = true;
  }

  /** Whether no extent has moved out of it since the store was opened. */
  boolean isSettled(int volume) {
    return volumes.get(volume) instanceof Volume it && !it.hasMoved;
  }

  /** From now on the volume does not grow. All must be flushed. */
  void close(Volume volume) {
    open = volume.equals(open) ? null : open;
  }

  /** Its file is deleted. */
  void forget(Volume volume) {
    volumes.remove(volume.number);
    changed.remove(volume);
    draft.delete(LogLayout.volumeKey(volume.number));
  }

  /** Whether {@link #flush} would wait for the disk. */
  boolean needsSync() {
    return open != null && (unwritten.position() > 0 || syncedSize.get() < open.size);
  }

  /** Writes the new payloads, and returns their sync. Another thread may run that. */
  Runnable append() {
    Volume volume = requireNonNull(open);
    int bytes = unwritten.position();
    if (bytes > 0) {
      files.append(volume.number, volume.size, unwritten.flip());
      volume.size += bytes;
      unwritten = bytes > MOST_BYTES_KEPT ? ByteBuffer.allocate(0) : unwritten.clear();
    }
    int size = volume.size;
    AtomicInteger synced = syncedSize;
    return () -> {
      files.sync(volume.number);
      synced.accumulateAndGet(size, Math::max);
    };
  }

  /** Returns once the new payloads are synced, and the draft has the rows of their volumes. */
  void flush() {
    if (needsSync()) {
      append().run();
    }
    open = open != null && open.size < files.volumeBytes() ? open : null;
    changed.forEach(volume -> draft.put(LogLayout.volumeKey(volume.number), volume.row()));
    changed.clear();
  }
}
