package dev.troupe.state.disk;

import dev.troupe.state.disk.MemoryStorage.Condition;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** The {@link Segments} of a {@link MemoryStorage}. They are tiny, so they are soon used again. */
final class MemorySegments implements Segments {
  private static final int SECTOR_BYTES = 64;
  private static final int SEGMENT_BYTES = 4 << 10;
  private static final byte[] NOTHING = {};

  /** That of its storage. */
  Condition condition = Condition.SOUND;

  /** No array is ever changed, so copies share them. */
  private final SortedMap<Integer, byte[]> synced = new TreeMap<>();

  /** The same with the writes that could not be synced. */
  private final SortedMap<Integer, byte[]> cached = new TreeMap<>();

  private long mark;
  private long version;

  long version() {
    return version;
  }

  /** The power fails. Each sector that is not synced, and the mark, may or may not be kept. */
  void cut(BooleanSupplier isKept) {
    cached.forEach(
        (segment, bytes) -> {
          byte[] old = synced.getOrDefault(segment, NOTHING);
          if (!Arrays.equals(old, bytes)) {
            byte[] left = Arrays.copyOf(old, bytes.length);
            for (int at = 0; at < bytes.length; at += SECTOR_BYTES) {
              if (isKept.getAsBoolean()) {
                System.arraycopy(bytes, at, left, at, SECTOR_BYTES);
              }
            }
            synced.put(segment, left);
          }
        });
    cached.putAll(synced);
    mark = isKept.getAsBoolean() ? mark : 0;
    version++;
  }

  void copyFrom(MemorySegments other) {
    synced.putAll(other.synced);
    cached.putAll(other.synced);
    mark = other.mark;
  }

  void discard() {
    synced.clear();
    cached.clear();
    mark = 0;
  }

  /** The size of the sectors that are not all zeros. */
  long bytes() {
    byte[] zeros = new byte[SECTOR_BYTES];
    long sum = 0;
    for (byte[] bytes : synced.values()) {
      for (int at = 0; at < bytes.length; at += SECTOR_BYTES) {
        sum += Arrays.equals(bytes, at, at + SECTOR_BYTES, zeros, 0, SECTOR_BYTES) ? 0 : 1;
      }
    }
    return sum * SECTOR_BYTES;
  }

  @Override
  public int sectorBytes() {
    return SECTOR_BYTES;
  }

  @Override
  public int segmentBytes() {
    return SEGMENT_BYTES;
  }

  /** A simulation must repeat itself, and moves no segment from one store to another. */
  @Override
  public long newIdentity() {
    return 0x9E3779B97F4A7C15L;
  }

  @Override
  public List<Integer> list() {
    failIf(condition == Condition.DAMAGED);
    return List.copyOf(cached.keySet());
  }

  @Override
  public byte[] read(int segment) {
    failIf(condition == Condition.DAMAGED);
    return cached.getOrDefault(segment, NOTHING).clone();
  }

  @Override
  public void write(int segment, int offset, ByteBuffer sectors) {
    failIf(condition == Condition.DAMAGED || condition == Condition.FULL);
    byte[] before = cached.getOrDefault(segment, NOTHING);
    byte[] after = with(before, offset, sectors);
    cached.put(segment, after);
    failIf(condition == Condition.NOT_SYNCING);
    // As on Linux, a later sync does not make up for one that has failed.
    byte[] old = synced.getOrDefault(segment, NOTHING);
    synced.put(segment, Arrays.equals(old, before) ? after : with(old, offset, sectors));
    version++;
  }

  private static byte[] with(byte[] old, int offset, ByteBuffer sectors) {
    byte[] next = Arrays.copyOf(old, Math.max(old.length, offset + sectors.remaining()));
    sectors.duplicate().get(next, offset, sectors.remaining());
    return next;
  }

  @Override
  public void clear(int segment, int dirtyBytes) {
    failIf(condition != Condition.SOUND);
    byte[] next = Arrays.copyOf(cached.getOrDefault(segment, NOTHING), SEGMENT_BYTES);
    Arrays.fill(next, 0, Math.min(dirtyBytes, SEGMENT_BYTES), (byte) 0);
    cached.put(segment, next);
    synced.put(segment, next);
    version++;
  }

  @Override
  public void delete(int segment) {
    failIf(condition == Condition.DAMAGED);
    cached.remove(segment);
    synced.remove(segment);
    version++;
  }

  @Override
  public long marked() {
    return mark;
  }

  @Override
  public void mark(long number) {
    mark = number;
  }

  private void failIf(boolean failing) {
    if (failing) {
      throw new StorageException("the disk is " + condition, condition == Condition.DAMAGED, null);
    }
  }
}
