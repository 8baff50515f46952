package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Entry;
import dev.troupe.log.wire.Head;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.StorageException;
import dev.troupe.state.disk.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entries on one disk. Reads see what is not yet synced. The methods block, and throw {@link
 * StorageException}, after which this must be made anew.
 *
 * <p>A change goes to the {@link Journal} and to the name's {@link Slot} in memory. The name's own
 * rows are written only when the journal has grown long, so they take many commits at once.
 *
 * <p>Invariant: a page of the journal is deleted only together with, or after, the writing of every
 * slot that it has changed.
 */
public final class Entries {
  /** About what a slot takes on the heap, beside what it has put in the journal. */
  private static final int SLOT_BYTES = 512;

  /** This bounds the replay at a start to about a second. */
  private static final long MOST_MEMORY_BYTES = 256 << 20;

  private static final int SLOTS_AT_ONCE = 128;

  private final Draft draft;
  private final Journal journal;
  private final Blocks blocks;
  private final Calendar calendar;
  private final long memoryBytes;

  /** The slots that are ahead of their rows, by shard and in the order of their first change. */
  private final List<Map<Bytes, Slot>> unwritten = new ArrayList<>();

  private final SequencedSet<Slot> oldestFirst = new LinkedHashSet<>();

  /** So that a put after a get does not read the row again. */
  private @Nullable Slot lastUsed;

  /** Reads the journal, and writes nothing. */
  public Entries(Table table, long memoryBytes) {
    this.memoryBytes = Math.min(memoryBytes, MOST_MEMORY_BYTES);
    draft = new Draft(table);
    journal = new Journal(draft);
    blocks = new Blocks(this, draft);
    calendar = new Calendar(draft);
    journal.replay(
        (number, shard, entry) -> {
          Slot slot = slot(shard, entry.name());
          hold(slot, number);
          if (number >= slot.writtenBelow) {
            blocks.onChange(slot, entry);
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
    hold(slot, journal.add(shard, entry));
    blocks.onChange(slot, entry);
  }

  /** Takes what is higher in another seat's entry. */
  public void merge(int shard, Entry other) {
    Entry own = get(shard, other.name());
    if (other.digest().addsTo(own.digest())) {
      put(shard, own.merge(other));
    }
  }

  /** Its blocks go too. If they may be many, {@linkplain Blocks#drop drop} them first. */
  public void delete(int shard, Bytes name) {
    put(shard, new Entry(name, Ballot.NONE, Head.NONE));
    write(slot(shard, name));
  }

  /** Visits a shard's entries above a name, in order, until told "false". It may only read. */
  public void scan(int shard, Bytes after, Predicate<Entry> visitor) {
    List.copyOf(unwrittenIn(shard).values()).forEach(this::write);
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
      write(oldestFirst.getFirst());
    }
    return oldestChange() < below;
  }

  /** Commits all that was changed, or none of it. Returns whether there was anything. */
  public boolean sync() {
    journal.closePage();
    journal.dropBelow(oldestChange());
    while (!oldestFirst.isEmpty()
        && journal.bytes() + (long) oldestFirst.size() * SLOT_BYTES > memoryBytes) {
      write(oldestFirst.getFirst());
      journal.dropBelow(oldestChange());
    }
    return draft.commit();
  }

  /** How much has been read and written so far. */
  public long bytesTouched() {
    return draft.bytesTouched() + journal.openBytes();
  }

  /** Whoever changes it, other than through the journal, must {@link #write} it at once. */
  Slot slot(int shard, Bytes name) {
    if (lastUsed == null || lastUsed.shard != shard || !lastUsed.name.equals(name)) {
      Slot held = unwrittenIn(shard).get(name);
      lastUsed = held == null ? new Slot(draft, shard, name) : held;
    }
    return lastUsed;
  }

  void write(Slot slot) {
    slot.write(draft, journal.next());
    if (oldestFirst.remove(slot)) {
      unwrittenIn(slot.shard).remove(slot.name);
    }
  }

  private void hold(Slot slot, long change) {
    if (slot.unwrittenSince == Slot.NEVER) {
      slot.unwrittenSince = change;
      unwrittenIn(slot.shard).put(slot.name, slot);
      oldestFirst.add(slot);
    }
  }

  private long oldestChange() {
    return oldestFirst.isEmpty() ? journal.next() : oldestFirst.getFirst().unwrittenSince;
  }

  private Map<Bytes, Slot> unwrittenIn(int shard) {
    while (unwritten.size() <= shard) {
      unwritten.add(new LinkedHashMap<>());
    }
    return unwritten.get(shard);
  }
}
