package dev.troupe.log.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedStore;
import dev.troupe.cluster.view.Shards;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.OpenStore;
import dev.troupe.log.store.ReminderIndex;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The logs' disk on a simulated machine. */
public final class LogDisk extends MemoryStorage implements SimulatedStore {
  private static final int MOST_SHARDS = 512;

  private final SortedMap<byte[], byte @Nullable []> written =
      new TreeMap<>(Arrays::compareUnsigned);
  private @Nullable Entries recovered;
  private long recoveredVersion;
  private boolean isSpoilt;
  private long freeBytes = Long.MAX_VALUE;
  private long payloadBytesRead;
  private long rowBytesWritten;
  private long journalBytesWritten;
  private long memoryBytes = super.memoryBytes();
  private IntConsumer onWritten = _ -> {};
  private Runnable onRow = () -> {};

  /** The one of a machine. */
  public static LogDisk of(Machine machine) {
    return machine.store(LogDisk.class, LogDisk::new);
  }

  /** From now on a machine's writes take time by their size. */
  public static void limit(Machine machine, int bytesASecond) {
    of(machine).onWritten =
        bytes -> machine.occupyDisk(Duration.ofSeconds(bytes).dividedBy(bytesASecond));
  }

  /** From now on each row that a machine reads or writes takes so long. */
  static void slowRows(Machine machine, Duration each, SlowLink clock) {
    of(machine).onRow =
        () -> {
          machine.occupyDisk(each);
          clock.onWorked(each);
        };
  }

  @Override
  public Table open() {
    check();
    var _ = super.open();
    written.clear();
    return new Cached();
  }

