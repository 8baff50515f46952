package dev.troupe.tidewire.membership;

import dev.troupe.process.Pid;
import dev.troupe.tidewire.stays.Effect;
import dev.troupe.tidewire.stays.Revision;
import dev.troupe.tidewire.stays.Stays;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one pass has decided for one user, and how much of that is still to do. */
final class Round {
  final List<Revision> revisions = new ArrayList<>();

  /** Those whose lists it writes. */
  final Set<String> rooms = new LinkedHashSet<>();

  /** They tell only what is committed, and wait for nothing else. */
  final List<Runnable> earlyAnswers = new ArrayList<>();

  final List<Runnable> answers = new ArrayList<>();

  /** The record to commit. */
  Stays stays;

  /** They wait for the user's {@link Spares} to go, if the commit makes those needless. */
  final List<Pid<Boolean>> sweeps = new ArrayList<>(0);

  /** Whether it turns a request back, whose sender will probably try again at once. */
  boolean invitesARetry;

  long committedAt;
  boolean isSpread;

  /** The writes of shared state that have yet to be acknowledged. */
  int unwritten;

  Round(Stays stays) {
    this.stays = stays;
  }

  /** A join need not wait for its own spread: no node that lacks it goes by a stay that is over. */
  boolean allowsAnswers() {
    return unwritten == 0
        && (isSpread || revisions.stream().allMatch(it -> it.effect() instanceof Effect.In));
  }

  boolean isFinished() {
    return unwritten == 0 && isSpread;
  }
}
