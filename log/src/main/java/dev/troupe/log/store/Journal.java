package dev.troupe.log.store;

import dev.troupe.log.wire.Buffers;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.ClosedStore;
import dev.troupe.state.disk.Remnants;
import dev.troupe.state.disk.Segments;
import dev.troupe.state.disk.Storage;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The recent changes of all names, numbered in order, in {@link Segments} of their own. Those of
 * one {@link #commit} are one {@link JournalPage}, and one synced write. A row of the table has the
 * journal's identity, and the number from which its pages are needed.
 *
 * <p><b>Invariant: an opening finds every change that was committed and not dropped, or reports
 * damage.</b> A page is written only once the one before is synced, so only the last can be torn.
 * The mark rises only after a sync, so a page below it was not torn. This is what each finding
 * means:
 *
 * <pre>
 * a whole page below the row's number         stale, from an earlier use of its segment
 * a page of another identity, or not whole    nothing: it counts as missing
 * the last page is missing, at the mark       a torn end, which was never confirmed
 * the last page is missing, below the mark    damage
 * a page is missing, and a later one is not   damage
 * two whole pages have one number             damage
 * the last page is whole, above the mark      it may not be synced, so it is written again
 * no row, but a segment or a mark             damage
 * no row, and nothing else                    a new store, or one with {@link FormerPages}
 * </pre>
 *
 * <p>A power cut may set the mark back, so damage to the very last page then passes for a torn end.
 * No restart trusts its disk that far: after a power cut, a seat merges before it votes.
 *
 * <p>One thread adds and commits. The methods block, and throw {@link StorageException}, after
 * which it must be opened anew.
 */
final class Journal {
  /** Takes the changes that were found on the disk. */
  interface Replay {
    /** If not, it is spared that change. */
    default boolean wants(long number, int shard) {
      return true;
    }

    void onChange(long number, int shard, Bytes name, Bytes entry);
  }

  /** Finds where the unbroken row of pages ends in a store that is closed. */
  static final class End implements ClosedStore.JournalReader {
    @Override
    public byte[] key() {
      return LogLayout.journalKey();
    }

    @Override
    public long endOf(byte[] row, Segments files) {
      ByteBuffer in = LogLayout.open(row);
      long identity = in.getLong();
      long end = in.getLong();
      for (JournalPage page : pagesIn(files, identity, end, (_, _) -> {})) {
        end = page.first() == end ? page.end() : end;
      }
      return end;
    }
  }

  private static final int MOST_SEGMENTS = 256;

  private final Table table;
  private final Segments files;
  private final SegmentPool pool;
  private final long identity;
  private final long first;

  /** Null once they are deleted, or about to be. */
  private volatile @Nullable FormerPages former;

  private volatile long droppedBelow;
  private long keptFrom;
  private List<JournalPage> found = List.of();
  private ByteBuffer open =
      ByteBuffer.allocate(JournalPage.HEADER_BYTES).position(JournalPage.HEADER_BYTES);
  private long committed;
  private long next;

  /** {@code table} is what the storage has just opened. */
  static Journal open(Storage storage, Table table) {
    return new Journal(storage.segments(), table);
  }

  Journal(Segments files, Table table) {
    this.table = table;
    this.files = files;
    pool = new SegmentPool(files, this::keepFrom);
    var old = new FormerPages(table);
    if (table.get(LogLayout.journalKey()) instanceof byte[] row) {
      ByteBuffer in = LogLayout.open(row);
      identity = in.getLong();
      keptFrom = in.getLong();
    } else if (!files.list().isEmpty() || files.marked() > 0) {
      throw damaged("its table does not know of it");
    } else {
      identity = files.newIdentity();
      keepFrom(old.end());
    }
    former = old.isEmpty() ? null : old;
    first = old.isEmpty() ? keptFrom : old.first();
    next = keptFrom;
    findPages();
    committed = next;
    confirmEnd();
  }

  /** The whole ones that end above a number, in order. */
  private static List<JournalPage> pagesIn(
      Segments files, long identity, long from, BiConsumer<Integer, byte[]> onSegment) {
    List<JournalPage> pages = new ArrayList<>();
    for (int segment : files.list()) {
      byte[] bytes = files.read(segment);
      onSegment.accept(segment, bytes);
      pages.addAll(JournalPage.findAll(segment, bytes, identity, files.sectorBytes()));
    }
    return inOrder(pages, from);
  }

  private static List<JournalPage> inOrder(List<JournalPage> pages, long from) {
    pages.removeIf(page -> page.end() <= from);
    pages.sort(Comparator.comparingLong(JournalPage::first));
    return pages;
  }

  private void findPages() {
    Map<Integer, Boolean> isClear = new LinkedHashMap<>();
    byte[] zeros = new byte[files.segmentBytes()];
    List<JournalPage> pages =
        pagesIn(
            files,
            identity,
            keptFrom,
            (segment, bytes) -> isClear.put(segment, Arrays.equals(bytes, zeros)));
    for (JournalPage page : pages) {
      if (page.first() != next) {
        throw damaged("the page with change %d is missing, or is there twice".formatted(next));
      }
      pool.onFound(page);
      next = page.end();
    }
    isClear.forEach(pool::onFound);
    found = pages;
  }

  /** A page that was never confirmed may have been found, and is relied on from now on. */
  private void confirmEnd() {
    long marked = files.marked();
    if (next < marked) {
      throw damaged("its synced changes from %d up to %d are lost".formatted(next, marked));
    }
    if (next > marked && !found.isEmpty()) {
      JournalPage last = found.getLast();
      byte[] bytes = readChecked(last, files.read(last.segment()));
      var sectors = ByteBuffer.allocate(JournalPage.padded(last.length(), files.sectorBytes()));
      files.write(
          last.segment(), last.offset(), sectors.put(bytes, last.offset(), last.length()).clear());
    }
    files.mark(next);
  }

  private byte[] readChecked(JournalPage page, byte[] segment) {
    if (!page.equals(JournalPage.find(page.segment(), segment, page.offset(), identity))) {
      throw damaged("the page with change %d has changed".formatted(page.first()));
    }
    return segment;
  }

  private static StorageException damaged(String why) {
    return new StorageException("the journal of the logs is damaged: " + why, true, null);
  }

  /** Once, before anything is added or dropped. It may give changes that were dropped. */
  void replay(Replay replay) {
    if (former instanceof FormerPages old) {
      old.replay(replay);
    }
    byte[] bytes = {};
    int segment = -1;
    for (JournalPage page : found) {
      bytes = readChecked(page, page.segment() == segment ? bytes : files.read(page.segment()));
      segment = page.segment();
      replay(page, bytes, replay);
    }
    found = List.of();
  }

  private static void replay(JournalPage page, byte[] segment, Replay replay) {
    var in = ByteBuffer.wrap(segment).position(page.offset() + JournalPage.HEADER_BYTES);
    for (long number = page.first(); number < page.end(); number++) {
      int shard = in.getShort();
      if (replay.wants(number, shard)) {
        replay.onChange(number, shard, LogLayout.bytes(in), LogLayout.bytes(in));
      } else {
        LogLayout.skipBytes(LogLayout.skipBytes(in));
      }
    }
  }

  /** Replays the whole pages of a damaged store, whichever are missing. Its row may be too. */
  static void replayRemnants(Remnants remnants, int sectorBytes, Replay replay) {
    List<byte[]> rows = new ArrayList<>();
    byte[] key = LogLayout.journalKey();
    remnants.scan(key, Arrays.copyOf(key, key.length + 1), (_, forms) -> rows.addAll(forms));
    long identity = 0;
    long from = 0;
    for (byte[] row : rows) {
      ByteBuffer in = LogLayout.open(row);
      identity = in.getLong();
      from = Math.max(from, in.getLong());
    }
    for (int segment : remnants.segments()) {
      identity = identity != 0 ? identity : JournalPage.identityIn(remnants.readSegment(segment));
    }
    List<JournalPage> pages = new ArrayList<>();
    for (int segment : remnants.segments()) {
      pages.addAll(
          JournalPage.findAll(segment, remnants.readSegment(segment), identity, sectorBytes));
    }
    byte[] bytes = {};
    int segment = -1;
    for (JournalPage page : inOrder(pages, from)) {
      bytes = page.segment() == segment ? bytes : remnants.readSegment(page.segment());
      segment = page.segment();
      if (page.equals(JournalPage.find(segment, bytes, page.offset(), identity))) {
        replay(page, bytes, replay);
      }
    }
  }

  /** The number of the first change that the opening has found, or of the next if none. */
  long first() {
    return first;
  }

  long identity() {
    return identity;
  }

  /** The number of the next change. */
  long next() {
    return next;
  }

  /**
   * The changes below this number should be dropped soon, since their pages take too much room.
   * Small commits take a sector each, and so far more than their changes do in memory.
   */
  long tooOldBelow() {
    return pool.endOfAllBut(MOST_SEGMENTS);
  }

  /** What has been added since the last commit. */
  int openBytes() {
    return open.position() - JournalPage.HEADER_BYTES;
  }

  /** Returns the change's number. */
  long add(int shard, Bytes name, Bytes entry) {
    int bytes = Short.BYTES + LogLayout.sizeOf(name) + LogLayout.sizeOf(entry);
    open = Buffers.withRoom(open, bytes + files.sectorBytes());
    LogLayout.put(LogLayout.put(open.putShort((short) shard), name), entry);
    return next++;
  }

  /** Returns once what was added is synced, and whether there was anything. */
  boolean commit() {
    if (committed == next) {
      return false;
    }
    JournalPage.seal(open, identity, committed, next);
    int bytes = JournalPage.padded(open.position(), files.sectorBytes());
    Arrays.fill(open.array(), open.position(), bytes, (byte) 0);
    SegmentPool.Place place = pool.reserve(bytes, committed, next);
    files.write(place.segment(), place.offset(), ByteBuffer.wrap(open.array(), 0, bytes));
    files.mark(next);
    committed = next;
    open.position(JournalPage.HEADER_BYTES);
    return true;
  }

  /**
   * The changes below this number are committed, and what has been written to the table makes them
   * needless. That is synced before any of them is written over. Thread-safe.
   */
  void dropBelow(long number) {
    assert number <= next : "it drops changes that it never had";
    droppedBelow = number;
    pool.dropBelow(number);
  }

  /**
   * Work that blocks, for another thread, or null. It must be run, and end, before the next is
   * asked for. Ask at least every few seconds. Thread-safe.
   */
  @Nullable Runnable chore(long nanoTime) {
    if (former instanceof FormerPages old && droppedBelow >= old.end()) {
      former = null;
      return () -> {
        var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
        old.addDeletionsTo(rows);
        table.commit(rows);
      };
    }
    return pool.chore(nanoTime);
  }

  private void keepFrom(long number) {
    var row = ByteBuffer.allocate(1 + 2 * Long.BYTES).put(LogLayout.FORMAT);
    var rows = new TreeMap<byte[], byte @Nullable []>(Arrays::compareUnsigned);
    rows.put(LogLayout.journalKey(), row.putLong(identity).putLong(number).array());
    table.commit(rows);
    keptFrom = number;
  }
}
