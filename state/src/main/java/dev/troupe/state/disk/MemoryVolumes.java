package dev.troupe.state.disk;

import dev.troupe.state.disk.MemoryStorage.Condition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The {@link Volumes} of a {@link MemoryStorage}. They are tiny, so there are soon many. */
final class MemoryVolumes implements Volumes {
  private static final int VOLUME_BYTES = 16 << 10;

  /** That of its storage. */
  Condition condition = Condition.SOUND;

  /** No array is ever changed, so copies share them. */
  private final SortedMap<Integer, byte[]> files = new TreeMap<>();

  /** Of each that has more, the size that is synced. */
  private final SortedMap<Integer, Integer> syncedSizes = new TreeMap<>();

  private long version;

  long version() {
    return version;
  }

  void copyFrom(MemoryVolumes other) {
    files.putAll(other.files);
    other.syncedSizes.forEach(this::cutTo);
  }

  /** The power fails. */
  void dropUnsynced() {
    syncedSizes.forEach(this::cutTo);
    syncedSizes.clear();
  }

  private void cutTo(int volume, int size) {
    files.computeIfPresent(volume, (_, file) -> Arrays.copyOf(file, Math.min(size, file.length)));
  }

  void discard() {
    files.clear();
    syncedSizes.clear();
  }

  long bytes() {
    return files.values().stream().mapToLong(file -> file.length).sum();
  }

  @Override
  public int volumeBytes() {
    return VOLUME_BYTES;
  }

  @Override
  public Map<Integer, Integer> sizes() {
    failIf(condition == Condition.DAMAGED);
    Map<Integer, Integer> sizes = new TreeMap<>();
    files.forEach((volume, file) -> sizes.put(volume, file.length));
    return sizes;
  }

  @Override
  public void append(int volume, int offset, ByteBuffer bytes) {
    failIf(condition == Condition.DAMAGED || condition == Condition.FULL);
    int length = bytes.remaining();
    byte[] next = Arrays.copyOf(offset == 0 ? new byte[0] : fileOf(volume), offset + length);
    bytes.get(next, offset, length);
    set(volume, next);
    syncedSizes.merge(volume, offset, Math::min);
  }

  @Override
  public void sync(int volume) {
    failIf(condition == Condition.DAMAGED || condition == Condition.NOT_SYNCING);
    syncedSizes.remove(volume);
    version++;
  }

  @Override
  public byte[] read(int volume, Range range) {
    byte[] file = fileOf(volume);
    if (range.offset() + range.length() > file.length) {
      throw new StorageException("volume " + volume + " is too short", true, null);
    }
    return Arrays.copyOfRange(file, range.offset(), range.offset() + range.length());
  }

  @Override
  public void wipe(int volume, List<Range> ranges) {
    failIf(condition == Condition.NOT_SYNCING);
    byte[] next = fileOf(volume).clone();
    ranges.forEach(it -> Arrays.fill(next, it.offset(), it.offset() + it.length(), (byte) 0));
    set(volume, next);
  }

  @Override
  public void truncate(int volume, int size) {
    set(volume, Arrays.copyOf(fileOf(volume), size));
  }

  @Override
  public void delete(int volume) {
    failIf(condition == Condition.DAMAGED);
    files.remove(volume);
    syncedSizes.remove(volume);
    version++;
  }

  private void set(int volume, byte[] file) {
    files.put(volume, file);
    version++;
  }

  private byte[] fileOf(int volume) {
    failIf(condition == Condition.DAMAGED);
    if (files.get(volume) instanceof byte[] file) {
      return file;
    }
    throw new StorageException("volume " + volume + " is missing", true, null);
  }

  private void failIf(boolean failing) {
    if (failing) {
      throw new StorageException("the disk is " + condition, condition == Condition.DAMAGED, null);
    }
  }
}
