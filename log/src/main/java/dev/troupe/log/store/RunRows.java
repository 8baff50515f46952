package dev.troupe.log.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.troupe.log.store.Blocks.Gapped;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Detail;
import dev.troupe.state.disk.Remnants;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of one stripe. A run's row has a tag, the {@link Extent} of its payloads, its packed
 * size as plain blocks, and its {@link RunOutline}. So the table, which writes each byte many
 * times, gets only a twentieth of them, and a log's keys are read without its payloads. Up to the
 * folder format 10 a row had the plain blocks, which begin with an offset and so never with the
 * tag.
 */
final class RunRows {
  private static final Logger LOG = LoggerFactory.getLogger(RunRows.class);
  private static final byte TAG = (byte) 0x80;
  private static final int MOST_HEADER_BYTES =
      1 + Extent.MOST_BYTES + PackedOutput.MOST_BYTES_A_NUMBER;

  final RunSizes sizes;
  private final Draft draft;
  private final Payloads payloads;
  private final Remains remains;
  private final PackedOutput outline = new PackedOutput();
  private final PackedOutput row = new PackedOutput();
  private final List<Gapped> gapped = new ArrayList<>();

  RunRows(Draft draft, Payloads payloads, Remains remains) {
    this.draft = draft;
    this.payloads = payloads;
    this.remains = remains;
    sizes = new RunSizes(draft, this);
  }

  /**
   * Stores the plain blocks in a buffer, up to its position. The key must have no row, and this
   * returns the new one.
   */
  byte[] add(byte[] key, ByteBuffer run) {
    int mostBytes = RunOutline.mostBytes(run.position());
    ByteBuffer out = payloads.begin(key, run.position());
    int from = out.position();
    RunOutline.split(run, outline.begin(mostBytes), out);
    BlockSums.put(key, run, out);
    count(key, run.position());
    return put(key, header(payloads.end(key, from), run.position(), mostBytes).putAll(outline));
  }

  private PackedOutput header(Extent extent, int plainBytes, int mostOutlineBytes) {
    extent.put(row.begin(MOST_HEADER_BYTES + mostOutlineBytes).put(TAG));
    return row.putPacked(plainBytes);
  }

  private byte[] put(byte[] key, PackedOutput written) {
    byte[] stored = written.toArray();
    draft.put(key, stored);
    return stored;
  }

  /** Its blocks, whose payloads may be zeros. */
  List<Block> outlinesOf(byte[] stored) {
    var in = new PackedInput(stored, 0);
    if (!(extentIn(in) instanceof Extent extent)) {
      return plainBlocksIn(ByteBuffer.wrap(stored));
    }
    var _ = in.getPacked();
    draft.onTouched(extent.length() / 16);
    return RunOutline.join(in, null);
  }

  /** None if its payloads have changed on the disk. It must then be {@link #discard}ed. */
  List<Block> blocksOf(byte[] stored) {
    var in = new PackedInput(stored, 0);
    if (!(extentIn(in) instanceof Extent extent)) {
      return plainBlocksIn(ByteBuffer.wrap(stored));
    }
    var _ = in.getPacked();
    return payloads.read(extent) instanceof ByteBuffer read ? RunOutline.join(in, read) : List.of();
  }

  /** Those of a run in a damaged store that are as they were written. */
  static List<Block> soundBlocksOf(byte[] key, byte[] stored, Remnants remnants) {
    var in = new PackedInput(stored, 0);
    if (!(extentIn(in) instanceof Extent extent)) {
      return plainBlocksIn(ByteBuffer.wrap(stored));
    }
    var _ = in.getPacked();
    var bytes = ByteBuffer.wrap(remnants.readVolume(extent.volume(), extent.range()));
    List<Block> all = RunOutline.join(in, bytes);
    return extent.matches(bytes.array()) ? all : BlockSums.soundOf(key, all, extent, bytes);
  }

  /**
   * Keeps the sound blocks of a damaged run, and leaves gaps in place of the others, for a repair
   * to fill. The slot must be written.
   */
  void discard(LogSlot slot, byte[] key, byte[] stored) {
    discard(slot, key, stored, Long.MAX_VALUE, UnaryOperator.identity());
  }

  /** The same, but it keeps only those up to an offset, and gives them their images. */
  void discard(LogSlot slot, byte[] key, byte[] stored, long through, UnaryOperator<Block> change) {
    var in = new PackedInput(stored, 0);
    Extent extent = requireNonNull(extentIn(in));
    var _ = in.getPacked();
    var bytes = ByteBuffer.wrap(payloads.readUnchecked(extent));
    List<Block> lost = RunOutline.join(in, bytes);
    Set<Block> sound = new LinkedHashSet<>(BlockSums.soundOf(key, lost, extent, bytes));
    Predicate<Block> isWanted = it -> it.last() > slot.floor && it.last() <= through;
    lost.removeIf(isWanted.negate().or(sound::contains));
    slot.onRunChanging(key);
    delete(key, stored, Discarding.DROPPED);
    addInRuns(slot, sound.stream().filter(isWanted).map(change).toList());
    if (!lost.isEmpty()) {
      LOG.error(
          "Messages from {} to {} of {} have changed on this disk, so they are fetched again from another node",
          lost.getFirst().after() + 1,
          lost.getLast().last(),
          UTF_8.decode(slot.name.asBuffer()));
      slot.whole = Math.min(slot.whole, Math.max(slot.floor, lost.getFirst().after()));
      long damaged = Math.max(damagedThrough(slot), lost.getLast().last());
      draft.put(LogLayout.damageKey(slot.shard, slot.name), LogLayout.rowOf(damaged));
      gapped.add(new Gapped(slot.shard, slot.name));
    }
  }