  /** So many rows and pages of its journal are lost. Its next use finds that out. */
  public void spoil(int rows, int pages, RandomGenerator random) {
    if (condition() != Condition.SOUND) {
      return;
    }
    List<byte[]> keys = new ArrayList<>();
    scan(new byte[0], new byte[] {Byte.MAX_VALUE}, (key, _) -> keys.add(key));
    for (int i = 0; i < rows && !keys.isEmpty(); i++) {
      loseRow(keys.get(random.nextInt(keys.size())));
    }
    Segments journal = super.segments();
    List<Integer> segments = journal.list();
    for (int i = 0; i < pages && !segments.isEmpty(); i++) {
      int segment = segments.get(random.nextInt(segments.size()));
      byte[] bytes = journal.read(segment);
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] ^= 1;
        journal.write(segment, 0, ByteBuffer.wrap(bytes));
      }
    }
    isSpoilt = true;
  }

  /** The same for one row. */
  void loseRow(byte[] key) {
    var deletion = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    deletion.put(key, null);
    commit(deletion);
    isSpoilt = true;
  }

  /** Whether it is neither failing nor spoilt. */
  boolean isSound() {
    return condition() == Condition.SOUND && !isSpoilt;
  }

  @Override
  public void check() {
    super.check();
    failIfSpoilt();
  }

  private void failIfSpoilt() {
    if (isSpoilt) {
      throw new StorageException("some of the disk's bytes have changed", true, null);
    }
  }

  @Override
  public void setAside() {
    super.setAside();
    isSpoilt = false;
  }

  @Override
  public Segments segments() {
    return new SpiedSegments(super.segments()) {
      @Override
      public void write(int segment, int offset, ByteBuffer sectors) {
        failIfSpoilt(); // The judges count nothing on such a disk, so it must confirm nothing.
        int bytes = sectors.remaining();
        super.write(segment, offset, sectors);
        journalBytesWritten += bytes;
        onRow.run();
        onWritten.accept(bytes);
      }
    };
  }

  @Override
  public Volumes volumes() {
    return new SpiedVolumes(super.volumes()) {
      @Override
      public void append(int volume, int offset, ByteBuffer bytes) {
        int length = bytes.remaining();
        super.append(volume, offset, bytes);
        onRow.run();
        onWritten.accept(length);
      }

      @Override
      public byte[] read(int volume, Range range) {
        onRow.run();
        payloadBytesRead += range.length();
        return super.read(volume, range);
      }
    };
  }

  /** Its reads see what is written. Only a sync puts that on the disk. */
  private final class Cached implements Table {
    private final MemoryStorage cache = new MemoryStorage();

    Cached() {
      cache.copyFrom(LogDisk.this);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      check();
      onRow.run();
      return cache.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
      check();
      cache.scan(
          from,
          to,
          (key, row) -> {
            onRow.run();
            return visitor.test(key, row);
          });
    }

    @Override
    public void check() {
      LogDisk.this.check();
    }

    @Override
    public void commit(SortedMap<byte[], byte @Nullable []> changes) {
      write(changes);
      sync();
    }

    @Override
    public void write(SortedMap<byte[], byte @Nullable []> changes) {
      check();
      if (condition() == Condition.FULL) {
        throw new StorageException("the disk is full", false, null);
      }
      cache.commit(changes);
      written.putAll(changes);
      changes.forEach((_, _) -> onRow.run());
      changes.forEach((_, value) -> rowBytesWritten += value == null ? 0 : value.length);
      changes.forEach((_, value) -> onWritten.accept(value == null ? 0 : value.length));
    }

    @Override
    public void sync() {
      LogDisk.this.commit(written);
      written.clear();
    }
  }

  @Override
  public void crash(RandomGenerator random) {
    if (random.nextBoolean()) {
      tearSegments(new SplittableRandom(version())::nextBoolean);
      dropUnsynced();
    } else if (condition() == Condition.SOUND) {
      commit(written);
    }
    written.clear();
  }

  @Override
  public SimulatedStore copy() {
    var copy = new LogDisk();
    copy.copyFrom(this);
    copy.isSpoilt = isSpoilt;
    return copy;
  }

  /**
   * Gives what puts back all that a machine has synced by now, on whatever disk it has then. It
   * must be stopped for that.
   */
  public static Runnable backUp(Machine machine) {
    var backup = (LogDisk) of(machine).copy();
    return () -> {
      of(machine).setAside();
      of(machine).copyFrom(backup);
    };
  }

  /** For the stores that are opened from now on. */
  void setMemoryBytes(long bytes) {
    memoryBytes = bytes;
  }

  @Override
  public long memoryBytes() {
    return memoryBytes;
  }

  /** How much has been read from its volumes so far. */
  public long payloadBytesRead() {
    return payloadBytesRead;
  }

  /** What its table has been given so far. A real one writes that three or four times. */
  long rowBytesWritten() {
    return rowBytesWritten;
  }

  long journalBytesWritten() {
    return journalBytesWritten;
  }

  /** From now on it says so, or not. */
  public void setNearlyFull(boolean isIt) {
    setFreeBytes(isIt ? 0 : Long.MAX_VALUE);
  }

  /** From now on it says so, whatever it holds. */
  public void setFreeBytes(long bytes) {
    freeBytes = bytes;
  }

  @Override
  public long freeBytes() {
    return freeBytes;
  }

  /** The entries that a start would find in what is synced. */
  public List<SeatEntry> entries() {
    List<SeatEntry> all = new ArrayList<>();
    for (int shard = 0; shard < MOST_SHARDS; shard++) {
      recovered().scan(shard, Bytes.EMPTY, all::add);
    }
    return all;
  }

  /** The records that a start would find: filed, stray or in a head. */
  public List<Bytes> records() {
    List<Bytes> all = new ArrayList<>();
    for (int shard = 0; shard < MOST_SHARDS; shard++) {
      List<SeatEntry> entries = new ArrayList<>();
      recovered().scan(shard, Bytes.EMPTY, entries::add);
      for (SeatEntry entry : entries) {
        if (entry.head().chain() instanceof Chain chain) {
          Mark end = chain.newest().end();
          var gap = new Fetch(entry.name(), chain.epoch(), end, 0, end.offset(), 1, false);
          for (List<Block> next; !(next = recovered().blocks().lowestIn(shard, gap)).isEmpty(); ) {
            next.forEach(block -> all.add(block.records()));
            gap = gap.above(next.getLast().last());
          }
          all.add(chain.newest().records());
        }
      }
    }
    return all;
  }

  List<ReminderIndex.Due> reminders() {
    return recovered()
        .reminderIndex()
        .between(ReminderIndex.Due.before(0), Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** The entry of one name that a start would find. */
  SeatEntry entry(String name, int shards) {
    return recovered().get(Shards.of(name, shards), Bytes.copyOf(name.getBytes(UTF_8)));
  }

  /** What a start would find in what is synced. It must not be synced itself. */
  Entries recovered() {
    if (condition() == Condition.DAMAGED || isSpoilt) {
      return new OpenStore(new MemoryStorage(), 1, 0, 0).stripe(0);
    }
    if (recovered == null || recoveredVersion != version()) {
      var copy = new MemoryStorage();
      copy.copyFrom(this);
      var store = new OpenStore(copy, 1, Long.MAX_VALUE, 0);
      store.sealAll();
      recovered = store.stripe(0);
      recoveredVersion = version();
    }
    return recovered;
  }
}
