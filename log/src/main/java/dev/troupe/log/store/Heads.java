package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.EntryDigest;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The promises and heads on one disk, as the writing thread sees them: with what is not yet synced.
 * The methods block, and throw {@link StorageException}, after which the store must be opened anew.
 *
 * <p>A change goes to the {@link Journal} and to its shard's {@link ShardHeads}, and nowhere else.
 * The disk is read only for a name that memory has no row of, or for a sealed head that it has no
 * copy of.
 *
 * <p><b>Invariant:</b> the journal drops a change only once the rows that have it are synced.
 */
public final class Heads {
  private static final long NANOS_A_ROW = 1_000;

  private final Table table;
  private final Journal journal;
  private final HeadMemory memory;

  /** By shard, those that have been read or set. */
  private final List<@Nullable Floor> floors = new ArrayList<>();

  private long bytesTouched;
  private long rowsTouched;
  private int touched;
  private long stageOfLastDrop = -1;

  Heads(Table table, Journal journal, HeadMemory memory) {
    this.table = table;
    this.journal = journal;
    this.memory = memory;
  }

  /**
   * Loads what these will need into the processor's cache. In loops this tight the misses overlap.
   *
   * @return a number without meaning, so that the loads are not optimized away
   */
  public int prefetch(List<Request> requests) {
    var shards = new ShardHeads[requests.size()];
    var rows = new int[shards.length];
    for (int i = 0; i < shards.length; i++) {
      if (!(memory.find(requests.get(i).shard()) instanceof ShardHeads found)) {
        return 0;
      }
      shards[i] = found;
      rows[i] = shards[i].table().hashOf(requests.get(i).operation().name());
    }
    for (int i = 0; i < shards.length; i++) {
      rows[i] = shards[i].table().guess(rows[i]);
    }
    for (int i = 0; i < shards.length; i++) {
      touched += shards[i].table().touch(rows[i]);
      touched += shards[i].changes().touch(requests.get(i).operation().weight());
    }
    return touched;
  }

  /** A name that is unknown here has no promise and no head. */
  public EntryDigest digestOf(int shard, Bytes name) {
    return memory.of(shard).digestOf(name) instanceof EntryDigest known
        ? known
        : load(shard, name).digest();
  }

  /** The same with the head itself. */
  public SeatEntry get(int shard, Bytes name) {
    ShardHeads heads = memory.of(shard);
    if (!(heads.digestOf(name) instanceof EntryDigest known)) {
      return load(shard, name);
    }
    if (heads.latest(name, Changes.NO_NUMBER) instanceof SeatEntry unsealed) {
      return unsealed;
    }
    return known.version().equals(Version.NONE)
        ? new SeatEntry(name, known.promise(), Head.NONE)
        : stored(shard, name).entry;
  }

  private SeatEntry load(int shard, Bytes name) {
    ShardHeads heads = memory.of(shard);
    long unseenWrites = heads.unseenWrites();
    LogSlot slot = heads.surelyLacks(name) ? new LogSlot(shard, name, null) : stored(shard, name);
    heads.load(slot, unseenWrites);
    return slot.entry;
  }

  private LogSlot stored(int shard, Bytes name) {
    byte[] copy = memory.of(shard).copyOf(name);
    return new LogSlot(shard, name, copy != null ? copy : read(LogLayout.headKey(shard, name)));
  }

  private byte @Nullable [] read(byte[] key) {
    byte[] row = table.get(key);
    bytesTouched += row == null ? 0 : row.length;
    rowsTouched++;
    return row;
  }

  /**
   * Stores a holder's entry as it is encoded, right after {@link #digestOf}.
   *
   * @return whether the name may lack blocks
   */
  public boolean put(int shard, Bytes name, Bytes entry, EntryOutline outline) {
    return add(shard, name, entry, outline, true);
  }

  public void put(int shard, SeatEntry entry) {
    var _ = digestOf(shard, entry.name());
    add(shard, entry, true);
  }

