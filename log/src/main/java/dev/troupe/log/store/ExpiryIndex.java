package dev.troupe.log.store;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has each log with records under the time at which some will have expired. That is only a hint of
 * when to look, and is worked out anew whenever the rules change.
 */
public final class ExpiryIndex {
  private static final int AT_ONCE = 64;

  /** It passes over the keys of other stripes, but over no more than this at once. */
  private static final int KEYS_AT_ONCE = 1024;

  /**
   * Rules change several times as a node starts, when its cores are needed most. So for so many
   * calls, about a minute, it does not ask for more only to work the index out anew.
   */
  private static final int UNHURRIED_CALLS = 60;

  private static final byte[] FIRST = LogLayout.expiryKey(0, 0, Bytes.EMPTY);

  private final Entries entries;
  private final Draft draft;
  private Cutoff latest = Cutoff.NOTHING;
  private int callsOfTheseRules;

  /** The rows from this key on may be of earlier rules. */
  private byte @Nullable [] staleFrom;

  ExpiryIndex(Entries entries, Draft draft) {
    this.entries = entries;
    this.draft = draft;
  }

  Cutoff latest() {
    return latest;
  }

  /** Whether a head is empty, and by that time had no commit for as long as records are kept. */
  public boolean isSpentAt(SeatEntry entry, long millis) {
    if (!(entry.head().chain() instanceof Chain chain)) {
      return entry.head().isSpentAt(millis, 0);
    }
    KeptLimits kept = latest.keptOf(entry.name(), chain);
    return !kept.keepsUnmarked(chain, chain.newest().last())
        && entry.head().isSpentAt(millis, kept.millis());
  }

  /**
   * Deletes some of what has expired, of its stripe's names. Returns whether there is more to do.
   */
  public boolean expireSome(Cutoff cutoff) {
    if (!cutoff.rules().equals(latest.rules())) {
      staleFrom = FIRST;
      callsOfTheseRules = 0;
    }
    callsOfTheseRules = Math.min(callsOfTheseRules + 1, UNHURRIED_CALLS);
    latest = cutoff;
    if (staleFrom != null) {
      staleFrom = visitSome(staleFrom, LogSlot.NEVER, slot -> slot.isCountedAndDueBy(latest));
    }
    Predicate<LogSlot> expire =
        slot -> {
          entries.blocks().expire(slot, cutoff);
          return slot.isCountedAndIndexedBy(latest);
        };
    return visitSome(FIRST, Math.max(1, cutoff.millis()), expire) != null
        || (staleFrom != null && callsOfTheseRules == UNHURRIED_CALLS);
  }

  /** Whether some logs may expire sooner than it says. */
  public boolean isStale() {
    return staleFrom != null;
  }

  /** Writes the row of each log that the visitor finds out of date. Returns where to go on. */
  private byte @Nullable [] visitSome(
      byte[] from, long belowMillis, Predicate<LogSlot> isUpToDate) {
    List<byte[]> keys = new ArrayList<>();
    var own = new int[1];
    draft.scan(
        from,
        LogLayout.expiryKey(belowMillis, 0, Bytes.EMPTY),
        (key, _) -> {
          own[0] += entries.has(shardIn(key)) ? 1 : 0;
          return keys.add(key) && keys.size() < KEYS_AT_ONCE && own[0] < AT_ONCE;
        });
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    int visited = 0;
    for (byte[] key : keys) {
      if (!entries.has(shardIn(key))) {
        continue;
      }
      ByteBuffer in = ByteBuffer.wrap(key).position(LogLayout.EXPIRY_PREFIX_BYTES);
      LogSlot slot = entries.slot(in.getShort(), LogLayout.bytes(in));
      if (!isUpToDate.test(slot)) {
        entries.write(slot);
      }
      if (++visited == AT_ONCE || draft.bytesTouched() >= enough) {
        return above(key);
      }
    }
    return keys.size() == KEYS_AT_ONCE ? above(keys.getLast()) : null;
  }

  private static byte[] above(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  private static int shardIn(byte[] key) {
    return ByteBuffer.wrap(key).getShort(LogLayout.EXPIRY_PREFIX_BYTES);
  }
}
