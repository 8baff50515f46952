package dev.troupe.node.inspect;

import java.util.Collection;

/**
 * The views in which a node was a member, but lacked writes that it had acknowledged, because it
 * had started on an old or empty data folder, or had set a damaged store aside, and had yet to
 * catch up.
 */
public record Rollback(long firstView, long lastView) {
  /** Whether there is a view in which none of them had caught up. */
  static boolean overlap(Collection<Rollback> all) {
    return all.stream()
        .allMatch(one -> all.stream().allMatch(other -> one.firstView <= other.lastView));
  }
}
