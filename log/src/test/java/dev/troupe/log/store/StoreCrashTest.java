package dev.troupe.log.store;

import static dev.troupe.log.store.Histories.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.log.simulation.SpiedVolumes;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import dev.troupe.state.disk.Volumes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * The power fails after every step of every thread, and keeps any first part of the rows' writes.
 */
class StoreCrashTest {
  private static final int STRIPES = 2;
  private static final int SHARDS = 4;
  private static final int NAMES = 40;

  private final SplittableRandom random = new SplittableRandom(1);

  /** By name, the number of its last commit. By shard after those, the round of its floor. */
  private long[] given = new long[NAMES + SHARDS];

  private long[] committed = given.clone();
  private final Map<String, Integer> uses = new TreeMap<>();
  private Disk disk = new Disk();
  private OpenStore store = open(disk);
  private final List<Sealer.Pass> unsynced = new ArrayList<>();
  private final List<Sealer.Pass> synced = new ArrayList<>();

  @Test
  void eachStartFindsAllThatWasCommittedAndCountsItOnce() {
    for (int step = 0; step < 2_000; step++) {
      takeAStep();
      Disk left = disk.afterAPowerCut();
      if (random.nextInt(100) == 0) {
        disk = left.afterAPowerCut();
        store = open(disk);
        given = committed.clone();
        unsynced.clear();
        synced.clear();
      }
      check(open(left));
    }
    assertThat(uses).hasSize(3).allSatisfy((_, times) -> assertThat(times).isGreaterThan(5));
  }

  @Test
  void aRewriteThatIsUndoneFindsItsOldPayloads() {
    Disk harmed = disk;
    disk = new Disk();
    for (int number = 1; number <= 20; number++) {
      store.heads().put(0, entry(name(0), number));
    }
    store.heads().commit();
    store.sealAll();
    Entries entries = store.stripe(0);
    LogSlot slot = entries.slot(0, name(0));
    entries.blocks().rewrite(slot, 2, 3, Block::withoutPayloads);
    entries.write(slot);

    entries.tidySome(0, false);

    var left = new Disk();
    left.copyFrom(harmed);
    assertThat(Histories.read(open(left).stripe(0), 0, name(0))).hasSize(20);
  }

  @Test
  void rowsThatAreAheadOfTheJournalAreDamage() {
    store.heads().put(0, entry(name(0), 1));
    store.heads().commit();
    store.sealAll();
    var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    rows.put(LogLayout.reachedKey(0), LogLayout.rowOf(2));
    disk.commit(rows);

    assertThatThrownBy(() -> open(disk))
        .isInstanceOfSatisfying(StorageException.class, it -> assertThat(it.isDamaged()).isTrue());
  }

  private void takeAStep() {
    int id = random.nextInt(NAMES);
    int shard = id % SHARDS;
    Entries entries = store.stripe(store.stripeOf(shard));
    entries.advance();
    switch (random.nextInt(17)) {
      case 0, 1, 2 -> {
        store.heads().commit();
        committed = given.clone();
      }
      case 3, 4 -> entries.sealer().sealSome();
      case 5 -> Histories.read(entries, shard, name(id));
      case 6 -> checkScan(entries, shard);
      case 7 -> {
        store.syncRows();
        synced.addAll(unsynced);
        unsynced.clear();
      }
      case 8 -> {
        synced.forEach(Sealer.Pass::end);
        synced.clear();
      }
      case 9 -> store.heads().tidy(0);
      case 10 -> store.heads().setFloor(shard, floorOf(++given[NAMES + shard]));
      case 11 -> entries.tidySome(0, random.nextBoolean());
      default -> change(id);
    }
    unsynced.addAll(entries.writeChanges().passes());
  }

  private void change(int id) {
    assertThat(store.heads().digestOf(id % SHARDS, name(id)).version().number())
        .isEqualTo(given[id]);
    if (random.nextInt(25) == 0) {
      store.heads().delete(id % SHARDS, entry(name(id), given[id]).digest());
      given[id] = 0;
    } else if (random.nextInt(5) == 0) {
      // Another seat has the next commit, or one that is no news.
      long number = Math.max(1, given[id] + random.nextInt(-2, 2));
      store.heads().merge(id % SHARDS, entry(name(id), number));
      boolean isSwept = floorOf(given[NAMES + id % SHARDS]).swept().isAbove(Histories.BALLOT);
      given[id] = given[id] == 0 && isSwept ? 0 : Math.max(given[id], number);
    } else {
      store.heads().put(id % SHARDS, entry(name(id), ++given[id]));
    }
  }

