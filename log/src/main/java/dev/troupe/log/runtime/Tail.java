package dev.troupe.log.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.troupe.log.wire.Amendment;
import dev.troupe.log.wire.Ballot;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Buffers;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The records of a held log that wait for a commit. Its {@link HeldLog} guards it. */
final class Tail {
  final HeldLog.Listener listener;
  final KeptLimits kept;
  private @Nullable ByteBuffer records;
  private int releasedBytes;
  private long released;
  private long last;
  private long bookmark;
  private long author;

  /** The time that the newest record was given, and that of the newest which is released. */
  private long datedMillis;

  private long releasedMillis;

  /** The stamp of the last block with records, or 0 if that is not known. */
  private long recordsMillis;

  /** Null until the log has an amendment or limits of its own. */
  private @Nullable Amending amending;

  Tail(long start, KeptLimits kept, HeldLog.Listener listener) {
    this.kept = kept;
    this.listener = listener;
    last = start;
  }

  /** What an opening commits, given what it has found. */
  Chain adopt(@Nullable Chain found, long era, Ballot ballot, RandomGenerator random) {
    author = random.nextLong() | 1;
    if (found == null) {
      int minute = Math.clamp(MILLISECONDS.toMinutes(ballot.millis()), 0, Integer.MAX_VALUE / 2);
      var first = new Epoch(random.nextLong(), era, minute, last);
      return new Chain(
          first, random.nextLong(), kept.millis(), kept.bytes(), last, Block.origin(last));
    }
    recordsMillis = found.newest().count() > 0 ? found.newest().timeMillis() : 0;
    Epoch epoch = found.epoch();
    if (epoch.era() != era) {
      epoch = epoch.next(random.nextLong(), era, found.newest().last(), last);
    }
    if (found.upkeep().isPending() || amending != null) {
      amending().onProposed(found.with(epoch));
    }
    KeptLimits next = kept.inheriting(found.keptMillis(), found.keptBytes());
    return new Chain(
        epoch,
        found.keySeed(),
        next.millis(),
        next.bytes(),
        found.bookmark(),
        found.newest(),
        found.latestMillis(),
        found.upkeep());
  }

  Amending amending() {
    if (amending == null) {
      amending = new Amending();
    }
    return amending;
  }

  /** Whether the last commit has amendments, which the seats learn only with the next. */
  boolean owesCommit() {
    return amending != null && amending.isUntold();
  }

  boolean hasUpkeepWaiting() {
    return amending != null && amending.hasChangesWaiting();
  }

  /** The callers who wait for the limits or the cut that the last commit has set. */
  List<CompletableFuture<Boolean>> takeChanged() {
    return amending == null ? List.of() : amending.takeChanged();
  }

  /** Only once no more can come. */
  List<CompletableFuture<Boolean>> openCuts() {
    return amending == null ? List.of() : amending.openCuts();
  }

  void onOpened(Chain chain) {
    released = last = chain.newest().last();
    bookmark = chain.bookmark();
    releasedMillis = datedMillis = chain.datedMillis();
  }

  long append(long key, long millis, byte[] bytes, int from, int length) {
    datedMillis = Math.max(datedMillis, millis);
    records = Buffers.withRoom(records, Block.RECORD_HEADER_BYTES + length);
    Block.putRecord(records, key, bytes, from, length);
    return ++last;
  }

  long amend(long key, Amendment amendment) {
    byte[] payload = amendment.toPayload().toArray();
    amending().onAppended(last + 1);
    return append(key, 0, payload, 0, payload.length);
  }

  void release() {
    released = last;
    releasedMillis = datedMillis;
    releasedBytes = bytes();
  }

  boolean hasReleased() {
    return releasedBytes > 0;
  }

  int bytes() {
    return records == null ? 0 : records.position();
  }

  void mark(long offset) {
    bookmark = Math.max(bookmark, offset);
  }

  long bookmark() {
    return bookmark;
  }

  /** Takes all that is released, as the block that follows the acknowledged ones. */
  Chain extend(Chain acknowledged, long nowMillis, long steadyMillis) {
    Bytes taken = Bytes.EMPTY;
    boolean takes = !owesCommit(); // Or a row of amendments would never be acknowledged.
    if (takes && records != null && releasedBytes > 0) {
      taken = Bytes.copyOf(records.array(), records.arrayOffset(), releasedBytes);
      records = bytes() == releasedBytes ? null : records.flip().position(releasedBytes).compact();
      releasedBytes = 0;
    }
    Block newest = acknowledged.newest();
    int count = takes ? Math.toIntExact(released - newest.last()) : 0;
    long stamp = Stamps.after(recordsMillis, nowMillis, steadyMillis, kept.keyMillis());
    if (count > 0) {
      recordsMillis = stamp;
    }
    long dated = takes ? releasedMillis : acknowledged.datedMillis();
    Chain next = acknowledged.with(bookmark, newest.next(author, count, stamp, taken), dated);
    next = amending == null ? next : next.with(amending.upkeepOf(next));
    assert Math.max(next.upkeep().amended(), next.upkeep().cut()) <= newest.last()
        : "seats would act on records that are not acknowledged";
    return next;
  }
}
