package dev.troupe.log.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.log.blocks.Reads;
import dev.troupe.log.retention.RetentionTerms;
import dev.troupe.log.store.Entries;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.log.wire.Mark;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes one name's records, and checks that none is lost, replaced or repeated. A block is
 * <em>confirmed</em> once it has been acknowledged, loaded, listed or read.
 */
final class Transcript {
  private static final long FOR_EVER = 1L << 50;

  /** The clocks that stamp a block may be behind, and those that judge it ahead. */
  private static final long CLOCK_ERROR_MILLIS = RetentionFaults.CLOCK_ERROR_MILLIS;

  final String name;
  private final Simulation simulation;
  private final long origin;
  private final long keptMillis;
  private final long keptBytes;
  private final Map<Mark, Block> proposed = new HashMap<>();

  /** By their last offsets. */
  private final TreeMap<Long, Block> confirmed = new TreeMap<>();

  private @Nullable Epoch epoch;
  private long mostBytes;
  private boolean goesByStamps;
  private long raisedAt = Long.MAX_VALUE;
  private long bytesWhenRaised = Long.MAX_VALUE;

  /** For each block, the earliest time that it may count as being from. */
  private final Map<Mark, Long> times = new HashMap<>();

  Transcript(Simulation simulation, String name) {
    this.simulation = simulation;
    this.name = name;
    origin = simulation.pick(List.of(0L, 1L << 40));
    keptMillis = simulation.pick(List.of(FOR_EVER, FOR_EVER, FOR_EVER, 15_000L));
    keptBytes = simulation.pick(List.of(FOR_EVER, FOR_EVER, FOR_EVER, 1_000L));
  }

  KeptLimits limits() {
    return new KeptLimits(keptMillis, keptBytes);
  }

  void declareTo(RetentionTerms terms, KeptLimits kept) {
    terms.declare(Bytes.copyOf(name.getBytes(UTF_8)), kept);
  }

  /** Most clocks may be behind, so a block counts as being as old as it says. */
  void goByStamps() {
    goesByStamps = true;
  }

  /** What has not expired by now never may. */
  void keepTheRest() {
    raisedAt = simulation.now();
    bytesWhenRaised = mostBytes;
  }

  Chain begin() {
    var first = new Epoch(simulation.random().nextLong(), 0, 0, origin);
    return new Chain(first, 0, keptMillis, keptBytes, origin, Block.origin(origin));
  }

  /** With a block of a few new records, or of none. */
  Chain extend(Chain chain, long author, long nowMillis) {
    int count = simulation.random().nextInt(5);
    var payload = new byte[simulation.random().nextInt(200) == 0 ? 10_000 : Long.BYTES];
    var records = ByteBuffer.allocate(count * (Block.RECORD_HEADER_BYTES + payload.length));
    for (int i = 0; i < count; i++) {
      ByteBuffer.wrap(payload).putLong(simulation.random().nextLong());
      Block.putRecord(records, i, payload, 0, payload.length);
    }
    Block block = chain.newest().next(author, count, nowMillis, Bytes.copyOf(records.array()));
    if (count > 0) {
      proposed.put(block.end(), block);
      long earliest = Math.max(nowMillis, simulation.now() / 1_000_000 - CLOCK_ERROR_MILLIS);
      times.put(block.end(), goesByStamps ? block.timeMillis() : earliest);
    }
    mostBytes = Math.max(mostBytes, block.bytesBefore());
    return chain.with(block);
  }

  /** The last offset that is confirmed. */
  long last() {
    return confirmed.isEmpty() ? origin : confirmed.lastKey();
  }

  boolean isEmpty() {
    return confirmed.isEmpty();
  }

