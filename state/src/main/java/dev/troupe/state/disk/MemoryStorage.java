package dev.troupe.state.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A disk for simulations and tests, which can be made to fail. Not thread-safe. */
public class MemoryStorage implements Storage, Table {
  /** How the disk behaves. */
  public enum Condition {
    /** As it should. */
    SOUND,
    /** Commits fail and leave nothing. */
    FULL,
    /** Commits are written but cannot be synced, so they fail, and a crash may drop them. */
    NOT_SYNCING,
    /** Everything fails until the contents are set aside. */
    DAMAGED
  }

  private final NavigableMap<byte[], byte[]> synced = new TreeMap<>(Arrays::compareUnsigned);
  private final SortedMap<byte[], byte @Nullable []> unsynced =
      new TreeMap<>(Arrays::compareUnsigned);
  private Condition condition = Condition.SOUND;
  private final MemorySegments segments = new MemorySegments();
  private final MemoryVolumes volumes = new MemoryVolumes();
  private final List<MemoryStorage> toRescue = new ArrayList<>();
  private @Nullable MemoryStorage stale;
  private SetAside lastSetAside = SetAside.NEVER;
  private long version;
  private long position;

  /** From now on the disk behaves so. Damage stays until it is set aside. */
  public void become(Condition next) {
    condition = condition == Condition.DAMAGED ? condition : next;
    volumes.condition = segments.condition = condition;
  }

  /** How it behaves now. */
  public Condition condition() {
    return condition;
  }

  /** A number that changes whenever what is synced does. */
  public long version() {
    return version + segments.version() + volumes.version();
  }

  /** The power fails. */
  public void dropUnsynced() {
    unsynced.clear();
    segments.cut(() -> false);
    volumes.dropUnsynced();
  }

  /** The power fails for the segments. Each sector that is not synced is kept if this says so. */
  public void tearSegments(BooleanSupplier isKept) {
    segments.cut(isKept);
  }

  /** Takes over what is synced in {@code other}. */
  public void copyFrom(MemoryStorage other) {
    synced.putAll(other.synced);
    segments.copyFrom(other.segments);
    volumes.copyFrom(other.volumes);
    position = other.position;
    toRescue.addAll(other.toRescue);
    stale = other.stale;
    lastSetAside = other.lastSetAside;
    version++;
  }

  /** The size of all keys and values, and of what the segments and volumes hold. */
  public long bytes() {
    return segments.bytes()
        + volumes.bytes()
        + synced.entrySet().stream().mapToLong(e -> e.getKey().length + e.getValue().length).sum();
  }

  @Override
  public Table open() {
    if (!unsynced.isEmpty()) {
      // As RocksDB does with what it finds in its log.
      failIf(condition != Condition.SOUND);
      keepUnsynced();
    }
    failIf(condition == Condition.DAMAGED);
    return this;
  }

  @Override
  public Segments segments() {
    return segments;
  }

  @Override
  public Volumes volumes() {
    return volumes;
  }

  @Override
  public long identity() {
    return 0;
  }

  @Override
  public long position() {
    return position;
  }

  /** So little that rows soon have to leave it. */
  @Override
  public long memoryBytes() {
    return 16 << 10;
  }

  @Override
  public void setAside() {
    version++;
    position = 0;
    synced.clear();
    toRescue.clear();
    segments.discard();
    volumes.discard();
    unsynced.clear();
    volumes.condition = segments.condition = condition = Condition.SOUND;
    lastSetAside = SetAside.AS_DAMAGED;
  }

  @Override
  public void setAsideForRescue() {
    List<MemoryStorage> all = new ArrayList<>(toRescue);
    if (condition != Condition.DAMAGED) {
      all.add(new MemoryStorage());
      all.getLast().copyFrom(this);
    }
    setAside();
    toRescue.addAll(all);
  }

  @Override
  public Optional<Remnants> openRemnants() {
    return toRescue.stream().findFirst().map(it -> new MemoryRemnants(it, toRescue::removeFirst));
  }

  @Override
  public void setAsideAsStale() {
    failIf(condition != Condition.SOUND);
    stale = new MemoryStorage();
    stale.synced.putAll(synced);
    setAside();
    lastSetAside = SetAside.AS_STALE;
  }

  @Override
  public SetAside lastSetAside() {
    return lastSetAside;
  }

  @Override
  public Table openStale() {
    if (stale == null) {
      throw new StorageException("nothing stale was set aside", false, null);
    }
    return stale;
  }

  @Override
  public void closeStale() {}

  @Override
  public void close() {}

  @Override
  public byte @Nullable [] get(byte[] key) {
    failIf(condition == Condition.DAMAGED);
    return synced.get(key);
  }

  @Override
  public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
    failIf(condition == Condition.DAMAGED);
    for (var entry : synced.tailMap(from, true).entrySet()) {
      if (Arrays.compareUnsigned(entry.getKey(), to) >= 0
          || !visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public void check() {
    failIf(condition == Condition.DAMAGED);
  }

  @Override
  public void commit(SortedMap<byte[], byte @Nullable []> changes) {
    failIf(condition == Condition.DAMAGED || condition == Condition.FULL);
    unsynced.putAll(changes);
    failIf(condition == Condition.NOT_SYNCING);
    keepUnsynced();
  }

  private void keepUnsynced() {
    position++;
    version++;
    for (var change : unsynced.entrySet()) {
      byte[] value = change.getValue();
      if (value == null) {
        synced.remove(change.getKey());
      } else {
        synced.put(change.getKey(), value);
      }
    }
    unsynced.clear();
  }

  private void failIf(boolean failing) {
    if (failing) {
      throw new StorageException("the disk is " + condition, condition == Condition.DAMAGED, null);
    }
  }
}
