package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.Table;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

/** A store that has copies of the newest runs reads as one that has just started. */
class RecentRunsTest {
  private static final List<Bytes> NAMES = List.of(Histories.name("a"), Histories.name("b"));

  private final SplittableRandom random = new SplittableRandom(1);
  private int scans;

  private final MemoryStorage disk =
      new MemoryStorage() {
        @Override
        public void scan(byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
          scans += from[0] == Table.PILED_UP ? 1 : 0;
          super.scan(from, to, visitor);
        }
      };

  private final OpenStore store = open(disk);
  private final Entries entries = store.stripe(0);

  @Test
  void theLastPostsAreReadWithoutAScan() {
    Bytes name = NAMES.getFirst();
    for (int round = 0; round < 20; round++) {
      post(name, 10);
      store.sealAll();
    }

    assertThat(read(entries, name, 180)).isEqualTo(blocks(name, 180, 200));
    assertThat(scans).isZero();
    assertThat(read(entries, name, 70).getFirst().last()).isEqualTo(71);
    assertThat(scans).isOne();
  }

  @Test
  void aRunThatHasMovedIsFoundInItsNewPlace() {
    post(NAMES.getFirst(), 10);
    post(NAMES.getLast(), 30);
    store.sealAll();
    entries.blocks().drop(0, NAMES.getLast(), 30);

    while (entries.tidySome(0, false)) {
      entries.writeChanges();
    }

    assertThat(disk.volumes().sizes()).containsOnlyKeys(2);
    assertThat(read(entries, NAMES.getFirst(), 0)).isEqualTo(blocks(NAMES.getFirst(), 0, 10));
  }

  @Test
  void whateverIsDoneToTheRuns() {
    for (int step = 0; step < 1_500; step++) {
      Bytes name = NAMES.get(random.nextInt(NAMES.size()));
      post(name, random.nextInt(1, 6));
      long offset = Math.max(0, lastOf(name) - random.nextInt(2, 30));
      change(name, offset);
      if (random.nextBoolean()) {
        entries.writeChanges();
      }

      List<Block> found = read(entries, name, Math.max(0, offset - 3));

      if (random.nextBoolean()) {
        entries.writeChanges();
        var copy = new MemoryStorage();
        copy.copyFrom(disk);
        assertThat(found).isEqualTo(read(open(copy).stripe(0), name, Math.max(0, offset - 3)));
      }
    }
  }

  private void change(Bytes name, long offset) {
    switch (random.nextInt(12)) {
      case 0 -> entries.blocks().drop(0, name, offset);
      case 1 -> {
        LogSlot slot = entries.slot(0, name);
        entries.blocks().rewrite(slot, offset, offset + 1, Block::withoutPayloads);
        entries.write(slot);
      }
      case 2 -> {
        long through = Math.min(lastOf(name) - 1, offset + random.nextInt(1, 9));
        entries
            .blocks()
            .onFetched(0, fetch(entries, name, offset), blocks(name, offset, through), 0);
      }
      case 3 -> entries.tidySome(0, true);
      case 4, 5 -> {}
      default -> store.sealAll();
    }
  }

  private static OpenStore open(MemoryStorage disk) {
    var store = new OpenStore(disk, 1, 1 << 24, 0);
    var _ = store.heads().tidy(0);
    return store;
  }

  private long lastOf(Bytes name) {
    return store.heads().digestOf(0, name).version().number();
  }

  private void post(Bytes name, int count) {
    for (int i = 0; i < count; i++) {
      store.heads().put(0, Histories.entry(name, lastOf(name) + 1));
    }
    store.heads().commit();
    entries.advance();
  }

  private static List<Block> blocks(Bytes name, long after, long through) {
    return Histories.blocksThrough(name, through).stream().skip(after).toList();
  }

  private static Fetch fetch(Entries from, Bytes name, long after) {
    Chain chain = requireNonNull(from.get(0, name).head().chain());
    Block newest = chain.newest();
    return new Fetch(name, chain.epoch(), newest.end(), after, newest.last(), 1 << 20, false);
  }

  private static List<Block> read(Entries from, Bytes name, long after) {
    return from.blocks().read(0, fetch(from, name, after), true).blocks();
  }
}