  /** Confirms the block that ends there, and all that it was built on. */
  void confirm(Epoch in, Mark end) {
    check(epoch == null || epoch.equals(in), "%s has gone from %s to %s", name, "" + epoch, in);
    epoch = in;
    for (Mark at = end; at.offset() > origin; ) {
      Block block = Objects.requireNonNull(proposed.get(at));
      if (confirmed.higherEntry(block.after()) instanceof Map.Entry<Long, Block> other
          && other.getValue().after() < block.last()) {
        check(other.getValue() == block, "%s: %s replaces %s", name, block, other.getValue());
        return;
      }
      confirmed.put(block.last(), block);
      at = block.start();
    }
  }

  void checkReaches(long offset, long owed) {
    check(offset >= owed, "%s ends at %d, and so %d is lost", name, offset, owed);
  }

  /** A read of any part, by one who may know of only some. */
  Fetch anyFetch() {
    var random = simulation.random();
    long through = random.nextBoolean() ? last() : random.nextLong(origin, last()) + 1;
    long after = random.nextBoolean() ? 0 : random.nextLong(origin, through);
    return fetch(after, through, simulation.pick(List.of(1, 500, 1 << 20)));
  }

  void onRead(Fetch fetch, Reads.Found found) {
    check(
        found.after() <= Math.max(fetch.after(), expiredThrough()),
        "%s: a read above %d has passed over all up to %d",
        name,
        fetch.after(),
        found.after());
    check(
        !found.blocks().isEmpty() || found.after() >= fetch.through(), "%s: a read is empty", name);
    checkConsecutive(found.after(), found.blocks());
  }

  /** Checks that a home has every record below its head. Returns whether that is all of them. */
  boolean checkHome(String home, Entries disk, int shard) {
    Chain own = chainOn(disk, shard);
    if (own == null) {
      return false;
    }
    boolean hasAll =
        own.newest().after() >= last()
            || own.newest().end().equals(confirmed.lastEntry().getValue().end());
    long through = hasAll ? last() : own.newest().after();
    for (long after = expiredThrough(); after < through; ) {
      List<Block> blocks = read(disk, shard, after);
      check(!blocks.isEmpty(), "%s: %s has nothing above %d", name, home, after);
      checkConsecutive(after, blocks);
      after = blocks.getLast().last();
    }
    return hasAll;
  }

  /** Checks that a spare has only the block in its head. */
  void checkSpare(String spare, Entries disk, int shard) {
    Chain own = chainOn(disk, shard);
    for (Block block : read(disk, shard, 0)) {
      check(own != null && own.newest().equals(block), "%s: %s keeps %s", name, spare, block);
    }
  }

  private @Nullable Chain chainOn(Entries disk, int shard) {
    return disk.get(shard, Bytes.copyOf(name.getBytes(UTF_8))).head().chain();
  }

  private List<Block> read(Entries disk, int shard, long after) {
    return disk.blocks().read(shard, fetch(after, last(), 1 << 20), true).blocks();
  }

  private Fetch fetch(long after, long through, int bytes) {
    Mark known = confirmed.ceilingEntry(through).getValue().end();
    Bytes key = Bytes.copyOf(name.getBytes(UTF_8));
    return new Fetch(key, Objects.requireNonNull(epoch), known, after, through, bytes, false);
  }

  private void checkConsecutive(long from, List<Block> blocks) {
    long after = from;
    for (Block block : blocks) {
      check(after < last(), "%s: %s was read, and is not confirmed", name, block);
      Block owed = confirmed.higherEntry(after).getValue();
      check(block.equals(owed), "%s: %s was read in place of %s", name, block, owed);
      after = block.last();
    }
  }

  /** Up to this offset a seat may have deleted the records. */
  private long expiredThrough() {
    long bytes = Math.min(mostBytes, bytesWhenRaised);
    long before =
        Math.min(simulation.now(), raisedAt) / 1_000_000 + CLOCK_ERROR_MILLIS - keptMillis;
    return confirmed.reversed().values().stream()
        .filter(
            it ->
                Objects.requireNonNull(times.get(it.end())) <= before
                    || it.bytesThrough() <= bytes - keptBytes)
        .map(Block::last)
        .findFirst()
        .orElse(origin);
  }
}
