package dev.troupe.log.store;

import static dev.troupe.log.store.JournalRig.replay;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.log.simulation.SpiedSegments;
import dev.troupe.log.store.JournalRig.Found;
import dev.troupe.log.store.JournalRig.Medium;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Each row of the journal's table of findings, and what becomes of its segments. */
@ParameterizedClass
@EnumSource(Medium.class)
class JournalTest {
  private final JournalRig rig;

  JournalTest(Medium medium, @TempDir Path folder) {
    rig = new JournalRig(medium, folder.resolve("logs"));
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aStoreWithoutChangesHasNoSegment() {
    Journal journal = rig.open();
    assertThat(journal.commit()).isFalse();
    rig.runChores(journal, ofMinutes(5));

    assertThat(rig.files.list()).isEmpty();
    assertThat(replay(reopen())).isEmpty();
  }

  @Test
  void aPageMayBeLargerThanASegment() {
    Journal journal = rig.open();
    List<Found> all = rig.commit(journal, 1);
    all.add(rig.change(1, 1_500, 1));
    JournalRig.add(journal, all.getLast());
    all.addAll(rig.commit(journal, 2));

    assertThat(replay(reopen())).isEqualTo(all);
  }

  @Test
  void stalePagesInASegmentThatIsUsedAgainAreIgnored() {
    Journal journal = rig.open();
    rig.commit(journal, 4);
    List<Found> kept = rig.commit(journal, 4);
    journal.dropBelow(4);
    rig.runChores(journal, ZERO);
    kept.addAll(rig.commit(journal, 1));

    assertThat(rig.pageOf(8).segment()).isEqualTo(rig.pageOf(3).segment());
    assertThat(replay(reopen())).isEqualTo(kept);
  }

  @Test
  void aTornEndIsDroppedAndItsNumberIsGivenAgain() {
    List<Found> all = rig.commit(rig.open(), 6);
    rig.flipBit(rig.pageOf(5), JournalPage.HEADER_BYTES);
    rig.files.mark(5);

    Journal journal = reopen();
    assertThat(replay(journal)).isEqualTo(all.subList(0, 5));
    all.set(5, rig.change(5, 2, -1));
    JournalRig.add(journal, all.getLast());
    journal.commit();

    assertThat(replay(reopen())).isEqualTo(all);
  }

  @Test
  void anyWrongByteInAConfirmedLastPageIsDamage() {
    List<Found> all = rig.commit(rig.open(), 6);
    JournalPage last = rig.pageOf(5);
    for (int at = 0; at < last.length(); at += at < 48 ? 1 : 1_000) {
      rig.flipBit(last, at);
      assertThatThrownBy(rig::open).matches(JournalTest::isDamage);
      rig.flipBit(last, at);
    }
    assertThat(replay(reopen())).isEqualTo(all);
  }

  @Test
  void aBadPageBeforeAWholeOneIsDamageEvenWithoutTheMark() {
    rig.commit(rig.open(), 10);
    rig.files.mark(0);
    for (long number = 0; number < 9; number++) {
      JournalPage page = rig.pageOf(number);
      rig.flipBit(page, JournalPage.HEADER_BYTES);
      assertThatThrownBy(rig::open).matches(JournalTest::isDamage);
      rig.flipBit(page, JournalPage.HEADER_BYTES);
    }
  }

  @Test
  void anyMissingSegmentIsDamage() {
    rig.commit(rig.open(), 10);
    assertThat(rig.files.list()).hasSize(3);
    for (int segment : rig.files.list()) {
      byte[] bytes = rig.files.read(segment);
      rig.files.delete(segment);
      assertDamaged();
      rig.files.write(segment, 0, ByteBuffer.wrap(bytes));
    }
    assertThat(replay(reopen())).hasSize(10);
  }

  @Test
  void aPageOfAnotherIdentityCountsAsMissing() {
    List<Found> all = rig.commit(rig.open(), 3);
    JournalPage last = rig.pageOf(2);
    var other = ByteBuffer.allocate(rig.files.sectorBytes()).put(rig.sectorsOf(last));
    JournalPage.seal(other.position(last.length()), 2, 2, 3);
    rig.files.write(last.segment(), last.offset(), other.clear());

    assertDamaged();
    rig.files.mark(2);
    assertThat(replay(reopen())).isEqualTo(all.subList(0, 2));
  }

  @Test
  void twoPagesOfOneNumberAreDamage() {
    rig.commit(rig.open(), 3);
    rig.files.write(7, 0, rig.sectorsOf(rig.pageOf(2)));

    assertDamaged();
  }

  @Test
  void aWholeLastPageAboveTheMarkIsSyncedBeforeItIsReliedOn() {
    List<Found> all = rig.commit(rig.open(), 3);
    rig.files.mark(2);
    rig.restart();
    List<Long> marksAtWrites = new ArrayList<>();

    Journal journal =
        rig.open(
            real ->
                new SpiedSegments(real) {
                  @Override
                  public void write(int segment, int offset, ByteBuffer sectors) {
                    assertThat(sectors).isEqualTo(rig.sectorsOf(rig.pageOf(2)));
                    marksAtWrites.add(marked());
                    super.write(segment, offset, sectors);
                  }
                });

    assertThat(replay(journal)).isEqualTo(all);
    assertThat(marksAtWrites).containsExactly(2L);
    assertThat(rig.files.marked()).isEqualTo(3);
  }

  @Test
  void aTableThatIsOlderThanTheSegmentsIsDamage() {
    Journal journal = rig.open();
    byte[] old = requireNonNull(rig.table.get(LogLayout.journalKey()));
    rig.commit(journal, 8);
    journal.dropBelow(4);
    rig.runChores(journal, ZERO);
    rig.commit(journal, 1);

    put(LogLayout.journalKey(), old);
    assertDamaged();
    put(LogLayout.journalKey(), null);
    assertDamaged();
    rig.files.list().forEach(rig.files::delete);
    assertDamaged();
  }

  @Test
  void whatIsSetAsideLeavesANewJournal() {
    rig.commit(rig.open(), 6);
    rig.setAside();

    assertThat(rig.files.list()).isEmpty();
    assertThat(rig.open().next()).isZero();
  }

  @Test
  void aCalmNodeSoonClearsAllThatIsDroppedAndKeepsItsNumbers() {
    Journal journal = rig.open();
    rig.runChores(journal, ZERO);
    rig.commit(journal, 18);

    journal.dropBelow(18);
    rig.runChores(journal, ofSeconds(10));
    assertThat(rig.files.list()).hasSize(2).allMatch(it -> isAllZeros(rig.files.read(it)));

    journal = reopen();
    assertThat(replay(journal)).isEmpty();
    assertThat(journal.next()).isEqualTo(18);
  }

  @Test
  void aBusyNodeUsesItsSegmentsAgainWithoutClearingThem() {
    List<Integer> cleared = new ArrayList<>();
    Journal journal = openNotingClears(cleared);
    for (int second = 0; second < 30; second++) {
      rig.commit(journal, 4);
      journal.dropBelow(journal.next() - 8);
      rig.runChores(journal, ofSeconds(1));
    }

    assertThat(rig.files.list()).hasSizeLessThanOrEqualTo(4);
    assertThat(cleared).doesNotHaveDuplicates();
  }

  /** D2791. */
  @Test
  void aJournalThatGrowsFastWritesNoZerosUntilItSlowsDown() {
    List<Integer> cleared = new ArrayList<>();
    Journal journal = openNotingClears(cleared);
    List<Found> all = new ArrayList<>();
    for (int page = 0; page < 200; page++) {
      all.addAll(rig.commit(journal, 1));
      rig.runChores(journal, ofMillis(20));
    }
    assertThat(cleared).hasSizeLessThan(4);

    for (int page = 0; page < 200; page++) {
      all.addAll(rig.commit(journal, 1));
      rig.runChores(journal, ofMillis(50));
    }
    assertThat(cleared).hasSizeGreaterThan(48);
    assertThat(replay(reopen())).isEqualTo(all);
  }

  private Journal openNotingClears(List<Integer> cleared) {
    return rig.open(
        real ->
            new SpiedSegments(real) {
              @Override
              public void clear(int segment, int dirtyBytes) {
                cleared.add(segment);
                super.clear(segment, dirtyBytes);
              }
            });
  }

  @Test
  void itsOldestChangesAreDueOnceItHasManySegments() {
    Journal journal = rig.open();
    for (int number = 0; number < 258; number++) {
      assertThat(journal.tooOldBelow()).isEqualTo(Math.max(0, number - 256));
      JournalRig.add(journal, rig.change(number, 3, number));
      journal.commit();
    }
  }

  @Test
  void aSpareThatFindsNoRoomFailsNoCommit() {
    Journal journal =
        rig.open(
            real ->
                new SpiedSegments(real) {
                  @Override
                  public void clear(int segment, int dirtyBytes) {
                    super.clear(segment, dirtyBytes);
                    throw new StorageException("the disk is full", false, null);
                  }
                });
    List<Found> all = rig.commit(journal, 3);
    rig.runChores(journal, ofSeconds(1));
    assertThat(rig.files.list()).hasSize(1);
    all.addAll(rig.commit(journal, 3));

    assertThat(replay(reopen())).isEqualTo(all);
  }

  @Test
  void theRowsOfAnEarlierFormatAreItsBeginningUntilTheyAreDropped() {
    List<Found> all = new ArrayList<>();
    putFormerPage(all, 40, 2);
    putFormerPage(all, 42, 3);

    assertThat(replay(reopen())).isEqualTo(all);
    Journal journal = reopen();
    all.addAll(rig.commit(journal, 2));
    journal.dropBelow(44);
    rig.runChores(journal, ofMinutes(5));
    journal = reopen();
    assertThat(journal.first()).isEqualTo(40);
    assertThat(replay(journal)).isEqualTo(all);

    journal.dropBelow(45);
    rig.runChores(journal, ZERO);
    assertThat(rig.table.get(LogLayout.pageKey(42))).isNull();
    assertThat(replay(reopen())).isEqualTo(all.subList(5, 7));
  }

  @Test
  void numbersGoOnFromTheEmptyPageOfAnEarlierFormat() {
    putFormerPage(new ArrayList<>(), 40, 0);

    assertThat(reopen().next()).isEqualTo(40);
  }

  private void putFormerPage(List<Found> all, long first, int changes) {
    var page = ByteBuffer.allocate(1 << 10).put(LogLayout.FORMAT);
    for (long number = first; number < first + changes; number++) {
      Bytes name = Bytes.copyOf(new byte[] {(byte) number});
      int from = LogLayout.put(page.putShort((short) 3), name).position();
      var entry = new SeatEntry(name, new Ballot(number, 1), Head.NONE.withState(name));
      LogLayout.putBare(page, EntryLayout.encoded(entry));
      all.add(new Found(number, 3, name, Bytes.copyOf(page.array(), from, page.position() - from)));
    }
    put(LogLayout.pageKey(first), LogLayout.written(page));
  }

  private void put(byte[] key, byte @Nullable [] row) {
    var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    rows.put(key, row);
    rig.table.commit(rows);
  }

  private Journal reopen() {
    rig.restart();
    return rig.open();
  }

  private void assertDamaged() {
    assertThatThrownBy(this::reopen).matches(JournalTest::isDamage);
  }

  private static boolean isDamage(Throwable thrown) {
    return thrown instanceof StorageException it && it.isDamaged();
  }

  private static boolean isAllZeros(byte[] bytes) {
    return Arrays.equals(bytes, new byte[bytes.length]);
  }
}
