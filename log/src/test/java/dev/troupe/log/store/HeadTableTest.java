package dev.troupe.log.store;

import static dev.troupe.log.store.Histories.entry;
import static dev.troupe.log.store.Histories.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.store.ReminderIndex.Due;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.Reminder;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which names have a row in memory. A commit to one of those reads nothing from the disk. */
class HeadTableTest {
  private static final int MEMORY_BYTES = 1 << 20;

  private final MemoryStorage disk = new MemoryStorage();
  private final OpenStore store = new OpenStore(disk, 1, MEMORY_BYTES, 0);
  private final Heads heads = store.heads();

  /** D1264. */
  @Test
  void aQuietNameStaysWhileThereIsRoom() {
    heads.put(0, entry(name("quiet"), 1));

    for (int commit = 1; commit < 20_000; commit++) {
      heads.put(0, entry(name("busy"), commit));
      settle();
    }

    assertThat(hasRow(name("quiet"))).isTrue();
  }

  /** D1264. */
  @Test
  void itStaysWhileAMergeBringsMoreNamesThanFit() {
    heads.put(0, entry(name("used"), 1));

    for (int id = 0; id < 20_000; id++) {
      heads.merge(0, entry(name("merged" + id), 1));
      settle();
    }

    assertThat(hasRow(name("used"))).isTrue();
    assertThat(hasRow(name("merged0"))).isFalse();
  }

  /** D1264. */
  @Test
  void aScanWritesNoNameThatHasARow() {
    heads.put(0, entry(name("used"), 1));
    heads.commit();
    store.sealAll();
    heads.put(0, entry(name("used"), 2));
    heads.commit();
    long version = disk.version();
    List<SeatEntry> found = new ArrayList<>();

    store.stripe(0).advance();
    store.stripe(0).scan(0, Bytes.EMPTY, found::add);
    store.stripe(0).writeChanges();

    assertThat(found).containsExactly(entry(name("used"), 2));
    assertThat(disk.version()).isEqualTo(version);
  }

  @Test
  void pastItsBoundItStaysThatSmallAndEachNameKeepsItsPromise() {
    int names = 30_000;
    for (int id = 0; id < names; id++) {
      heads.put(0, promised(id));
      settle();
      assertThat(store.memory().of(0).tableCapacity()).isLessThan(2 * MEMORY_BYTES);
    }
    store.sealAll();
    var _ = heads.tidy(0);

    assertThat(hasRow(promised(0).name())).isFalse();
    for (int id = 0; id < names; id++) {
      assertThat(heads.digestOf(0, promised(id).name())).isEqualTo(promised(id).digest());
    }
    assertThat(store.memory().of(0).tableCapacity()).isLessThanOrEqualTo(MEMORY_BYTES / 2);
  }

  /** So many that some of their hashes are equal. */
  @Test
  void itComparesWholeNames() {
    var table = new HeadTable(0);
    table.rebuild(40 << 20, _ -> true);
    for (int id = 0; id < 300_000; id++) {
      Bytes name = name("room/" + id);
      if (table.find(name) != HeadTable.ABSENT) {
        throw new AssertionError("room/" + id + " was taken for another");
      }
      table.add(name);
    }

    assertThat(table.nameOf(table.find(name("room/77")))).isEqualTo(name("room/77"));
  }

  @Test
  void readersSeeAChangeOnlyOnceItIsSynced() {
    Bytes name = name("room");
    var floor = new Floor(new Ballot(0, 1), Ballot.NONE);
    heads.put(0, entry(name, 1));
    heads.commit();
    heads.put(0, entry(name, 2));
    heads.setFloor(0, floor);
    store.sealAll();

    assertThat(store.syncedHeads().get(0, name)).isEqualTo(entry(name, 1));
    assertThat(store.stripe(0).get(0, name)).isEqualTo(entry(name, 1));
    assertThat(store.stripe(0).floor(0)).isEqualTo(Floor.NONE);

    heads.commit();
    store.stripe(0).advance();

    assertThat(store.syncedHeads().get(0, name)).isEqualTo(entry(name, 2));
    assertThat(store.stripe(0).get(0, name)).isEqualTo(entry(name, 2));
    assertThat(store.stripe(0).floor(0)).isEqualTo(floor);
  }

