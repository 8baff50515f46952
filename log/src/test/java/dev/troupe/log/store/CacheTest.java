package dev.troupe.log.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Which names stay in memory. A commit takes the fast path only if its name is there. */
class CacheTest {
  private static final Ballot BALLOT = new Ballot(1, 1);

  private final MemoryStorage disk = new MemoryStorage();

  /** D1264. */
  @Test
  void aQuietNameStaysWhileThereIsRoom() {
    var entries = new Entries(disk, 1 << 20);
    entries.put(0, entry("quiet", 1));

    for (int commit = 1; commit < 20_000; commit++) {
      entries.put(0, entry("busy", commit));
      entries.writeChanges();
    }

    assertThat(appends(entries, "quiet", 2)).isTrue();
  }

  /** D1264. */
  @Test
  void itStaysWhileAMergeBringsMoreNamesThanFit() {
    var entries = new Entries(disk, 1 << 20);
    entries.put(0, entry("used", 1));

    for (int name = 0; name < 20_000; name++) {
      entries.merge(1, entry("merged" + name, 1));
      entries.writeChanges();
    }

    assertThat(appends(entries, "used", 2)).isTrue();
  }

  /** D1264. */
  @Test
  void aScanWritesNoNameThatHasARow() {
    var entries = new Entries(disk, 1 << 20);
    entries.put(0, entry("used", 1));
    entries.writeSomeBelow(Long.MAX_VALUE);
    entries.put(0, entry("used", 2));
    entries.writeChanges();

    assertThat(scan(entries)).containsExactly(entry("used", 2));
    assertThat(entries.writeChanges()).isFalse();
  }

  @Test
  void whateverFitsScansAndRestartsFindTheLatestOfEachName() {
    var random = new SplittableRandom(1);
    var expected = new TreeMap<Bytes, SeatEntry>();
    var entries = new Entries(disk, 0);
    for (int step = 1; step < 30_000; step++) {
      SeatEntry next = entry("name" + random.nextInt(60), step);
      switch (random.nextInt(12)) {
        case 0 -> assertThat(scan(entries)).containsExactlyElementsOf(expected.values());
        case 1, 2 -> entries.writeChanges();
        case 3 -> {
          entries.delete(0, next.name());
          expected.remove(next.name());
        }
        case 4, 5 -> {
          entries.merge(0, next);
          expected.put(next.name(), next);
        }
        default -> {
          entries.put(0, next);
          expected.put(next.name(), next);
        }
      }
      if (random.nextInt(300) == 0) {
        entries.writeChanges();
        entries = new Entries(disk, random.nextInt(60_000));
      }
    }
  }

  private static boolean appends(Entries entries, String name, int number) {
    SeatEntry next = entry(name, number);
    return entries.tryAppend(0, new CommitEncoder().pack(next.name(), next.head()));
  }

  private static List<SeatEntry> scan(Entries entries) {
    List<SeatEntry> all = new ArrayList<>();
    entries.scan(0, Bytes.EMPTY, all::add);
    return all;
  }

  /** That of a log's so-manieth commit, each of one record. */
  private static SeatEntry entry(String name, int number) {
    long previous = number == 1 ? Block.NOBODY : 1;
    var block = new Block(number - 1, previous, 1, 1, 0, 0, Bytes.copyOf(new byte[20]));
    var chain = new Chain(new Epoch(1, 0, 0, 0), 0, 1_000, 1 << 30, 0, block);
    Head head = Head.NONE.with(new Version(BALLOT, number)).with(chain);
    return new SeatEntry(Bytes.copyOf(name.getBytes(UTF_8)), BALLOT, head);
  }
}
