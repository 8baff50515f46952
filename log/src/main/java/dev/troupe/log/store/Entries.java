package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Floor;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.LogMessage.Request;
import dev.troupe.log.wire.Operation;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries on one disk. Reads see what is not yet synced. The methods block, and throw {@link
 * StorageException}, after which this must be made anew.
 *
 * <p>A change goes to the {@link Journal} and to the name's {@link Slot} in memory. The name's own
 * rows are written only once for each length of the journal, so they take many commits at once.
 *
 * <p>Invariant: a page of the journal is deleted only together with, or after, the writing of every
 * slot that it has changed.
 */
public final class Entries {
  /** The first byte of the keys of the journal. */
  public static final byte SHORT_LIVED = Rows.PAGES;

  /** This bounds the replay at a start to a few seconds. */
  private static final long MOST_MEMORY_BYTES = 256 << 20;

  private static final int SLOTS_AT_ONCE = 128;

  private final Table table;
  private final Draft draft;
  private final Journal journal;
  private final Blocks blocks;
  private final Calendar calendar;
  private final long memoryBytes;

  /** The slots that were changed of late, by shard and by {@link Held#since}. */
  private final List<Map<Bytes, Held>> byShard = new ArrayList<>();

  private final Deque<Held> oldestFirst = new ArrayDeque<>();
  private final Appender appender = new Appender();
  private final List<Floor> floors = new ArrayList<>();
  private long heldBytes;
  private long bytesToPass;
  private int touched;

  /** So that a put after a get does not read the row again. */
  private @Nullable Slot lastUsed;

  /** Reads the journal, and writes nothing. */
  public Entries(Table table, long memoryBytes) {
    this.memoryBytes = Math.min(memoryBytes, MOST_MEMORY_BYTES);
    this.table = table;
    draft = new Draft(table);
    journal = new Journal(draft);
    blocks = new Blocks(this, draft);
    calendar = new Calendar(draft);
    journal.replay(
        (number, shard, entry) -> {
          Slot slot = slot(shard, entry.name());
          if (number >= slot.writtenBelow) {
            change(slot, entry, number);
          }
        });
  }

  public Blocks blocks() {
    return blocks;
  }

  public Calendar calendar() {
    return calendar;
  }

  /** A name that is unknown here has no promise and no head. */
  public Entry get(int shard, Bytes name) {
    return slot(shard, name).entry;
  }

  public void put(int shard, Entry entry) {
    Slot slot = slot(shard, entry.name());
    calendar.onChange(shard, entry.name(), slot.entry.head(), entry.head());
    change(slot, entry, journal.add(shard, entry));
  }

  /**
   * Takes a commit by {@link Appender the fast path}, or returns false. No block is then lacking.
   */
  public boolean tryAppend(int shard, Operation.Commit commit) {
    if (heldIn(shard).get(commit.name()) instanceof Held held
        && appender.tryAppend(held, commit.entry(), floor(shard).promise())) {
      journal.add(shard, commit.name(), commit.entry());
      held.isAhead = true;
      reweigh(held);
      lastUsed = null;
      return true;
    }
    return false;
  }

  /**
   * Loads the names' memory into the processor's cache. In loops this tight the misses overlap.
   *
   * @return a number without meaning, so that the loads are not optimized away
   */
  public int prefetch(List<Request> requests) {
    List<Held> found = new ArrayList<>(requests.size());
    for (Request request : requests) {
      if (heldIn(request.shard()).get(request.operation().name()) instanceof Held held) {
        found.add(held);
      }
    }
    for (Held held : found) {
      touched += held.touch();
    }
    return touched;
  }

  /** Takes what is higher in another seat's entry. */
  public void merge(int shard, Entry other) {
    Entry own = get(shard, other.name());
    Floor floor = floor(shard);
    if (other.head().version().isAbove(floor.complete(own.head()).version())) {
      put(shard, own.merge(other));
    } else if (other.promise().isAbove(own.promise().max(floor.swept()))) {
      put(shard, new Entry(own.name(), other.promise(), own.head()));
    }
  }

  public Floor floor(int shard) {
    while (floors.size() <= shard) {
      floors.add(Rows.floor(draft.get(Rows.floorKey(floors.size()))));
    }
    return floors.get(shard);
  }

  public void setFloor(int shard, Floor next) {
    if (!next.equals(floor(shard))) {
      floors.set(shard, next);
      draft.put(Rows.floorKey(shard), Rows.rowOf(next));
    }
  }

