package dev.troupe.tidewire.chat.forwarder;

import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The revisions of one user's record that this node has lately heard of. A copy counts for a room
 * only if these show that no later version has ended that stay.
 *
 * @param since nobody listened before, so a copy must have been read after it
 * @param lastAt a read that began after this has them all
 * @param revisions all of one era, lowest first
 */
public record Heard(long since, long lastAt, List<Revision> revisions) {
  /** A copy that is further behind lacks a version, and so counts for no room. */
  private static final int MOST_KEPT = 128;

  Heard(long since) {
    this(since, since, List.of());
  }

  Heard with(Revision revision, long now) {
    if (!revisions.isEmpty() && revisions.getFirst().era() != revision.era()) {
      return new Heard(now, now, List.of(revision));
    }
    if (revisions.stream().anyMatch(it -> it.version() == revision.version())) {
      return this;
    }
    var kept = new ArrayList<>(revisions);
    kept.add(revision);
    kept.sort(Comparator.comparingLong(Revision::version));
    if (kept.size() > MOST_KEPT) {
      kept.removeFirst();
    }
    return new Heard(since, now, List.copyOf(kept));
  }

  /** The copy with all the revisions that follow from it without a hole. */
  Stays applyTo(Stays copy) {
    var effects = new ArrayList<Effect>(0);
    for (Revision next : revisions) {
      if (next.era() == copy.era()
          && next.version() == copy.version() + effects.size() + 1
          && next.effect() instanceof Effect effect) {
        effects.add(effect);
      }
    }
    return effects.isEmpty() ? copy : copy.after(effects).lean();
  }

  /** Whether a copy whose read began then lacks none of them. */
  public boolean isAllIn(Stays copy, long readAt) {
    return lacksOnly(copy, readAt, _ -> false);
  }

  /** Whether such a copy lacks no end of a stay in that room. */
  public boolean endsNoStay(Stays copy, long readAt, String room) {
    return lacksOnly(copy, readAt, it -> it instanceof Effect.In || !it.room().equals(room));
  }

  /** Whether all versions after one and through another are here, and none touches that room. */
  public boolean leavesAlone(String room, long after, long through) {
    return revisions.stream()
            .filter(it -> it.version() > after && it.version() <= through)
            .filter(it -> it.effect() instanceof Effect effect && !effect.room().equals(room))
            .count()
        == through - after;
  }

  private boolean lacksOnly(Stays copy, long readAt, Predicate<Effect> isHarmless) {
    if (readAt - since < 0) {
      return false;
    }
    long version = copy.version();
    for (Revision next : readAt - lastAt > 0 ? List.<Revision>of() : revisions) {
      if (next.era() != copy.era()) {
        return false;
      }
      if (next.version() > copy.version()
          && !(next.version() == ++version
              && next.effect() instanceof Effect effect
              && isHarmless.test(effect))) {
        return false;
      }
    }
    return true;
  }
}
