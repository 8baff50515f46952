package dev.troupe.tidewire.membership;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Intent;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What a clerk has lately done to each membership, and which removals it expects again. */
final class RecentChanges {
  /** Longer than the server API tries. */
  private static final long REMEMBERED = Duration.ofSeconds(15).toNanos();

  /** The time that a removal has for its next try. */
  private static final long RESERVED = Duration.ofSeconds(2).toNanos();

  private record Kind(String user, String room, boolean isJoin) {}

  /** When the last change of each kind was decided, oldest first. */
  private final SequencedMap<Kind, Long> times = new LinkedHashMap<>();

  /** When the joins were barred, oldest first. */
  private final SequencedMap<Kind, Long> barred = new LinkedHashMap<>();

  /** Any change may have been made until then. */
  private long horizon;

  RecentChanges(long horizon) {
    this.horizon = horizon;
  }

  void onChanged(String user, Effect effect, long now) {
    times.putLast(kindOf(user, effect), now);
    while (now - times.firstEntry().getValue() > REMEMBERED) {
      horizon = times.pollFirstEntry().getValue();
    }
    if (isRemoval(effect)) {
      barred.remove(oppositeOf(user, effect));
    }
  }

  /** Keeps the user from fending off a stale removal for ever, by joining again and again. */
  void onStale(String user, Effect effect, long now) {
    if (isRemoval(effect)) {
      barred.putLast(oppositeOf(user, effect), now);
      while (now - barred.firstEntry().getValue() > RESERVED) {
        barred.pollFirstEntry();
      }
    }
  }

  boolean isBarred(String user, Intent intent, long now) {
    return intent.isOwn()
        && barred.get(kindOf(user, intent.effect())) instanceof Long since
        && now - since <= RESERVED;
  }

  /** For how many nanoseconds there has surely been no change that this one would undo. */
  long unopposedFor(String user, Effect effect, long now) {
    return now - times.getOrDefault(oppositeOf(user, effect), horizon);
  }

  private static boolean isRemoval(Effect effect) {
    return effect instanceof Effect.Out out && out.isRemoval();
  }

  private static Kind kindOf(String user, Effect effect) {
    return new Kind(user, effect.room(), effect instanceof Effect.In);
  }

  private static Kind oppositeOf(String user, Effect effect) {
    return new Kind(user, effect.room(), effect instanceof Effect.Out);
  }
}
