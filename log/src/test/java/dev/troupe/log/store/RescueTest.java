package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D2582. What a new store gets of a damaged one, on real files. Each log there has records in the
 * table's files, in its write-ahead log, and in the journal alone.
 */
@Timeout(120)
class RescueTest {
  private static final List<Bytes> NAMES =
      IntStream.range(0, 300).mapToObj(it -> Histories.name("room" + it)).toList();
  private static final Bytes DELETED = Histories.name("deleted");
  private static final int RECORDS = 30;

  private Path folder;
  private Path logs;
  private RocksStorage storage;
  private OpenStore store;

  @BeforeEach
  void fill(@TempDir Path temporary) {
    folder = temporary;
    logs = folder.resolve("logs");
    restart();
    store.heads().put(0, Histories.entry(DELETED, 1));
    post(1, 10);
    store.sealAll();
    restart();
    store.heads().delete(0, store.heads().digestOf(0, DELETED));
    store.heads().setFloor(0, new Floor(Histories.BALLOT, new Ballot(0, 1)));
    post(11, 20);
    store.sealAll();
    restart();
    post(21, 25);
    store.sealAll();
    post(26, RECORDS);
    storage.close();
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void allThatIsSoundIsTakenOverButNoFloorAndNothingThatWasDeleted() {
    rescue();

    assertThat(missing()).isZero();
    assertThat(store.stripe(0).floor(0)).isEqualTo(Floor.NONE);
    assertThat(store.stripe(0).get(0, DELETED).promise()).isEqualTo(Ballot.NONE);
    assertThat(store.stripe(0).blocks().list(0, Bytes.EMPTY).names())
        .hasSameSizeAs(NAMES)
        .noneMatch(Blocks.Listed::mayLack);
  }

  @Test
  void aChangedPageOfTheJournalCostsOnlyItsOwnCommits() throws IOException {
    flipInRecord("journal-\\d+", 28);
    assertThatThrownBy(this::restart).isInstanceOf(StorageException.class);

    rescue();

    assertThat(missing()).isEqualTo(NAMES.size());
  }

  /** A block of a file has the rows of a few dozen logs at the most. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.3, 0.7})
  void aChangedBitInEachFileOfTheTableCostsOnlyTheRowsBesideIt(double where) throws IOException {
    List<Path> files = filesNamed("\\d+\\.sst");
    assertThat(files).hasSizeGreaterThanOrEqualTo(4);
    for (Path file : files) {
      flip(file, where);
    }
    deleteJournal();

    rescue();

    assertThat(missing() - 5 * NAMES.size()).isBetween(1, NAMES.size() * RECORDS / 10);
  }

  @Test
  void aChangedBitInTheWriteAheadLogCostsNothing() throws IOException {
    flip(filesNamed("\\d+\\.log").getFirst(), 0.01);
    assertThatThrownBy(this::restart).isInstanceOf(StorageException.class);

    rescue();

    assertThat(missing()).as("the journal has those changes too").isZero();
  }

  @Test
  void theTableAloneKnowsWhatWasDeleted() throws IOException {
    deleteJournal();

    rescue();

    assertThat(store.stripe(0).get(0, DELETED).promise()).isEqualTo(Ballot.NONE);
    assertThat(missing()).isEqualTo(5 * NAMES.size());
  }

  @ParameterizedTest
  @ValueSource(strings = {"MANIFEST-\\d+", "CURRENT"})
  void theTableIsReadWithoutTheFilesThatListIt(String name) throws IOException {
    flip(filesNamed(name).getFirst(), 0.5);
    deleteJournal();
    assertThatThrownBy(this::restart).isInstanceOf(StorageException.class);

    rescue();

    assertThat(missing()).as("the journal's alone").isEqualTo(5 * NAMES.size());
  }

  @Test
  void aChangedBitInAVolumeCostsOneBlock() throws IOException {
    flipInRecord("volume-\\d+", 5);
    deleteJournal();

    rescue();

    assertThat(missing()).isEqualTo(5 * NAMES.size() + 1);
  }

  @Test
  void aRescueThatIsRepeatedAddsNothingAndOneThatHasEndedIsNot() throws IOException {
    rescue();
    long used = store.stripe(0).usedBytes();
    assertThat(storage.openRemnants()).isEmpty();

    try (var all = Files.list(folder)) {
      Path aside = all.filter(it -> it.toString().contains(".damaged-")).findAny().orElseThrow();
      Files.createFile(aside.resolve("TO-RESCUE"));
    }
    restart();

    assertThat(missing()).isZero();
    assertThat(store.stripe(0).usedBytes()).isEqualTo(used);
    assertThat(storage.openRemnants()).isEmpty();
  }

  private void post(int first, int last) {
    for (int number = first; number <= last; number++) {
      for (Bytes name : NAMES) {
        store.heads().put(0, Histories.entry(name, number));
      }
      store.heads().commit();
    }
  }

  private void restart() {
    if (store != null) {
      storage.close();
    }
    storage = RocksStorage.forBulk(logs, OpenStore.SHORT_LIVED);
    store = new OpenStore(storage, 1, 64 << 20, 0);
  }

  /** The second start shows that the result is synced. */
  private void rescue() {
    storage.setAsideForRescue();
    restart();
    restart();
    store.sealAll();
  }

  /** How many records it lacks, strays aside. It checks that all others are right. */
  private int missing() {
    int missing = 0;
    for (Bytes name : NAMES) {
      List<Block> all = Histories.blocksThrough(name, RECORDS);
      var epoch = requireNonNull(Histories.entry(name, 1).head().chain()).epoch();
      for (Block block : all) {
        var fetch = new Fetch(name, epoch, block.end(), block.after(), block.last(), 1, false);
        List<Block> found = store.stripe(0).blocks().read(0, fetch, true).blocks();
        assertThat(found).isSubsetOf(block);
        missing += found.isEmpty() ? 1 : 0;
      }
    }
    return missing;
  }

  /** It still has most of what is sealed, and so would make up for that. */
  private void deleteJournal() throws IOException {
    for (Path segment : filesNamed("journal-\\d+")) {
      Files.delete(segment);
    }
  }

  private List<Path> filesNamed(String pattern) throws IOException {
    try (var files = Files.list(logs)) {
      return files
          .filter(it -> String.valueOf(it.getFileName()).matches(pattern))
          .sorted(Comparator.reverseOrder())
          .toList();
    }
  }

  /** In the payload of one of the first log's records. */
  private void flipInRecord(String files, int number) throws IOException {
    byte[] record = Histories.blocksThrough(NAMES.getFirst(), number).getLast().records().toArray();
    byte[] end = Arrays.copyOfRange(record, record.length - 16, record.length);
    for (Path file : filesNamed(files)) {
      byte[] bytes = Files.readAllBytes(file);
      IntStream.range(0, bytes.length - end.length)
          .filter(at -> Arrays.equals(bytes, at, at + end.length, end, 0, end.length))
          .forEach(at -> bytes[at] ^= 1);
      Files.write(file, bytes);
    }
  }

  private static void flip(Path file, double where) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[(int) (bytes.length * where)] ^= 4;
    Files.write(file, bytes);
  }
}