  @Test
  void aNameIsSealedForItsRemindersOnlyWhenTheirTimesChange() {
    List<Boolean> isSealed = new ArrayList<>();
    Entries entries = store.stripe(0);
    for (long due : new long[] {5, 5, 6}) {
      SeatEntry plain = entry(name("room"), isSealed.size() + 1);
      var reminders = List.of(new Reminder(name("tea"), due, 0, Bytes.EMPTY));
      heads.put(
          0, new SeatEntry(plain.name(), plain.promise(), plain.head().withReminders(reminders)));
      heads.commit();
      long version = disk.version();
      entries.advance();
      entries.indexReminders();
      entries.writeChanges();
      isSealed.add(disk.version() != version);

      assertThat(entries.reminderIndex().between(Due.before(0), 9, 9))
          .containsExactly(new Due(due, 0, plain.name()));
    }
    assertThat(isSealed).containsExactly(true, false, true);
  }

  @Test
  void aRowThatWasWrittenIsNotReadAgainAndItsCopyFollowsEachWrite() {
    Bytes name = name("room");
    var _ = heads.tidy(0);
    heads.put(0, entry(name, 1));
    heads.commit();
    store.sealAll();
    Entries entries = store.stripe(0);
    var rules = List.of(new Cutoff.Rule(name, new KeptLimits(1_000, 1_000), true));
    Expiring.log(entries, name, new Cutoff(1L << 40, rules));
    SeatEntry expired = entries.get(0, name);
    entries.writeChanges();
    entries.advance();

    disk.become(MemoryStorage.Condition.DAMAGED);

    assertThat(List.of(heads.get(0, name), store.syncedHeads().get(0, name), entries.get(0, name)))
        .containsOnly(expired)
        .doesNotContain(entry(name, 1));
  }

  @Test
  void aRowThatTheWriterHasLoadedIsNotReadAgain() {
    Bytes name = name("room");
    heads.put(0, entry(name, 1));
    heads.commit();
    store.sealAll();
    OpenStore restarted = restart(disk);
    var _ = restarted.heads().digestOf(0, name);

    disk.become(MemoryStorage.Condition.DAMAGED);

    assertThat(restarted.syncedHeads().get(0, name)).isEqualTo(entry(name, 1));
  }

  @Test
  void aRowThatIsReplacedWhileTheWriterLoadsItLeavesNoOldCopy() {
    Bytes name = name("room");
    var afterARead = new ArrayDeque<Runnable>();
    var racing =
        new MemoryStorage() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            byte[] row = super.get(key);
            if (afterARead.poll() instanceof Runnable task) {
              task.run();
            }
            return row;
          }
        };
    OpenStore first = restart(racing);
    first.heads().put(0, entry(name, 1));
    first.heads().commit();
    first.sealAll();
    OpenStore second = restart(racing);
    Entries entries = second.stripe(0);
    var rules = List.of(new Cutoff.Rule(name, new KeptLimits(1_000, 1_000), true));
    afterARead.add(
        () -> {
          Expiring.log(entries, name, new Cutoff(1L << 40, rules));
          entries.writeChanges();
        });

    var _ = second.heads().digestOf(0, name);

    assertThat(afterARead).isEmpty();
    assertThat(second.heads().get(0, name)).isNotEqualTo(entry(name, 1));
  }

  private static OpenStore restart(MemoryStorage on) {
    var opened = new OpenStore(on, 1, 1 << 24, 0);
    var _ = opened.heads().tidy(0);
    return opened;
  }

  @Test
  void copiesKeepTheirBytesAndTheirBoundWhileTheyComeAndGo() {
    var random = new SplittableRandom(1);
    var room = new AtomicLong(200_000);
    var copies = new RowCopies(room);
    var slots = new int[300];
    var rows = new byte[slots.length][];
    int made = 0;
    for (int step = 0; step < 20_000; step++) {
      int id = random.nextInt(slots.length);
      if (slots[id] != RowCopies.NONE) {
        assertThat(copies.get(slots[id])).isEqualTo(rows[id]);
        made++;
      }
      copies.remove(slots[id]);
      rows[id] = new byte[random.nextInt(step % 50 == 0 ? 20_000 : 1_100)];
      random.nextBytes(rows[id]);
      slots[id] = copies.add(rows[id], 0);
    }

    assertThat(made).isBetween(5_000, 18_000);
    assertThat(room.get()).isNotNegative();
    copies.clear();
    assertThat(room).hasValue(200_000);
  }

  private static SeatEntry promised(int id) {
    Bytes name = name("x".repeat(id % 50) + id);
    return new SeatEntry(name, new Ballot(2, id), entry(name, 1).head());
  }

  private void settle() {
    heads.commit();
    store.sealWhatIsDue();
  }

  private boolean hasRow(Bytes name) {
    return store.memory().of(0).digestOf(name) != null;
  }
}
