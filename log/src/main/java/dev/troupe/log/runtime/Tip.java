package dev.troupe.log.runtime;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Mark;
import dev.troupe.log.wire.Upkeep;
import dev.troupe.process.Bytes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.SequencedMap;

/**
 * How far a log's records are acknowledged. Whoever has one may read up to it. Its offsets are
 * those that readers see, which may leap ahead where an epoch begins.
 *
 * <p>A read with it passes over the records that had expired when it was made, even if the seats
 * have yet to delete them. See {@link #revealing}.
 */
public final class Tip {
  final Epoch epoch;
  final Mark end;
  final Upkeep upkeep;

  /** If not, its head may yet come to nothing. */
  final boolean isDecided;

  final boolean isRevealing;
  private final Chain chain;
  private final Cutoff cutoff;

  /** The cutoff was noted before the chain was confirmed. */
  Tip(Chain chain, Mark end, Cutoff cutoff, boolean isDecided) {
    this(chain, end, cutoff, isDecided, false);
  }

  private Tip(Chain chain, Mark end, Cutoff cutoff, boolean isDecided, boolean isRevealing) {
    this.isDecided = isDecided;
    this.isRevealing = isRevealing;
    this.chain = chain;
    this.cutoff = cutoff;
    epoch = chain.epoch();
    this.end = end;
    upkeep = chain.upkeep();
  }

  /**
   * The same for erasures and exports. They must see all that a seat still has, since a higher
   * limit would show it again. That includes an amendment whose record has expired.
   */
  public Tip revealing() {
    return new Tip(chain, end, Cutoff.NOTHING, isDecided, true);
  }

  List<Long> hiding(Bytes name) {
    return cutoff.rules().isEmpty() ? List.of() : cutoff.hiding(name, chain).packed();
  }

  /** No record up to here has a later time. It is 0 for a log that never had one. */
  public long millis() {
    return chain.latestMillis();
  }

  /** The log's own age, or 0 if it has that of its kind. */
  public long keptMillis() {
    return upkeep.keptMillis();
  }

  /** The same for its size. */
  public long keptBytes() {
    return upkeep.keptBytes();
  }

  /** No record above this offset has amended another, or has been amended. */
  public long amended() {
    return upkeep.isPending() ? last() : upkeep.amended() == 0 ? 0 : shown(upkeep.amended());
  }

  /** Whether its log's last amendments may show in one read, and not in the next. */
  public boolean isAmending() {
    return upkeep.isPending();
  }

  /** Whether its head says that all records up to this offset are erased, or have expired. */
  public boolean isCutThrough(long offset) {
    return stored(offset) <= upkeep.cut();
  }

  /**
   * For an erasure, which must not pass over what could come back. It takes the page that a {@link
   * #revealing} read above {@code after} has given. If it gives an offset, that page holds only
   * once the log's holder has {@linkplain HeldLog#cutThrough cut} it there.
   *
   * <p><b>Invariant:</b> an expired record is gone for good only below an acknowledged cut. It is
   * not enough that no seat has it, since a former one may return with its disk.
   */
  public OptionalLong doubtIn(long after, Records page) {
    long through = Math.min(stored(page.after()), Math.max(page.floor(), upkeep.cut()));
    if (through <= stored(after) || (through <= upkeep.cut() && isDecided)) {
      return OptionalLong.empty();
    }
    // One cut for all that has expired saves the reads that follow theirs.
    return OptionalLong.of(shown(Math.max(through, Math.min(page.floor(), end.offset()))));
  }

  /** A random number, which changes only after a restore or a loss of logs. */
  public long epoch() {
    return epoch.id();
  }

  /** The offset before the epoch's first record. Those of earlier epochs can still be read. */
  public long began() {
    return epoch.began() + epoch.shift();
  }

  /** The epoch in which the record at an offset was appended. */
  public long epochAt(long offset) {
    for (Epoch.Ended ended : epoch.earlier()) {
      if (offset <= ended.last() + ended.shift()) {
        return ended.id();
      }
    }
    return epoch.id();
  }

  /** The last offset of an earlier epoch of this log, if it is known as one. */
  public OptionalLong endOf(long earlierEpoch) {
    return epoch.earlier().stream()
        .filter(it -> it.id() == earlierEpoch)
        .mapToLong(it -> it.last() + it.shift())
        .findAny();
  }

  /** The known epochs in order, each with the offset before its first record. */
  public SequencedMap<Long, Long> beginnings() {
    var all = new LinkedHashMap<Long, Long>();
    long began = 0;
    for (Epoch.Ended ended : epoch.earlier()) {
      all.put(ended.id(), began + ended.shift());
      began = ended.last();
    }
    all.put(epoch(), began());
    return all;
  }

  public long last() {
    return shownAfter(end.offset());
  }

  /** A random number that stays for as long as the log does. */
  public long keySeed() {
    return chain.keySeed();
  }

  /** An offset that was given to {@link HeldLog#mark}, or else the one before the log's first. */
  public long mark() {
    return shownAfter(chain.bookmark());
  }

  /** The offset just before the next record. It differs only at the end of an epoch. */
  public long beforeNext(long offset) {
    return shownAfter(stored(offset));
  }

  /** How many records lie above one offset and up to another, whatever leaps are between. */
  public long countBetween(long after, long through) {
    return stored(through) - stored(after);
  }

  /** The offset of the record that lies so many below the last of the earlier epochs. */
  public long earlierBy(long records) {
    return shown(epoch.began() - records);
  }

  /** What readers see of a record's stored offset. */
  long shown(long stored) {
    for (Epoch.Ended ended : epoch.earlier()) {
      if (stored <= ended.last()) {
        return stored + ended.shift();
      }
    }
    return stored + epoch.shift();
  }

  long shownAfter(long stored) {
    return shown(stored + 1) - 1;
  }

  /** The stored offset of the last record up to one that readers see. */
  long stored(long shown) {
    long began = 0;
    for (Epoch.Ended ended : epoch.earlier()) {
      if (shown <= ended.last() + ended.shift()) {
        return Math.max(began, shown - ended.shift());
      }
      began = ended.last();
    }
    return Math.max(began, shown - epoch.shift());
  }

  @Override
  public String toString() {
    return "Tip[%x-%d]".formatted(epoch(), last());
  }
}