  private void checkScan(Entries entries, int shard) {
    var expected = new TreeMap<Bytes, SeatEntry>();
    for (int id = shard; id < NAMES; id += SHARDS) {
      if (committed[id] > 0) {
        expected.put(name(id), entry(name(id), committed[id]));
      }
    }
    Bytes after = random.nextBoolean() ? Bytes.EMPTY : name(random.nextInt(NAMES));
    List<SeatEntry> found = new ArrayList<>();

    entries.scan(shard, after, found::add);

    assertThat(found).containsExactlyElementsOf(expected.tailMap(after, false).values());
  }

  private void check(OpenStore started) {
    for (int shard = 0; shard < SHARDS; shard++) {
      checkScan(started.stripe(shard % STRIPES), shard);
    }
    long bytes = 0;
    for (int id = 0; id < NAMES; id++) {
      List<Block> blocks = Histories.read(started.stripe(id % STRIPES), id % SHARDS, name(id));
      assertThat(blocks).isEqualTo(Histories.blocksThrough(name(id), committed[id]));
      bytes += blocks.stream().mapToLong(Block::weight).sum();
      bytes -= blocks.isEmpty() ? 0 : Block.HEADER_BYTES;
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      Floor floor = floorOf(committed[NAMES + shard]);
      assertThat(started.heads().floor(shard)).isEqualTo(floor);
      assertThat(started.stripe(shard % STRIPES).floor(shard)).isEqualTo(floor);
    }
    started.sealAll();
    assertThat(started.stripe(0).usedBytes()).isEqualTo(bytes);
  }

  private static Floor floorOf(long round) {
    return new Floor(new Ballot(round, 0), new Ballot(round / 2, 0));
  }

  private static Bytes name(int id) {
    return Histories.name("room/" + id);
  }

  private OpenStore open(Disk disk) {
    int memoryBytes = random.nextBoolean() ? 24 << 10 : 200 << 10;
    return new OpenStore(disk, STRIPES, memoryBytes, 0);
  }

  /** Only a sync puts its table's writes on the disk. */
  private final class Disk extends MemoryStorage {
    private final List<SortedMap<byte[], byte @Nullable []>> written = new ArrayList<>();

    Disk afterAPowerCut() {
      var left = new Disk();
      left.copyFrom(this);
      written.subList(0, random.nextInt(written.size() + 1)).forEach(left::commit);
      return left;
    }

    /** The power also fails between the writes of a step. */
    @Override
    public Volumes volumes() {
      return new SpiedVolumes(super.volumes()) {
        @Override
        public void sync(int volume) {
          checkIfInUse("sync");
          super.sync(volume);
        }

        @Override
        public void wipe(int volume, List<Range> ranges) {
          super.wipe(volume, ranges);
          checkIfInUse("wipe");
        }

        @Override
        public void delete(int volume) {
          super.delete(volume);
          checkIfInUse("delete");
        }
      };
    }

    private void checkIfInUse(String use) {
      if (equals(disk)) {
        uses.merge(use, 1, Integer::sum);
        StoreCrashTest.this.check(StoreCrashTest.this.open(afterAPowerCut()));
      }
    }

    @Override
    public Table open() {
      var cache = new MemoryStorage();
      cache.copyFrom(this);
      return new Table() {
        @Override
        public byte @Nullable [] get(byte[] key) {
          return cache.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
          cache.scan(from, to, visitor);
        }

        @Override
        public void check() {}

        @Override
        public void commit(SortedMap<byte[], byte @Nullable []> changes) {
          write(changes);
          sync();
        }

        @Override
        public void write(SortedMap<byte[], byte @Nullable []> changes) {
          cache.commit(changes);
          written.add(new TreeMap<>(changes));
        }

        @Override
        public void sync() {
          written.forEach(Disk.this::commit);
          written.clear();
        }
      };
    }
  }
}
