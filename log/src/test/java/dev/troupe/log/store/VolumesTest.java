package dev.troupe.log.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of a run's payloads, on real files. */
@Timeout(60)
class VolumesTest {
  private static final Bytes BRIEF = Histories.name("brief");
  private static final Bytes LASTING = Histories.name("lasting");
  private static final long NOW = 1L << 40;

  private Path logs;
  private RocksStorage storage;
  private OpenStore store;

  @BeforeEach
  void open(@TempDir Path folder) {
    logs = folder.resolve("logs");
    storage = RocksStorage.forBulk(logs, OpenStore.SHORT_LIVED);
    restart();
  }

  @AfterEach
  void close() {
    storage.close();
  }

  @Test
  void aPayloadIsInOneVolumeAndNotInTheTable() throws IOException {
    post(LASTING, 500);
    restart();

    assertThat(filesWith(LASTING, 250)).containsExactly("volume-1");
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));
  }

  @Test
  void keysAreReadWithoutTheVolumes() throws IOException {
    for (int last = 25; last <= 500; last += 25) {
      post(LASTING, last);
    }
    restart();
    Files.delete(logs.resolve("volume-1"));
    Chain chain = requireNonNull(entries().get(0, LASTING).head().chain());
    var fetch =
        new Fetch(
            LASTING,
            chain.epoch(),
            chain.newest().end(),
            30,
            470,
            1 << 20,
            Detail.KEYS,
            0,
            List.of(),
            false);

    List<Block> found = entries().blocks().read(0, fetch, true).blocks();

    assertThat(keysIn(found))
        .isEqualTo(keysIn(Histories.blocksThrough(LASTING, 470).subList(30, 470)));
    assertThat(found).hasSize(18);
  }

  private static Map<Long, Long> keysIn(List<Block> blocks) {
    Map<Long, Long> keys = new TreeMap<>();
    blocks.forEach(block -> block.forEach((offset, key, _, _, _) -> keys.put(offset, key)));
    return keys;
  }

  /** D2661. */
  @ParameterizedTest
  @ValueSource(ints = {5_000, 100_000, Integer.MAX_VALUE})
  void whatAShortOrMissingVolumeLacksIsAGapFromTheOpeningOn(int lostBytes) throws IOException {
    post(BRIEF, 100);
    restart();
    post(LASTING, 500);
    shorten("volume-2", lostBytes);
    List<Block> all = Histories.blocksThrough(LASTING, 500);

    restart();

    assertThat(entries().blocks().takeGapped()).containsOnly(new Blocks.Gapped(0, LASTING));
    restart();
    assertThat(entries().blocks().list(0, Bytes.EMPTY).names())
        .filteredOn(Blocks.Listed::mayLack)
        .extracting(Blocks.Listed::name)
        .containsExactly(LASTING);
    Fetch gap = requireNonNull(entries().blocks().lackOf(0, LASTING).gap());
    List<Block> lacking = all.subList((int) gap.after(), (int) gap.through());
    assertThat(lacking.stream().mapToLong(it -> it.records().length()).sum())
        .isLessThan(lostBytes + 2L * Blocks.RUN_BYTES);
    assertThat(read(LASTING)).isSubsetOf(all).hasSize(500 - lacking.size());
    entries().blocks().onFetched(0, gap, lacking, 0);
    tidy(NOW);
    restart();
    assertThat(read(LASTING)).isEqualTo(all);
    assertThat(read(BRIEF)).isEqualTo(Histories.blocksThrough(BRIEF, 100));
  }

  /** D2661. */
  @Test
  void aVolumeThatLacksOnlySomeChecksumsLosesNothing() throws IOException {
    post(LASTING, 100);
    shorten("volume-1", 3);

    restart();

    assertThat(entries().blocks().takeGapped()).isEmpty();
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 100));
  }

  private void shorten(String volume, int lostBytes) throws IOException {
    byte[] bytes = Files.readAllBytes(logs.resolve(volume));
    Files.delete(logs.resolve(volume));
    if (lostBytes < bytes.length) {
      Files.write(logs.resolve(volume), Arrays.copyOf(bytes, bytes.length - lostBytes));
    }
  }

  /** D2661. The bytes are of the first label's two lengths, and of its key. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 4, 7, 8, 12})
  void aVolumeWithAChangedLabelIsEmptiedAllTheSame(int at) throws IOException {
    post(LASTING, 500);
    post(BRIEF, 5_000);
    byte[] bytes = Files.readAllBytes(logs.resolve("volume-1"));
    bytes[at] ^= 0x40;
    Files.write(logs.resolve("volume-1"), bytes);
    restart();

    expireTheBriefOne();
    tidy(NOW);

    assertThat(logs.resolve("volume-1")).doesNotExist();
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));
  }

  /** D2662. */
  @ParameterizedTest
  @ValueSource(strings = {"read", "rewritten"})
  void aChangedBitCostsOnlyItsOwnBlock(String use) throws IOException {
    post(LASTING, 500);
    flipABitOf(LASTING, 250);
    restart();
    var expected = new ArrayList<>(Histories.blocksThrough(LASTING, 500));
    if (use.equals("rewritten")) {
      blank(LASTING, 249);
      expected.set(248, expected.get(248).withoutPayloads());
    }
    expected.remove(249);

    assertThat(read(LASTING)).isEqualTo(expected);
    Fetch gap = requireNonNull(entries().blocks().lackOf(0, LASTING).gap());
    assertThat(List.of(gap.after(), gap.through())).containsExactly(249L, 250L);
  }

  /** D2662. Each block has its sum, but those are of another log. */
  @Test
  void theBytesOfAnotherRunDoNotPassForSoundBlocks() throws IOException {
    post(LASTING, 20);
    restart();
    post(BRIEF, 20);
    byte[] own = Files.readAllBytes(logs.resolve("volume-1"));
    byte[] other = Files.readAllBytes(logs.resolve("volume-2"));
    int label = Payloads.LABEL_BYTES + LogLayout.runKey(0, BRIEF, 0).length;
    System.arraycopy(other, label, own, own.length - other.length + label, other.length - label);
    Files.write(logs.resolve("volume-1"), own);
    restart();

    assertThat(read(LASTING)).isSubsetOf(Histories.blocksThrough(LASTING, 20)).hasSizeLessThan(3);
  }

  /** D2030. */
  @ParameterizedTest
  @ValueSource(strings = {"read", "rewritten", "moved"})
  void aRunWithAChangedBitBecomesAGapThatCanBeFilled(String use) throws IOException {
    post(BRIEF, 5_000);
    post(LASTING, 500);
    byte[] spoilt = flipABitOf(LASTING, 250);
    restart();
    var all = new ArrayList<>(Histories.blocksThrough(LASTING, 500));
    if (use.equals("rewritten")) {
      blank(LASTING, 251);
      all.set(250, all.get(250).withoutPayloads());
    } else if (use.equals("moved")) {
      expireTheBriefOne();
      tidy(NOW);
    }

    assertThat(read(LASTING)).isSubsetOf(all).doesNotContain(all.get(249)).hasSizeGreaterThan(380);
    assertThat(entries().blocks().takeGapped()).containsExactly(new Blocks.Gapped(0, LASTING));
    tidy(NOW);
    assertThat(filesWith(LASTING, 251)).hasSize(use.equals("rewritten") ? 0 : 1);
    assertThat(filesWith(spoilt)).isEmpty();

    restart();
    Fetch gap = requireNonNull(entries().blocks().lackOf(0, LASTING).gap());
    entries().blocks().onFetched(0, gap, all.subList((int) gap.after(), (int) gap.through()), 0);
    assertThat(entries().blocks().lackOf(0, LASTING).wholeThrough()).isEqualTo(Long.MAX_VALUE);
    assertThat(read(LASTING)).isEqualTo(all);
  }

  @Test
  void aStoreWithManyChangedRunsIsDamaged() throws IOException {
    List<Bytes> names =
        IntStream.rangeClosed(0, Payloads.MOST_CHANGED_EXTENTS)
            .mapToObj(it -> Histories.name("room" + it))
            .toList();
    for (Bytes name : names) {
      LongStream.rangeClosed(1, 6).forEach(it -> store.heads().put(0, Histories.entry(name, it)));
    }
    post(LASTING, 1);
    Path volume = logs.resolve("volume-1");
    Files.write(volume, new byte[(int) Files.size(volume)]);

    assertThatThrownBy(() -> names.forEach(this::read))
        .isInstanceOfSatisfying(StorageException.class, it -> assertThat(it.isDamaged()).isTrue());
  }

  /** Returns the payload as it is then. */
  private byte[] flipABitOf(Bytes name, long offset) throws IOException {
    Path volume = logs.resolve(filesWith(name, offset).getFirst());
    byte[] bytes = Files.readAllBytes(volume);
    bytes[new String(bytes, ISO_8859_1).indexOf(new String(payload(name, offset), ISO_8859_1))] ^=
        1;
    Files.write(volume, bytes);
    byte[] spoilt = payload(name, offset);
    spoilt[0] ^= 1;
    return spoilt;
  }

  @Test
  void aStartRemovesWhatNoRowHasPointedTo() throws IOException {
    post(LASTING, 100);
    Files.write(logs.resolve("volume-1"), payload(BRIEF, 1), StandardOpenOption.APPEND);
    Files.write(logs.resolve("volume-2"), payload(BRIEF, 1));

    restart();

    assertThat(filesWith(BRIEF, 1)).isEmpty();
    assertThat(read(LASTING)).hasSize(100);
  }

  @Test
  void aVolumeThatHasMostlyExpiredGivesItsRoomBack() throws IOException {
    post(BRIEF, 5_000);
    post(LASTING, 500);

    expireTheBriefOne();
    tidy(NOW);

    assertThat(storage.volumes().sizes().values()).singleElement().matches(it -> it < 200_000);
    restart();
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));
    assertThat(filesWith(BRIEF, 250)).isEmpty();
  }

  @Test
  void aLittleThatHasExpiredLeavesTheFilesWithinADay() throws IOException {
    post(BRIEF, 50);
    post(LASTING, 500);
    expireTheBriefOne();
    tidy(NOW);
    assertThat(filesWith(BRIEF, 3)).containsExactly("volume-1");

    restart();
    tidy(NOW + Duration.ofDays(1).toMillis());

    assertThat(filesWith(BRIEF, 3)).isEmpty();
    assertThat(filesWith(BRIEF, 50)).isEmpty();
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));
  }

  @Test
  void soDoesTheBeginningOfARunWhoseEndIsKept() throws IOException {
    expireTheFirstThreeOfARun();

    tidy(NOW + Duration.ofDays(1).toMillis());

    assertThat(filesWith(BRIEF, 3)).isEmpty();
    assertThat(read(BRIEF)).hasSize(47);
  }

  /** D1940. */
  @Test
  void aRecordThatIsRewrittenLeavesNoCopyWhereItsRunWasBeforeItWasCut() throws IOException {
    expireTheFirstThreeOfARun();

    blank(BRIEF, 10);
    tidy(NOW);

    assertThat(filesWith(BRIEF, 10)).isEmpty();
    assertThat(read(BRIEF)).hasSize(47);
  }

  private void expireTheFirstThreeOfARun() {
    for (long number = 1; number <= 50; number++) {
      SeatEntry entry = Histories.entry(BRIEF, number);
      Chain chain = requireNonNull(entry.head().chain());
      Block it = chain.newest();
      var stamped =
          new Block(
              it.after(), it.previous(), it.author(), 1, number <= 3 ? 0 : NOW, 0, it.records());
      store
          .heads()
          .put(0, new SeatEntry(BRIEF, entry.promise(), entry.head().with(chain.with(stamped))));
    }
    post(LASTING, 500);
    tidy(NOW);
    var week = new KeptLimits(Duration.ofDays(7).toMillis(), KeptLimits.UNLIMITED);
    Expiring.all(entries(), new Cutoff(NOW, List.of(new Cutoff.Rule(BRIEF, week, true))));
  }

  @Test
  void soonAfterASeatHasDroppedALogItIsInNoFile() throws IOException {
    post(BRIEF, 50);
    post(LASTING, 500);
    entries().blocks().drop(0, BRIEF, 50);
    entries().writeChanges();
    store.heads().delete(0, Histories.entry(BRIEF, 50).digest());
    store.heads().commit();
    store.sealAll();

    restart();
    tidy(NOW);

    for (long offset : List.of(3L, 49L, 50L)) {
      assertThat(filesWith(BRIEF, offset)).isEmpty();
    }
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));
  }

  /** The last of these waits in the head's row. */
  @ParameterizedTest
  @ValueSource(ints = {3, 499})
  void aRecordThatIsRewrittenLeavesTheFilesAtOnce(int offset) throws IOException {
    post(LASTING, 499);
    post(LASTING, 500);

    blank(LASTING, offset);
    restart();
    tidy(0);

    assertThat(filesWith(LASTING, offset)).isEmpty();
    assertIsWholeButFor(offset);
  }

  @Test
  void runsOfTheFormat10AreReadRewrittenAndCounted() throws IOException {
    post(LASTING, 500);
    long used = entries().usedBytes();
    Table table = store.table();
    var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    table.scan(
        new byte[] {LogLayout.RUNS},
        new byte[] {LogLayout.RUNS + 1},
        (key, row) -> rows.put(key, RunRows.plain(entries().runs().blocksOf(row)).array()) == null);
    rows.put(LogLayout.volumeKey(1), null);
    table.commit(rows);
    restart();
    assertThat(read(LASTING)).isEqualTo(Histories.blocksThrough(LASTING, 500));

    blank(LASTING, 3);
    tidy(0);

    assertThat(filesWith(LASTING, 3)).isEmpty();
    assertIsWholeButFor(3);
    assertThat(entries().usedBytes()).isEqualTo(used - payload(LASTING, 3).length);
  }

  private void blank(Bytes name, long offset) {
    LogSlot slot = entries().slot(0, name);
    entries().blocks().rewrite(slot, offset - 1, offset, Block::withoutPayloads);
    entries().write(slot);
    entries().writeChanges();
    store.syncRows();
  }

  private void assertIsWholeButFor(int offset) {
    var expected = new ArrayList<>(Histories.blocksThrough(LASTING, 500));
    expected.set(offset - 1, expected.get(offset - 1).withoutPayloads());
    assertThat(read(LASTING)).isEqualTo(expected);
  }

  private void restart() {
    store = new OpenStore(storage, 1, 64 << 20, 0);
  }

  private Entries entries() {
    return store.stripe(0);
  }

  private void post(Bytes name, long last) {
    for (long next = store.heads().digestOf(0, name).version().number() + 1; next <= last; next++) {
      store.heads().put(0, Histories.entry(name, next));
    }
    store.heads().commit();
    store.sealAll();
  }

  private List<Block> read(Bytes name) {
    return Histories.read(entries(), 0, name);
  }

  private void expireTheBriefOne() {
    tidy(NOW);
    var rule = new Cutoff.Rule(BRIEF, new KeptLimits(1_000, KeptLimits.UNLIMITED), true);
    Expiring.all(entries(), new Cutoff(NOW, List.of(rule)));
    entries().writeChanges();
  }

  /** Until it has nothing to do, and no purge is under way. */
  private void tidy(long millis) {
    while (entries().tidySome(millis, false) || entries().remains().isPurging()) {
      Thread.yield();
    }
    entries().writeChanges();
    store.syncRows();
  }

  private static byte[] payload(Bytes name, long offset) {
    ByteBuffer record = Histories.blocksThrough(name, offset).getLast().records().asBuffer();
    var payload = new byte[record.remaining() - Block.RECORD_HEADER_BYTES];
    record.get(Block.RECORD_HEADER_BYTES, payload);
    assertThat(payload).hasSizeGreaterThan(32);
    return payload;
  }

  private List<String> filesWith(Bytes name, long offset) throws IOException {
    return filesWith(payload(name, offset));
  }

  /** The journal has tests of its own for that. */
  private List<String> filesWith(byte[] payload) throws IOException {
    String text = new String(payload, ISO_8859_1);
    List<String> found = new ArrayList<>();
    try (var files = Files.newDirectoryStream(logs, "{volume-*,*.sst,*.log,*.blob}")) {
      for (Path file : files) {
        try {
          if (Files.readString(file, ISO_8859_1).contains(text)) {
            found.add(requireNonNull(file.getFileName()).toString());
          }
        } catch (NoSuchFileException _) {
          // The database has deleted it meanwhile.
        }
      }
    }
    return found;
  }
}
