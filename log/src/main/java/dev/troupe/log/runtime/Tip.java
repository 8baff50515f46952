package dev.troupe.log.runtime;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Epoch;
import dev.troupe.log.wire.Mark;
import java.util.OptionalLong;

/** How far a log's records are acknowledged. Whoever has one may read up to it. */
public final class Tip {
  final Epoch epoch;
  final Mark end;
  private final long keySeed;
  private final long mark;

  Tip(Chain chain, Mark end) {
    epoch = chain.epoch();
    this.end = end;
    keySeed = chain.keySeed();
    mark = chain.bookmark();
  }

  /** A random number, which changes only after a restore or a loss of logs. */
  public long epoch() {
    return epoch.id();
  }

  /** The offset before the epoch's first record. Those of earlier epochs can still be read. */
  public long began() {
    return epoch.began();
  }

  /** The epoch in which the record at an offset was appended. */
  public long epochAt(long offset) {
    for (Epoch.Ended ended : epoch.earlier()) {
      if (offset <= ended.last()) {
        return ended.id();
      }
    }
    return epoch.id();
  }

  /** The last offset of an earlier epoch of this log, if it is known as one. */
  public OptionalLong endOf(long earlierEpoch) {
    return epoch.earlier().stream()
        .filter(it -> it.id() == earlierEpoch)
        .mapToLong(Epoch.Ended::last)
        .findAny();
  }

  public long last() {
    return end.offset();
  }

  /** A random number that stays for as long as the log does. */
  public long keySeed() {
    return keySeed;
  }

  /** An offset that was given to {@link HeldLog#mark}, or else the one before the log's first. */
  public long mark() {
    return mark;
  }

  @Override
  public String toString() {
    return "Tip[%x-%d]".formatted(epoch(), last());
  }
}
