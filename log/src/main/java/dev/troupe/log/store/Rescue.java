package dev.troupe.log.store;

import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import dev.troupe.state.disk.Remnants;
import dev.troupe.state.disk.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a new store what is sound in a damaged one: the heads in its table, the blocks below those,
 * and the changes in its journal. What is damaged becomes a gap or a missed commit. If it is
 * interrupted, the next opening goes through it again.
 *
 * <p><b>Invariant:</b> for each name, the result is a state that a seat which has missed commits
 * could have. The store is trusted no more than an old disk, so its seats are taken anew and merge
 * before they vote. It takes over no floor, since that would vouch for the names that are lost.
 */
final class Rescue {
  private static final Logger LOG = LoggerFactory.getLogger(Rescue.class);
  private static final int BYTES_AT_ONCE = 4 << 20;

  private static final Comparator<LogSlot> BY_AGE =
      (one, other) -> {
        Version version = one.entry.head().version();
        Version ofOther = other.entry.head().version();
        return version.equals(ofOther)
            ? Long.compare(one.floor, other.floor)
            : version.isAbove(ofOther) ? 1 : -1;
      };

  private final Storage storage;
  private final OpenStore store;
  private final Remnants remnants;

  /** For each name, the number of its last deletion in the journal. */
  private final Map<Bytes, Long> deletions = new HashMap<>();

  private long unwrittenBytes;
  private long names;
  private long records;
  private boolean hasRoom;

  private Rescue(Storage storage, OpenStore store, Remnants remnants) {
    this.storage = storage;
    this.store = store;
    this.remnants = remnants;
    hasRoom = storage.freeBytes() > 0;
  }

  /** Only at an opening, before any other thread uses the store. */
  static void all(Storage storage, OpenStore store) {
    for (Optional<Remnants> next; (next = storage.openRemnants()).isPresent(); ) {
      try (Remnants remnants = next.get()) {
        new Rescue(storage, store, remnants).run();
      }
    }
  }

  private void run() {
    LOG.warn("Copying what is sound in the damaged logs. This node stores nothing meanwhile");
    store.sealAll();
    int sectorBytes = storage.segments().sectorBytes();
    Journal.replayRemnants(remnants, sectorBytes, this::noteIfDeletion);
    remnants.scan(
        new byte[] {LogLayout.HEADS},
        new byte[] {LogLayout.HEADS + 1},
        (key, rows) -> {
          int shard = ByteBuffer.wrap(key).getShort(1);
          int from = LogLayout.HEAD_PREFIX_BYTES;
          Bytes name = Bytes.copyOf(key, from, key.length - from);
          take(
              Collections.max(
                  rows.stream().map(it -> new LogSlot(shard, name, it)).toList(), BY_AGE));
          return true;
        });
    store.writeAll();
    Journal.replayRemnants(remnants, sectorBytes, this::onChange);
    commit();
    store.syncRows();
    remnants.onRescued();
    LOG.warn("Rescued {} logs with {} messages, and their journal", names, records);
    if (!hasRoom) {
      LOG.error("The disk has had no room for the other messages of the damaged logs");
    }
  }

  private void noteIfDeletion(long number, int shard, Bytes name, Bytes stored) {
    if (EntryOutline.of(EntryLayout.current(name, stored)).promise().equals(Ballot.NONE)) {
      deletions.put(name, number);
    }
  }

  private boolean isDeletedFrom(long number, Bytes name) {
    return deletions.getOrDefault(name, -1L) >= number;
  }

  private void take(LogSlot old) {
    if (isDeletedFrom(old.writtenBelow, old.name)) {
      return;
    }
    Entries entries = store.stripe(store.stripeOf(old.shard));
    LogSlot slot = entries.adopt(old.shard, old.entry);
    names++;
    if (old.entry.head().chain() instanceof Chain chain && Blocks.isOf(slot, chain.epoch())) {
      if (slot.top == 0) {
        slot.raiseFloor(old.floor);
      }
      if (hasRoom) {
        takeRuns(entries, old, slot);
        takeStrays(entries, slot);
      }
    }
    entries.write(slot);
    writeIfDue(old.entry.weight(), () -> {});
  }

  private void takeRuns(Entries entries, LogSlot old, LogSlot slot) {
    Deque<Block> inHead = new ArrayDeque<>(old.takeRun());
    remnants.scan(
        LogLayout.runKey(slot.shard, slot.name, Math.max(slot.top, slot.floor) + 1),
        LogLayout.runKey(slot.shard, slot.name, Long.MAX_VALUE),
        (key, rows) -> {
          List<List<Block>> forms =
              rows.stream().map(row -> RunRows.soundBlocksOf(key, row, remnants)).toList();
          for (Block block : Collections.max(forms, Comparator.comparingInt(List::size))) {
            while (!inHead.isEmpty() && inHead.element().last() <= block.after()) {
              file(entries, slot, inHead.remove());
            }
            file(entries, slot, block);
          }
          return hasRoom;
        });
    inHead.forEach(block -> file(entries, slot, block));
  }

  private void file(Entries entries, LogSlot slot, Block block) {
    if (block.after() >= slot.top && block.last() > slot.floor) {
      var _ = entries.blocks().file(slot, block);
      records += block.count();
      writeIfDue(block.weight(), () -> entries.write(slot));
    }
  }

  private void takeStrays(Entries entries, LogSlot slot) {
    List<Block> strays = new ArrayList<>();
    remnants.scan(
        LogLayout.strayKey(slot.shard, slot.name, new Mark(slot.whole + 1, 0)),
        LogLayout.strayKey(slot.shard, slot.name, new Mark(Long.MAX_VALUE, 0)),
        (_, rows) -> strays.add(LogLayout.block(ByteBuffer.wrap(rows.getFirst()))));
    strays.forEach(stray -> entries.blocks().keepAsStray(slot, stray));
  }

  private void writeIfDue(long bytes, Runnable first) {
    unwrittenBytes += bytes;
    if (unwrittenBytes >= BYTES_AT_ONCE) {
      unwrittenBytes = 0;
      first.run();
      store.writeAll();
      hasRoom &= storage.freeBytes() > 0;
    }
  }

  private void onChange(long number, int shard, Bytes name, Bytes stored) {
    if (!name.equals(LogLayout.ALL_NAMES) && !isDeletedFrom(number, name)) {
      store.heads().merge(shard, EntryLayout.read(name, new PackedInput(stored.toArray(), 0)));
      if (store.journal().openBytes() >= BYTES_AT_ONCE / 4 || store.memory().isFull()) {
        commit();
      }
    }
  }

  private void commit() {
    var _ = store.heads().commit();
    store.sealAll();
  }
}
