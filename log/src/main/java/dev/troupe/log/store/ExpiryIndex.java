package dev.troupe.log.store;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Head;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.log.wire.Version;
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
  private static final byte[] FIRST_DUE = LogLayout.expiryKey(LogSlot.TO_AMEND + 1, 0, Bytes.EMPTY);

  /** A log that seems to have expired blocks, and the highest head of it that is known. */
  public record Due(int shard, Bytes name, Version version, Chain chain) {
    /** A higher head than the majority's descends from all that was acknowledged too. */
    public Due by(Head highest) {
      return highest.version().isAbove(version) && highest.chain() instanceof Chain later
          ? new Due(shard, name, highest.version(), later)
          : this;
    }
  }

  public record DuePage(List<Due> logs, boolean hasMore) {}

  private final Entries entries;
  private final Draft draft;
  private Cutoff latest = Cutoff.NOTHING;
  private Cutoff confirmed = Cutoff.NOTHING;
  private byte[] dueFrom = FIRST_DUE;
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
    KeptLimits kept = confirmed.keptOf(entry.name(), chain);
    return !kept.keepsUnmarked(chain, chain.newest().last())
        && entry.head().isSpentAt(Math.min(millis, confirmed.millis()), kept.millis());
  }

  /**
   * Brings some rows up to date, and applies some amendments. Returns whether there is more to do.
   */
  public boolean tidySome(Cutoff hint, Cutoff lastConfirmed) {
    if (!hint.rules().equals(latest.rules())) {
      staleFrom = FIRST;
      callsOfTheseRules = 0;
    }
    callsOfTheseRules = Math.min(callsOfTheseRules + 1, UNHURRIED_CALLS);
    latest = hint;
    confirmed = lastConfirmed;
    if (staleFrom != null) {
      staleFrom = visitSome(staleFrom, LogSlot.NEVER, slot -> slot.isCountedAndDueBy(latest));
    }
    Predicate<LogSlot> amend =
        slot -> {
          if (slot.entry.head().chain() instanceof Chain chain) {
            var _ = entries.blocks().amender().catchUp(slot, chain.upkeep());
          }
          return slot.isCountedAndIndexedBy(latest);
        };
    return visitSome(FIRST, LogSlot.TO_AMEND + 1, amend) != null
        || (staleFrom != null && callsOfTheseRules == UNHURRIED_CALLS);
  }

  /** Whether some log, of any stripe, is due by the last hint. */
  public boolean mayHaveDue() {
    List<byte[]> first = new ArrayList<>();
    if (latest.millis() > LogSlot.TO_AMEND + 1) {
      draft.scan(
          FIRST_DUE,
          LogLayout.expiryKey(latest.millis(), 0, Bytes.EMPTY),
          (key, _) -> !first.add(key));
    }
    return !first.isEmpty();
  }

  /**
   * The next of its stripe's logs that seem to have expired blocks. It goes on where the last call
   * has ended, so that those which cannot be confirmed hold up no others.
   */
  public DuePage dueSome(long millis) {
    List<Due> due = new ArrayList<>();
    Predicate<LogSlot> take =
        slot -> {
          Head head = slot.entry.head();
          if (head.chain() instanceof Chain chain && slot.isDueBefore(millis, latest)) {
            return due.add(new Due(slot.shard, slot.name, head.version(), chain.withoutRecords()));
          }
          return slot.isCountedAndIndexedBy(latest);
        };
    byte[] next = millis > LogSlot.TO_AMEND + 1 ? visitSome(dueFrom, millis, take) : null;
    dueFrom = next == null ? FIRST_DUE : next;
    return new DuePage(due, next != null);
  }

  /**
   * Deletes some of what has expired, of those logs that are of its stripe. Returns those of them
   * that it has yet to finish.
   *
   * @param logs each with the head that a majority has given
   * @param cutoff was noted before those heads were asked for, and confirmed afterwards
   * @param dropsCopies whether {@link CarriedRecords} go too. A seat of release 0.1.0 would take
   *     such an amendment for applied, and keep the earlier form
   */
  public List<Due> expireSome(List<Due> logs, Cutoff cutoff, boolean dropsCopies) {
    List<Due> left = new ArrayList<>();
    long enough = draft.bytesTouched() + Blocks.EFFORT_BYTES;
    int visited = 0;
    for (Due due : logs) {
      if (entries.has(due.shard())
          && (++visited > AT_ONCE
              || draft.bytesTouched() >= enough
              || !entries
                  .blocks()
                  .expire(
                      entries.slot(due.shard(), due.name()), due.chain(), cutoff, dropsCopies))) {
        left.add(due);
      }
    }
    return left;
  }

  /** The index learns of a log's changes only once they are sealed, which may take a minute. */
  void onRead(LogSlot slot) {
    if (!slot.isIndexedBefore(latest.millis()) && slot.isDueBefore(latest.millis(), latest)) {
      entries.seal(slot.shard, slot.name);
    }
  }

  /** Whether some logs may expire sooner than it says. */
  public boolean isStale() {
    return staleFrom != null;
  }

  /**
   * Writes the row of each log that the visitor finds out of date. That seals the log, so it does
   * no more at once than the {@link Sealer}. Returns where to go on.
   */
  private byte @Nullable [] visitSome(
      byte[] from, long belowMillis, Predicate<LogSlot> isUpToDate) {
    byte[] to = LogLayout.expiryKey(belowMillis, 0, Bytes.EMPTY);
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return null;
    }
    List<byte[]> keys = new ArrayList<>();
    var own = new int[1];
    draft.scan(
        from,
        to,
        (key, _) -> {
          own[0] += entries.has(shardIn(key)) ? 1 : 0;
          return keys.add(key) && keys.size() < KEYS_AT_ONCE && own[0] < AT_ONCE;
        });
    long enough = entries.bytesTouched() + Sealer.BYTES_AT_ONCE;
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
      if (++visited == AT_ONCE || entries.bytesTouched() >= enough) {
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
