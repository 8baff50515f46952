package dev.troupe.log.store;

import static dev.troupe.log.store.Changes.NOWHERE;
import static dev.troupe.log.store.HeadTable.ABSENT;

import dev.troupe.log.store.HeadTable.Field;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What memory has of one shard: its {@link Changes}, and a row of a {@link HeadTable} for each name
 * that was used of late. A row has the name's promise, version and the end of its newest block, the
 * place of its last change, and that of the last which is sealed. While there is room, it also has
 * a copy of the name's row on disk, from when that was last written.
 *
 * <p><b>Invariant:</b> a name without a row has no change that is not sealed. A change counts as
 * sealed only once the name's rows on disk have it.
 *
 * <p>Thread-safe. No method uses the disk, so the writing thread never waits for another's disk.
 * Only that thread adds or drops rows.
 */
final class ShardHeads {
  /** Why a scan of the disk may miss a name. */
  private enum Urgency {
    /** The disk may have no row of its head. */
    UNLISTED,
    /** The index of reminders may be behind. */
    REMINDS;

    long flag() {
      return 1L << ordinal();
    }
  }

  /**
   * A name's changes that are synced, and not sealed.
   *
   * @param last the place of the newest, or {@code sealed} if there is none
   * @param mayLack see {@link #add}
   */
  record Unsealed(Changes.View view, long last, long sealed, boolean mayLack) {
    static final Unsealed NONE =
        new Unsealed(new Changes(new ChunkPool(0)).view(), NOWHERE, NOWHERE, false);

    boolean isEmpty() {
      return last <= sealed;
    }

    /** The places of those from a number on, the oldest first. */
    long[] placesFrom(long number) {
      var places = new long[16];
      int first = places.length;
      for (long at = last; at > sealed && view.numberAt(at) >= number; at = view.before(at)) {
        if (first == 0) {
          first = places.length;
          places = Arrays.copyOf(places, 2 * first);
          System.arraycopy(places, 0, places, first, first);
        }
        places[--first] = at;
      }
      return Arrays.copyOfRange(places, first, places.length);
    }
  }

  private static final long HAS_CHAIN = 1 << 2;

  /** A holder has used it: ever, and since rows were last dropped. */
  private static final long USED = 1 << 4;

  private static final long USED_OF_LATE = 1 << 5;

  /** Beside the flags lies {@link EntryOutline#reminders}. */
  private static final long REMINDERS = -1L << Integer.SIZE;

  /** Below every place, for a doubt that no change has caused. */
  private static final long FROM_THE_START = 1;

  private static final int STEPS_TO_PREFETCH = 32;

  private final HeadTable table;
  private final Changes changes;
  private final RowCopies copies;

  /**
   * The last of the room for copies is for the rows of logs with records, which each pass needs.
   */
  private final long reservedRoom;

  private final ChunkPool pool;
  private final IntSupplier tableBytes;
  private final int[] urgent = new int[Urgency.values().length];

  private volatile long oldestNumber = Changes.NO_NUMBER;
  private volatile long oldestAt;
  private volatile long heldBytes;
  private volatile long unseenWrites;
  private long unsealedWeight;
  private volatile @Nullable NameFilter filter;

  /** Its rows take more than {@code tableBytes} only for changes that are not sealed. */
  ShardHeads(
      ChunkPool pool,
      IntSupplier tableBytes,
      AtomicLong roomForCopies,
      long reservedRoom,
      long seed) {
    this.reservedRoom = reservedRoom;
    copies = new RowCopies(roomForCopies);
    this.pool = pool;
    this.tableBytes = tableBytes;
    table = new HeadTable(seed);
    changes = new Changes(pool);
  }

  /** The lowest number that the journal must keep for it. */
  long oldestNumber() {
    return oldestNumber;
  }

