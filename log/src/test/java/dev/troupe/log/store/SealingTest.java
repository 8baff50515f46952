package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A seat that seals seldom, and restarts, ends with the same rows as one that seals at once. */
class SealingTest {
  private static final Bytes NAME = Bytes.copyOf(new byte[] {1});

  private final SplittableRandom random = new SplittableRandom(1);
  private int undoubted;
  private int toldFromMemory;

  @Test
  void itEndsWithTheSameRowsAndNeverOverlooksAGap() {
    for (int run = 0; run < 600; run++) {
      compareOneHistory(1 << random.nextInt(3, 10));
    }
    assertThat(undoubted).isBetween(10_000, 35_000);
    assertThat(toldFromMemory).isGreaterThan(5_000);
  }

  @Test
  void aStartUndoesNothingThatWasDoneToTheRowsOfChangesInTheJournal() {
    var disk = new MemoryStorage();
    OpenStore store = open(disk);
    commit(store, Histories.entry(NAME, 1));
    Entries entries = store.stripe(0);
    entries.advance();
    var rules = List.of(new Cutoff.Rule(NAME, new KeptLimits(1_000, 1_000), true));
    Expiring.log(entries, NAME, new Cutoff(1L << 40, rules));
    entries.writeChanges();

    Chain found = requireNonNull(open(disk).stripe(0).get(0, NAME).head().chain());

    assertThat(found.newest().hasRecords()).isFalse();
  }

  /** D2790. */
  @Test
  void aStripeThatIsBehindSyncsOnceForManyShards() {
    var store = new OpenStore(new MemoryStorage(), 1, 32 << 20, 0);
    for (long change = 0; !store.memory().isFull(); change++) {
      store.heads().put((int) (change % 512), Histories.entry(NAME, 1 + change / 512));
    }
    store.heads().commit();
    Entries entries = store.stripe(0);
    entries.advance();

    while (!entries.isWriteDue()) {
      assertThat(entries.sealer().sealSome()).isTrue();
    }
    assertThat(entries.writeChanges().passes()).hasSizeGreaterThan(8);

    for (boolean hasMore = true; hasMore; ) {
      hasMore = entries.sealer().sealSome();
    }
    assertThat(entries.sealer().awaitsWrite()).as("the last passes").isTrue();
  }

  /** D2032. */
  @Test
  void aRepairThatIsWrittenLateHidesNoLaterGap() {
    OpenStore store = open(new MemoryStorage());
    Entries entries = store.stripe(0);
    commit(store, Histories.entry(NAME, 3));
    entries.advance();
    var gap = requireNonNull(entries.blocks().lackOf(0, NAME).gap());
    entries.blocks().onFetched(0, gap, Histories.blocksThrough(NAME, 2), 0);
    commit(store, Histories.entry(NAME, 6));
    entries.advance();
    var _ = entries.get(0, NAME);

    entries.writeChanges();

    Chain ofASpare = requireNonNull(Histories.entry(NAME, 5).head().chain());
    assertThat(entries.blocks().wholeThrough(0, NAME, ofASpare)).isLessThan(4);
  }

  /** Each thing that is unusual happens to one commit in {@code rarity}. */
  private void compareOneHistory(int rarity) {
    var lateDisk = new MemoryStorage();
    var promptDisk = new MemoryStorage();
    OpenStore late = open(lateDisk);
    OpenStore prompt = open(promptDisk);
    var chain = new Chain(new Epoch(1, 0, 0, 7), 0, 1_000, 1_000, 0, Block.origin(7));
    Head head = Head.NONE.with(new Version(new Ballot(1, 1), 0)).with(chain);
    for (int step = 0; step < 60; step++) {
      Head before = head;
      head = successorOf(head, rarity);
      if (happens(rarity)) {
        continue;
      }
      var entry = new SeatEntry(NAME, head.version().ballot(), head);
      boolean mayLack = commit(late, entry);
      commit(prompt, entry);
      prompt.sealAll();
      if (!mayLack) {
        undoubted++;
        assertThat(prompt.stripe(0).blocks().list(0, Bytes.EMPTY).names().getFirst().mayLack())
            .isFalse();
      }
      assertThat(late.syncedHeads().get(0, NAME)).isEqualTo(entry);
      compareWhatASpareIsTold(late, prompt, before);
      compareWhatASpareIsTold(late, prompt, head);
      compareWhatASpareIsTold(late, prompt, head.with(head.version().next()));
      if (happens(rarity)) {
        var rival = new Ballot(head.version().ballot().round(), 2);
        var promised = new SeatEntry(NAME, rival, head);
        List.of(late, prompt).forEach(it -> it.heads().put(0, promised));
        head = head.with(new Version(new Ballot(rival.round() + 1, 1), 0));
      }
      if (happens(rarity)) {
        var floor = new Floor(head.version().ballot(), Ballot.NONE);
        List.of(late, prompt).forEach(it -> it.heads().raiseFloor(0, floor));
      }
      if (happens(4 * rarity)) {
        List.of(late, prompt).forEach(it -> it.heads().delete(0, entry.digest()));
      }
      if (happens(8)) {
        useRowsOf(late);
      }
      late.heads().commit();
      late = happens(30) ? open(lateDisk) : late;
    }
    assertThat(rowsOf(late, lateDisk)).isEqualTo(rowsOf(prompt, promptDisk));
    assertThat(late.stripe(0).floor(0)).isEqualTo(prompt.stripe(0).floor(0));
    assertThat(late.stripe(0).usedBytes()).isEqualTo(prompt.stripe(0).usedBytes());
  }