  /** Its blocks go too. If they may be many, {@linkplain Blocks#drop drop} them first. */
  public void delete(int shard, Bytes name) {
    put(shard, new Entry(name, Ballot.NONE, Head.NONE));
    write(slot(shard, name));
  }

  /** Visits a shard's entries above a name, in order, until told "false". It may only read. */
  public void scan(int shard, Bytes after, Predicate<Entry> visitor) {
    heldIn(shard).values().forEach(this::writeIfAhead);
    byte[] last = Rows.headKey(shard, after);
    draft.scan(
        Arrays.copyOf(last, last.length + 1),
        Rows.headKey(shard + 1, Bytes.EMPTY),
        (key, row) -> {
          int from = Rows.HEAD_PREFIX_BYTES;
          return visitor.test(Slot.entryIn(Bytes.copyOf(key, from, key.length - from), row));
        });
  }

  /** What the blocks take that have left their heads and the journal. */
  public long filedBytes() {
    return draft.runBytes();
  }

  /** The number of the next change. */
  public long nextChange() {
    return journal.next();
  }

  /** Writes some of the slots that were changed below a number. Returns whether more are left. */
  public boolean writeSomeBelow(long number) {
    long below = Math.min(number, journal.next());
    for (int i = 0; i < SLOTS_AT_ONCE && oldestChange() < below; i++) {
      passOldest();
    }
    return oldestChange() < below;
  }

  /** Returns once all that was written is on disk. Another thread may use the rest meanwhile. */
  public void sync() {
    table.sync();
  }

  /** Writes all that was changed, or none of it. Returns whether there was anything. */
  public boolean writeChanges() {
    // In step with the journal. Slots that all waited for its limit would come due together.
    bytesToPass += heldBytes * journal.openBytes() / Math.max(1, memoryBytes * 2 / 3);
    bytesToPass = Math.min(bytesToPass, heldBytes);
    journal.closePage();
    journal.dropBelow(oldestChange());
    while (!oldestFirst.isEmpty()
        && (bytesToPass > 0 || Math.max(journal.bytes(), heldBytes) > memoryBytes)) {
      bytesToPass -= bytesToPass > 0 ? oldestFirst.element().weight() : 0;
      passOldest();
      journal.dropBelow(oldestChange());
    }
    return draft.write();
  }

  /** How much has been read and written so far. */
  public long bytesTouched() {
    return draft.bytesTouched() + journal.openBytes();
  }

  /** Whoever changes it, other than through the journal, must {@link #write} it at once. */
  Slot slot(int shard, Bytes name) {
    if (lastUsed == null || lastUsed.shard != shard || !lastUsed.name.equals(name)) {
      Held held = heldIn(shard).get(name);
      lastUsed = held == null ? new Slot(draft, shard, name) : new Slot(held);
    }
    return lastUsed;
  }

  void write(Slot slot) {
    slot.write(draft, journal.next());
    if (slot.held instanceof Held held) {
      held.isAhead = false;
      update(held, slot);
    }
  }

  private void change(Slot slot, Entry entry, long number) {
    Held held = slot.held;
    if (held == null) {
      held = slot.held = new Held(slot.shard, slot.name);
      held.since = number;
      heldIn(slot.shard).put(slot.name, held);
      oldestFirst.add(held);
    }
    held.isAhead = true;
    blocks.onChange(slot, entry);
    update(held, slot);
  }

  private void update(Held held, Slot slot) {
    slot.copyTo(held);
    reweigh(held);
  }

  private void reweigh(Held held) {
    heldBytes += held.weight() - held.weighed;
    held.weighed = held.weight();
  }

  /** One that is in use stays for another round, if there is room. */
  private void passOldest() {
    Held held = oldestFirst.remove();
    boolean stays = held.isAhead && heldBytes <= memoryBytes;
    writeIfAhead(held);
    if (stays) {
      held.since = journal.next();
      oldestFirst.add(held);
    } else {
      heldIn(held.shard).remove(held.name);
      heldBytes -= held.weight();
      lastUsed = null;
    }
  }

  private void writeIfAhead(Held held) {
    if (held.isAhead) {
      write(slot(held.shard, held.name));
    }
  }

  private long oldestChange() {
    return oldestFirst.isEmpty() ? journal.next() : oldestFirst.element().since;
  }

  private Map<Bytes, Held> heldIn(int shard) {
    while (byShard.size() <= shard) {
      byShard.add(new LinkedHashMap<>());
    }
    return byShard.get(shard);
  }
}
