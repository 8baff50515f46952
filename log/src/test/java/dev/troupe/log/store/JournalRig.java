package dev.troupe.log.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.simulation.SpiedSegments;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.disk.RocksStorage;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;

/** A journal on the simulator's disk or on real files, whose segments take four sectors. */
final class JournalRig implements AutoCloseable {
  enum Medium {
    MEMORY,
    FILES
  }

  /** What a replay has given. */
  record Found(long number, int shard, Bytes name, Bytes entry) {}

  private final Medium medium;
  private final Path folder;
  private Storage storage;
  private long now;
  Table table;
  Segments files;

  JournalRig(Medium medium, Path folder) {
    this.medium = medium;
    this.folder = folder;
    storage = medium == Medium.MEMORY ? new MemoryStorage() : onFiles();
    table = storage.open();
    files = small(storage.segments());
  }

  private Storage onFiles() {
    return RocksStorage.forBulk(folder, LogLayout.PAGES);
  }

  private static Segments small(Segments real) {
    return new SpiedSegments(real) {
      @Override
      public int segmentBytes() {
        return 4 * sectorBytes();
      }
    };
  }

  /** As a new start of the node. */
  void restart() {
    storage.close();
    storage = medium == Medium.MEMORY ? storage : onFiles();
    table = storage.open();
    files = small(storage.segments());
  }

  void setAside() {
    storage.setAside();
    restart();
  }

  Journal open() {
    return open(UnaryOperator.identity());
  }

  Journal open(UnaryOperator<Segments> spy) {
    return new Journal(spy.apply(files), table);
  }

  /** A change of about so many sectors, whose bytes follow from the seed. */
  Found change(long number, double sectors, long seed) {
    var random = new SplittableRandom(seed);
    var entry = new byte[Math.max(0, (int) (sectors * files.sectorBytes()) - 40)];
    random.nextBytes(entry);
    Bytes name = Bytes.copyOf(new byte[] {(byte) number});
    return new Found(number, random.nextInt(512), name, Bytes.copyOf(entry));
  }

  static void add(Journal journal, Found change) {
    assertThat(journal.add(change.shard(), change.name(), change.entry()))
        .isEqualTo(change.number());
  }

  /** Commits pages of one change and one sector. */
  List<Found> commit(Journal journal, int pages) {
    List<Found> all = new ArrayList<>();
    for (int i = 0; i < pages; i++) {
      all.add(change(journal.next(), 1, journal.next()));
      add(journal, all.getLast());
      assertThat(journal.commit()).isTrue();
    }
    return all;
  }

  static List<Found> replay(Journal journal) {
    List<Found> all = new ArrayList<>();
    journal.replay((number, shard, name, entry) -> all.add(new Found(number, shard, name, entry)));
    return all;
  }

  void runChores(Journal journal, Duration after) {
    now += after.toNanos();
    while (journal.chore(now) instanceof Runnable chore) {
      chore.run();
    }
  }

  /** The whole pages on the disk, stale ones too. */
  List<JournalPage> pages() {
    long identity = table.get(LogLayout.journalKey()) instanceof byte[] row ? identityIn(row) : 0;
    return files.list().stream()
        .flatMap(
            it -> JournalPage.findAll(it, files.read(it), identity, files.sectorBytes()).stream())
        .toList();
  }

  private static long identityIn(byte[] row) {
    return LogLayout.open(row).getLong();
  }

  JournalPage pageOf(long number) {
    return pages().stream().filter(it -> it.first() == number).findFirst().orElseThrow();
  }

  ByteBuffer sectorsOf(JournalPage page) {
    int bytes = JournalPage.padded(page.length(), files.sectorBytes());
    return ByteBuffer.wrap(files.read(page.segment()), page.offset(), bytes).slice();
  }

  void flipBit(JournalPage page, int at) {
    ByteBuffer sectors = sectorsOf(page);
    files.write(page.segment(), page.offset(), sectors.put(at, (byte) (sectors.get(at) ^ 0x10)));
  }

  @Override
  public void close() {
    storage.close();
  }
}