  /** The end of the highest run that was discarded since the log was last whole, or 0. */
  long damagedThrough(LogSlot slot) {
    return draft.get(LogLayout.damageKey(slot.shard, slot.name)) instanceof byte[] stored
        ? ByteBuffer.wrap(stored).getLong()
        : 0;
  }

  /** The log has no gap left. */
  void onWhole(LogSlot slot) {
    if (damagedThrough(slot) > 0) {
      draft.delete(LogLayout.damageKey(slot.shard, slot.name));
    }
  }

  /** Those since the last call. */
  List<Gapped> takeGapped() {
    var taken = List.copyOf(gapped);
    gapped.clear();
    return taken;
  }

  /** Those of its blocks that a range may need. See {@link Detail#KEYS}. */
  List<Block> keysOf(byte[] stored, long after, long through) {
    var in = new PackedInput(stored, 0);
    if (extentIn(in) == null) {
      return plainBlocksIn(ByteBuffer.wrap(stored));
    }
    var _ = in.getPacked();
    return List.of(RunOutline.joinKeys(in, after, through));
  }

  static ByteBuffer plain(List<Block> blocks) {
    var out = ByteBuffer.allocate(blocks.stream().mapToInt(Block::weight).sum());
    blocks.forEach(block -> LogLayout.put(out, block));
    return out;
  }

  static List<Block> plainBlocksIn(ByteBuffer in) {
    List<Block> blocks = new ArrayList<>();
    while (in.hasRemaining()) {
      blocks.add(LogLayout.block(in));
    }
    return blocks;
  }

  void delete(byte[] key, byte[] stored, Discarding why) {
    draft.delete(key);
    count(key, -plainBytesOf(stored));
    if (extentIn(new PackedInput(stored, 0)) instanceof Extent extent) {
      remains.onExtentLeft(key, extent, why);
    } else {
      remains.onPlainRunLeft(why);
    }
  }

  /** The sum of its blocks' weights. */
  static long plainBytesOf(byte[] stored) {
    var in = new PackedInput(stored, 0);
    return extentIn(in) == null ? stored.length : in.getPacked();
  }

  private void count(byte[] key, long bytes) {
    draft.count(bytes);
    sizes.onChanged(key, bytes);
  }

  /** A run that has grown is split, or each edit would cost as much as all before it. */
  void rewrite(LogSlot slot, byte[] key, byte[] stored, UnaryOperator<Block> change) {
    List<Block> old = blocksOf(stored);
    List<Block> next = old.stream().map(change).toList();
    if (old.isEmpty()) {
      discard(slot, key, stored, Long.MAX_VALUE, change);
    } else if (!next.equals(old)) {
      delete(key, stored, Discarding.ERASED);
      addInRuns(slot, next.stream().filter(it -> it.last() > slot.floor).toList());
    }
  }

  /** The blocks must lie above the floor, since nobody looks for a run below it. */
  private void addInRuns(LogSlot slot, List<Block> blocks) {
    for (int from = 0, to = 0; from < blocks.size(); from = to) {
      long bytes = 0;
      do {
        bytes += blocks.get(to++).weight();
      } while (to < blocks.size()
          && bytes < Blocks.RUN_BYTES
          && blocks.get(to).after() == blocks.get(to - 1).last());
      byte[] key = LogLayout.runKey(slot.shard, slot.name, blocks.get(to - 1).last());
      deleteIfPresent(key);
      add(key, plain(blocks.subList(from, to)));
    }
  }

  /**
   * Its blocks up to the slot's floor have expired, and its last has not. The old place is wiped,
   * since nobody would look there if one of the others were erased.
   */
  void trim(LogSlot slot, byte[] key, byte[] stored) {
    List<Block> kept = blocksOf(stored).stream().filter(it -> it.last() > slot.floor).toList();
    if (kept.isEmpty()) {
      discard(slot, key, stored);
    } else {
      delete(key, stored, Discarding.DROPPED);
      add(key, plain(kept));
    }
  }

  void deleteIfPresent(byte[] key) {
    if (draft.get(key) instanceof byte[] stored) {
      delete(key, stored, Discarding.DROPPED);
    }
  }

  /** Whether a copy of a row still points to its payloads, if its run is still there. */
  boolean isInPlace(byte[] stored) {
    return extentIn(new PackedInput(stored, 0)) instanceof Extent extent
        && payloads.isSettled(extent.volume());
  }

  /** If the key's run still has its payloads at that place, they move to the newest volume. */
  void moveIfAt(byte[] key, int volume, int offset) {
    if (!(draft.get(key) instanceof byte[] stored)) {
      return;
    }
    var in = new PackedInput(stored, 0);
    if (extentIn(in) instanceof Extent old && old.volume() == volume && old.offset() == offset) {
      payloads.onMoving(volume);
      byte[] bytes = payloads.readUnchecked(old);
      ByteBuffer out = payloads.begin(key, old.length());
      int from = out.position();
      out.put(bytes);
      Extent at = payloads.end(key, from);
      // With the old checksum, damage moves along and is found by a read.
      var next = new Extent(at.volume(), at.offset(), at.length(), old.checksum());
      PackedOutput moved = header(next, in.getCount(), stored.length);
      put(key, moved.putAll(stored, in.position(), in.remaining()));
      payloads.release(key, old, 0);
    }
  }

  static @Nullable Extent extentOf(byte[] stored) {
    return extentIn(new PackedInput(stored, 0));
  }

  private static @Nullable Extent extentIn(PackedInput stored) {
    return stored.get() == TAG ? Extent.read(stored) : null;
  }
}