  /** Takes what is higher in another seat's entry. */
  public void merge(int shard, SeatEntry other) {
    Bytes name = other.name();
    EntryDigest own = digestOf(shard, name);
    Floor floor = floor(shard);
    if (other.head().version().isAbove(floor.complete(Head.NONE.with(own.version())).version())) {
      add(shard, new SeatEntry(name, own.promise().max(other.promise()), other.head()), false);
    } else if (other.promise().isAbove(own.promise().max(floor.swept()))) {
      add(shard, new SeatEntry(name, other.promise(), get(shard, name).head()), false);
    }
  }

  /**
   * Deletes an entry, unless it has changed since it was seen. Its blocks go too. If they may be
   * many, {@linkplain Blocks#drop drop} them first.
   */
  public void delete(int shard, EntryDigest seen) {
    if (digestOf(shard, seen.name()).equals(seen)) {
      add(shard, new SeatEntry(seen.name(), Ballot.NONE, Head.NONE), false);
    }
  }

  public Floor floor(int shard) {
    if (shard < floors.size() && floors.get(shard) instanceof Floor known) {
      return known;
    }
    Floor floor =
        memory.of(shard).latest(LogLayout.ALL_NAMES, Changes.NO_NUMBER) instanceof SeatEntry entry
            ? LogLayout.floorIn(entry)
            : LogLayout.floor(read(LogLayout.floorKey(shard)));
    while (floors.size() <= shard) {
      floors.add(null);
    }
    floors.set(shard, floor);
    return floor;
  }

  public void setFloor(int shard, Floor next) {
    if (!next.equals(floor(shard))) {
      floors.set(shard, next);
      add(shard, LogLayout.entryOf(next), false);
    }
  }

  /** Gives the next commit something to write, which changes nothing. */
  void addNothing() {
    add(0, LogLayout.entryOf(floor(0)), false);
  }

  /** Returns the floor as it is then. */
  public Floor raiseFloor(int shard, Floor to) {
    setFloor(shard, floor(shard).max(to));
    return floor(shard);
  }

  private void add(int shard, SeatEntry entry, boolean isOfHolder) {
    add(shard, entry.name(), EntryLayout.encoded(entry), EntryOutline.of(entry), isOfHolder);
  }

  private boolean add(
      int shard, Bytes name, Bytes entry, EntryOutline outline, boolean isOfHolder) {
    ShardHeads heads = memory.of(shard);
    assert takesNothingBack(heads.digestOf(name), outline) : name + " goes back to " + outline;
    boolean mayLack = heads.add(journal.add(shard, name, entry), name, entry, outline, isOfHolder);
    memory.onAdded(heads);
    return mayLack;
  }

  /** A promise and a version only rise, until their entry is deleted. */
  private static boolean takesNothingBack(@Nullable EntryDigest before, EntryOutline next) {
    return before == null
        || next.promise().equals(Ballot.NONE)
        || !(before.promise().isAbove(next.promise()) || before.version().isAbove(next.version()));
  }

  /**
   * Has the changes below a number sealed soon, and gives back what is no longer needed.
   *
   * @return the number of the next change
   */
  public long tidy(long sealBelow) {
    memory.setDueBelow(Math.max(sealBelow, journal.tooOldBelow()));
    memory.trim();
    dropSealed();
    return journal.next();
  }

  private void dropSealed() {
    stageOfLastDrop = memory.stage();
    journal.dropBelow(Math.min(memory.oldestNumber(), journal.next()));
  }

  /** Returns once all changes are synced, and tells whether there were any. */
  public boolean commit() {
    if (memory.stage() != stageOfLastDrop) {
      dropSealed();
    }
    boolean hasWritten = journal.commit();
    memory.onSynced(journal.next());
    return hasWritten;
  }

  /** How much has been read and written so far. */
  public long bytesTouched() {
    return bytesTouched + journal.openBytes();
  }

  /** The least time that this can have taken. It stands in for a clock that does not move. */
  long leastNanos() {
    return bytesTouched() + rowsTouched * NANOS_A_ROW;
  }
}
