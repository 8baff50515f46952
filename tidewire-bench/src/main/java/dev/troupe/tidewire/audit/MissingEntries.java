package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.audit.Traces.Kind;
import dev.troupe.tidewire.ledger.Entry.StoredPost;
import dev.troupe.tidewire.witness.Witness;
import dev.troupe.tidewire.workload.Event;
import dev.troupe.tidewire.workload.Hosting;
import java.util.Optional;
import java.util.Set;

/**
 * Decides why a stored post may be in no ledger. Only the nodes that its own author was on count.
 *
 * @param survivors the nodes that should have run to the end
 */
record MissingEntries(Hosting hosting, Circumstances circumstances, Set<Integer> survivors) {
  /** A post is tried for 10 s, and its node may stall before it is killed. */
  private static final long ENTERED_WITHIN_MICROS = 30_000_000;

  /** Empty if there is no reason, and so the post was never made. */
  Optional<Kind> reasonFor(StoredPost post) {
    long skew = circumstances.skewMicros();
    int moves = hosting.moves().size();
    boolean isUnchecked = isIncomplete(hosting.host(post.user(), moves));
    for (int move = 0; move < moves; move++) {
      if (!hosting.displaces(post.user(), move)
          && !hosting.moves().get(move).fault().nodes().contains(Witness.nodeOf(post.tag()))) {
        continue;
      }
      if (hosting.moves().get(move).fault() instanceof Event.Kill kill) {
        if (post.due() >= kill.at() * 1e6 + History.KILLED_WITHIN + skew) {
          continue;
        }
        if (post.due() > kill.at() * 1e6 - ENTERED_WITHIN_MICROS - skew) {
          return Optional.of(Kind.POSTS_UNENTERED);
        }
      }
      isUnchecked |= isIncomplete(hosting.host(post.user(), move));
    }
    return isUnchecked ? Optional.of(Kind.POSTS_UNCHECKED) : Optional.empty();
  }

  private boolean isIncomplete(int node) {
    return !circumstances.recorded().contains(node)
        || (survivors.contains(node) && !circumstances.finished().contains(node));
  }
}