  /** Memory may answer for a name whose changes are not sealed, and must claim no more. */
  private void compareWhatASpareIsTold(OpenStore late, OpenStore prompt, Head spares) {
    late.stripe(0).advance();
    if (late.stripe(0).outlineIfWhole(0, NAME) != null) {
      toldFromMemory++;
      Blocks blocks = late.stripe(0).blocks();
      Blocks sealed = prompt.stripe(0).blocks();
      Chain chain = requireNonNull(spares.chain());
      var digest = new EntryDigest(NAME, spares.version().ballot(), spares.version());
      assertThat(blocks.isBehind(0, digest)).isEqualTo(sealed.isBehind(0, digest));
      assertThat(blocks.wholeThrough(0, NAME, chain))
          .isEqualTo(sealed.wholeThrough(0, NAME, chain));
    }
  }

  private void useRowsOf(OpenStore store) {
    Entries entries = store.stripe(0);
    entries.advance();
    switch (random.nextInt(4)) {
      case 0 -> entries.get(0, NAME);
      case 1 -> entries.blocks().list(0, Bytes.EMPTY);
      case 2 -> entries.indexReminders();
      default -> store.sealAll();
    }
    entries.writeChanges();
  }

  private static OpenStore open(MemoryStorage disk) {
    var store = new OpenStore(disk, 1, 1 << 24, 0);
    var _ = store.heads().tidy(0);
    return store;
  }

  private static boolean commit(OpenStore store, SeatEntry entry) {
    Bytes encoded = EntryLayout.encoded(entry);
    assertThat(EntryLayout.read(NAME, new PackedInput(encoded.toArray(), 0))).isEqualTo(entry);
    assertThat(EntryOutline.of(encoded)).isEqualTo(EntryOutline.of(entry));
    var _ = store.heads().digestOf(0, NAME);
    boolean mayLack = store.heads().put(0, NAME, encoded, EntryOutline.of(encoded));
    store.heads().commit();
    return mayLack;
  }

  private Head successorOf(Head head, int rarity) {
    Chain chain = requireNonNull(head.chain());
    Block newest = chain.newest();
    Version version =
        happens(rarity)
            ? new Version(new Ballot(head.version().ballot().round() + 1, 1), 0)
            : head.version().next();
    Epoch epoch =
        happens(rarity)
            ? chain.epoch().next(random.nextLong(), 0, newest.after() - 1, 50)
            : chain.epoch();
    int count = happens(rarity) ? 0 : random.nextInt(1, 4);
    Block block =
        newest.next(
            version.ballot().round(),
            count,
            random.nextInt(1_000),
            bytes(count * random.nextInt(1, happens(8) ? 12_000 : 50)));
    if (happens(rarity)) {
      block = new Block(block.after(), -1, block.author(), count, 0, 0, block.records());
    }
    return new Head(
        version,
        bytes(happens(rarity) ? 9 : 0),
        new Chain(epoch, 0, 1_000, 1_000, random.nextInt(9), block),
        happens(rarity) ? List.of(new Reminder(NAME, random.nextInt(9), 0, NAME)) : List.of());
  }

  private boolean happens(int rarity) {
    return random.nextInt(rarity) == 0;
  }

  private Bytes bytes(int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return Bytes.copyOf(bytes);
  }

  /** Runs are taken apart, since it is free to cut them anywhere. */
  private static List<Object> rowsOf(OpenStore store, MemoryStorage disk) {
    store.heads().commit();
    store.sealAll();
    List<Object> rows = new ArrayList<>();
    List<Block> blocks = new ArrayList<>();
    disk.scan(
        new byte[0],
        new byte[] {-1},
        (key, row) -> {
          if (key[0] == 'b') {
            blocks.addAll(store.stripe(0).runs().blocksOf(row));
          } else if (key[0] == 'h') {
            var slot = new LogSlot(0, NAME, row);
            blocks.addAll(slot.takeRun());
            rows.add(slot.entry);
            rows.add(HexFormat.of().formatHex(row, 0, 1 + 7 * Long.BYTES));
          } else if ("aers".indexOf(key[0]) >= 0) {
            rows.add(List.of(HexFormat.of().formatHex(key), Bytes.copyOf(row)));
          }
          return true;
        });
    rows.addAll(blocks);
    return rows;
  }
}