  /** For how many bytes of changes, of all shards, it has held its oldest. */
  long ageBytes() {
    return pool.takenBytes() - oldestAt;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** About what the blocks in its changes take. */
  synchronized long unsealedWeight() {
    return unsealedWeight;
  }

  boolean surelyLacks(Bytes name) {
    return filter instanceof NameFilter known && known.rulesOut(name);
  }

  /** For {@link Heads#prefetch}. Only the writing thread may use it, and only to read. */
  HeadTable table() {
    return table;
  }

  /** The same. */
  Changes changes() {
    return changes;
  }

  /** Null if the name has no row. */
  synchronized @Nullable EntryDigest digestOf(Bytes name) {
    int row = table.find(name);
    if (row == ABSENT) {
      return null;
    }
    var ballot =
        new Ballot(table.get(row, Field.VERSION_ROUND), table.get(row, Field.VERSION_PROPOSER));
    return new EntryDigest(
        name, promiseOf(row), new Version(ballot, table.get(row, Field.VERSION_NUMBER)));
  }

  /** It rises whenever the disk has been given another row of a name that has none here. */
  long unseenWrites() {
    return unseenWrites;
  }

  /**
   * Gives a row to a name that has none, by what the disk has. It keeps a copy of that, since a
   * name is seldom loaded without being read or sealed soon after.
   *
   * @param unseenBefore the {@link #unseenWrites} from before the disk was read
   */
  synchronized void load(LogSlot stored, long unseenBefore) {
    int row = addRow(stored.name);
    describe(row, EntryOutline.of(stored.entry));
    boolean mayBeOld = unseenWrites != unseenBefore;
    table.set(
        row, Field.DOUBTED, mayBeOld || Blocks.mayComeToLack(stored) ? FROM_THE_START : NOWHERE);
    if (!mayBeOld && stored.row instanceof byte[] bytes) {
      table.set(row, Field.COPY, copies.add(bytes, 2 * reservedRoom));
    }
  }

  /**
   * Adds a name's next change. A name that has no row may have anything on disk.
   *
   * @param isOfHolder if not, its row is among the first to go
   * @return whether the name may lack blocks. That holds from a change which does not just add the
   *     next block until {@link #onSeen} says otherwise
   */
  synchronized boolean add(
      long number, Bytes name, Bytes entry, EntryOutline next, boolean isOfHolder) {
    int row = table.find(name);
    boolean isKnown = row != ABSENT;
    row = isKnown ? row : addRow(name);
    if (!isKnown || promiseOf(row).equals(Ballot.NONE)) {
      setUrgent(row, Urgency.UNLISTED, true);
      if (filter instanceof NameFilter known) {
        known.add(name);
      }
    }
    if (next.promise().equals(Ballot.NONE) && filter instanceof NameFilter known) {
      known.onDeletion();
    }
    // Should two hashes be equal by chance, the index has the change once that is sealed anyway.
    if (next.reminders() != (int) (table.get(row, Field.FLAGS) >> Integer.SIZE)) {
      setUrgent(row, Urgency.REMINDS, true);
    }
    EntryOutline.Newest newest = next.newest();
    EntryOutline.Newest before = newestOf(row);
    int weight = newest == null || newest.endsAs(before) ? 0 : newest.weight();
    long weights = table.get(row, Field.WEIGHTS) + ((long) weight << Integer.SIZE);
    table.set(row, Field.WEIGHTS, weights);
    long place = changes.add(number, table.get(row, Field.LAST), addedIn(weights), entry);
    if (newest != null && !(isKnown && newest.continues(before))) {
      table.set(row, Field.DOUBTED, place);
    }
    table.set(row, Field.LAST, place);
    describe(row, next);
    if (isOfHolder) {
      set(row, USED | USED_OF_LATE, true);
    }
    onAdded(number, weight);
    return newest != null && table.get(row, Field.DOUBTED) != NOWHERE;
  }

  /**
   * A row has two sums of weights, which may overflow: that of all its changes, and below it that
   * of the sealed ones.
   */
  private static int addedIn(long weights) {
    return (int) (weights >> Integer.SIZE);
  }

  private void onAdded(long number, int weight) {
    if (oldestNumber == Changes.NO_NUMBER) {
      oldestAt = pool.takenBytes() - changes.heldBytes();
      oldestNumber = number;
    }
    if (heldBytes != changes.heldBytes()) {
      heldBytes = changes.heldBytes();
    }
    unsealedWeight += weight;
  }

  /** Only its epoch and its end are kept. */
  private EntryOutline.@Nullable Newest newestOf(int row) {
    var end = new Mark(table.get(row, Field.END_OFFSET), table.get(row, Field.END_AUTHOR));
    return has(row, HAS_CHAIN)
        ? new EntryOutline.Newest(table.get(row, Field.EPOCH), end, end, 0)
        : null;
  }

  private void describe(int row, EntryOutline entry) {
    table.set(row, Field.PROMISE_ROUND, entry.promise().round());
    table.set(row, Field.PROMISE_PROPOSER, entry.promise().proposer());
    table.set(row, Field.VERSION_ROUND, entry.version().ballot().round());
    table.set(row, Field.VERSION_PROPOSER, entry.version().ballot().proposer());
    table.set(row, Field.VERSION_NUMBER, entry.version().number());
    set(row, REMINDERS, false);
    set(row, (long) entry.reminders() << Integer.SIZE, true);
    set(row, HAS_CHAIN, entry.newest() != null);
    if (entry.newest() instanceof EntryOutline.Newest newest) {
      table.set(row, Field.EPOCH, newest.epoch());
      table.set(row, Field.END_OFFSET, newest.end().offset());
      table.set(row, Field.END_AUTHOR, newest.end().author());
    }
  }

  /** The name's last change below a number, or null if that is sealed. */
  synchronized @Nullable SeatEntry latest(Bytes name, long below) {
    Unsealed unsealed = unsealed(name, below);
    return unsealed.isEmpty() ? null : unsealed.view().entryAt(unsealed.last(), name);
  }

  /** Null unless it has a copy of the name's row on disk. */
  synchronized byte @Nullable [] copyOf(Bytes name) {
    int row = table.find(name);
    return row == ABSENT || copyIn(row) == RowCopies.NONE ? null : copies.get(copyIn(row));
  }

  /** Null unless it has the name's {@link RecentRuns}, as of its row on disk. */
  synchronized byte @Nullable [] recentOf(Bytes name) {
    int row = table.find(name);
    return row == ABSENT || recentIn(row) == RowCopies.NONE ? null : copies.get(recentIn(row));
  }

  private int recentIn(int row) {
    return (int) table.get(row, Field.RECENT);
  }

  private void removeCopies(int row) {
    copies.remove(copyIn(row));
    copies.remove(recentIn(row));
    clearCopies(row);
  }

  private void clearCopies(int row) {
    table.set(row, Field.COPY, RowCopies.NONE);
    table.set(row, Field.RECENT, RowCopies.NONE);
  }

  synchronized boolean hasCopyOf(Bytes name) {
    int row = table.find(name);
    return row != ABSENT && copyIn(row) != RowCopies.NONE;
  }

  private int copyIn(int row) {
    return (int) table.get(row, Field.COPY);
  }

  /** Only the thread that seals this shard may read the changes afterwards. */
  synchronized Unsealed unsealed(Bytes name, long below) {
    int row = table.find(name);
    if (row == ABSENT) {
      return Unsealed.NONE;
    }
    Changes.View view = changes.view();
    long sealed = table.get(row, Field.SEALED);
    long last = table.get(row, Field.LAST);
    while (last > sealed && view.numberAt(last) >= below) {
      last = view.before(last);
    }
    return new Unsealed(view, last, sealed, table.get(row, Field.DOUBTED) != NOWHERE);
  }

  /**
   * Loads the names' last changes into the processor's cache. It walks all their lists in step, so
   * that the misses overlap. Only for the thread that seals this shard.
   *
   * @return a number without meaning, so that the loads are not optimized away
   */
  int prefetch(List<Bytes> names) {
    var places = new long[names.size()];
    var sealed = new long[names.size()];
    Changes.View view = findPlaces(names, places, sealed);
    int sum = 0;
    for (int step = 0, left = places.length; step < STEPS_TO_PREFETCH && left > 1; step++) {
      left = 0;
      for (int i = 0; i < places.length; i++) {
        if (places[i] > sealed[i]) {
          sum += view.touch(places[i]);
          places[i] = view.before(places[i]);
          left++;
        }
      }
    }
    return sum;
  }

  private synchronized Changes.View findPlaces(List<Bytes> names, long[] last, long[] sealed) {
    for (int i = 0; i < last.length; i++) {
      int row = table.find(names.get(i));
      if (row != ABSENT) {
        last[i] = table.get(row, Field.LAST);
        sealed[i] = table.get(row, Field.SEALED);
      }
    }
    return changes.view();
  }

  /** As of the change at a place, the name may lack blocks, or it does not. */
  synchronized void onSeen(Bytes name, long place, boolean mayLack) {
    int row = table.find(name);
    if (row != ABSENT && table.get(row, Field.DOUBTED) <= Math.max(place, FROM_THE_START)) {
      table.set(row, Field.DOUBTED, mayLack ? FROM_THE_START : NOWHERE);
    }
  }

  /**
   * The name's rows on disk have its changes up to a place.
   *
   * @param stored the row of its head, if it has one
   */
  synchronized void onSealed(
      Bytes name, long place, byte @Nullable [] stored, byte @Nullable [] recent) {
    int row = table.find(name);
    if (row == ABSENT) {
      unseenWrites = unseenWrites + 1;
      return;
    }
    removeCopies(row);
    if (stored != null) {
      long roomToLeave =
          RowCopies.isLarge(stored) ? 2 * reservedRoom : recent == null ? reservedRoom : 0;
      table.set(row, Field.COPY, copies.add(stored, roomToLeave));
    }
    if (recent != null) {
      table.set(row, Field.RECENT, copies.add(recent, reservedRoom));
    }
    if (place <= table.get(row, Field.SEALED)) {
      return;
    }
    long weights = table.get(row, Field.WEIGHTS);
    int sealed =
        place == table.get(row, Field.LAST) ? addedIn(weights) : changes.view().weightAt(place);
    unsealedWeight -= sealed - (int) weights;
    table.set(row, Field.WEIGHTS, weights & -1L << Integer.SIZE | Integer.toUnsignedLong(sealed));
    table.set(row, Field.SEALED, place);
    setUrgent(row, Urgency.UNLISTED, stored == null && isAhead(row));
    if (!isAhead(row)) {
      setUrgent(row, Urgency.REMINDS, false);
    }
  }

  /**
   * All changes below a number are sealed, and their rows are synced.
   *
   * @param at what the pool had given out when that number was next
   */
  synchronized void dropBelow(long number, long at) {
    long oldest = changes.dropBelow(number);
    heldBytes = changes.heldBytes();
    oldestAt = at;
    oldestNumber = oldest;
  }

  /** The names that have changes which are not sealed. */
  synchronized List<Bytes> namesAhead() {
    return namesOf(this::isAhead);
  }

  /** The names above one of which the disk may have no row. */
  synchronized List<Bytes> unlistedAbove(Bytes after) {
    byte[] lowest = after.toArray();
    return namesThatAre(Urgency.UNLISTED, row -> table.isAbove(row, lowest));
  }

  /** The names of which the index of reminders may lack something. */
  synchronized List<Bytes> namesWithReminders() {
    return namesThatAre(Urgency.REMINDS, _ -> true);
  }

  private List<Bytes> namesThatAre(Urgency urgency, IntPredicate which) {
    return urgent[urgency.ordinal()] == 0
        ? List.of()
        : namesOf(row -> has(row, urgency.flag()) && which.test(row));
  }

  /** From now on it adds each new name to the filter, and those that the disk may not show. */
  synchronized void keepUp(NameFilter next) {
    filter = next;
    namesAhead().forEach(next::add);
  }

  /** Gives back what it has taken for changes that are sealed by now, or for fewer shards. */
  synchronized void trim() {
    if (table.capacity() > 2L * tableBytes.getAsInt()
        && 4 * bytesOf(this::isAhead) < table.capacity()) {
      makeRoom(0);
    }
  }

  synchronized void dropCopies() {
    copies.clear();
    table.forEach(this::clearCopies);
  }

  synchronized long bytesOfTable() {
    return table.bytes();
  }

  synchronized int tableCapacity() {
    return table.capacity();
  }

  private int addRow(Bytes name) {
    if (!table.hasRoomFor(name)) {
      makeRoom(HeadTable.sizeOfRow(name));
    }
    int row = table.add(name);
    table.set(row, Field.LAST, changes.last());
    table.set(row, Field.SEALED, changes.last());
    return row;
  }

  /**
   * It grows by a third while it may. Then it drops the rows that are least likely to be needed.
   */
  private void makeRoom(int bytes) {
    long most = tableBytes.getAsInt();
    long ahead = bytesOf(this::isAhead);
    List<IntPredicate> choices =
        List.of(
            row -> isAhead(row) || !promiseOf(row).equals(Ballot.NONE),
            row -> isAhead(row) || has(row, USED),
            row -> isAhead(row) || has(row, USED_OF_LATE),
            this::isAhead);
    for (IntPredicate isKept : choices) {
      long needed = bytes + bytesOf(isKept);
      if ((needed - ahead) * 4 / 3 <= most || isKept == choices.getLast()) {
        table.forEach(
            row -> {
              if (!isKept.test(row)) {
                removeCopies(row);
              }
            });
        table.rebuild(Math.toIntExact(needed * 4 / 3), isKept);
        if (choices.indexOf(isKept) > 1) {
          table.forEach(row -> set(row, USED_OF_LATE, false));
        }
        return;
      }
    }
  }

  private long bytesOf(IntPredicate which) {
    var sum = new long[1];
    table.forEach(row -> sum[0] += which.test(row) ? table.sizeOf(row) : 0);
    return sum[0];
  }

  private List<Bytes> namesOf(IntPredicate which) {
    List<Bytes> names = new ArrayList<>();
    table.forEach(
        row -> {
          if (which.test(row)) {
            names.add(table.nameOf(row));
          }
        });
    return names;
  }

  private boolean isAhead(int row) {
    return table.get(row, Field.LAST) > table.get(row, Field.SEALED);
  }

  private Ballot promiseOf(int row) {
    return new Ballot(table.get(row, Field.PROMISE_ROUND), table.get(row, Field.PROMISE_PROPOSER));
  }

  private void setUrgent(int row, Urgency urgency, boolean isIt) {
    if (has(row, urgency.flag()) != isIt) {
      urgent[urgency.ordinal()] += isIt ? 1 : -1;
      set(row, urgency.flag(), isIt);
    }
  }

  private boolean has(int row, long flag) {
    return (table.get(row, Field.FLAGS) & flag) != 0;
  }

  private void set(int row, long flags, boolean isOn) {
    long old = table.get(row, Field.FLAGS);
    table.set(row, Field.FLAGS, isOn ? old | flags : old & ~flags);
  }
}
