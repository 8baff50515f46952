package dev.troupe.log.runtime;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.log.wire.Upkeep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The amendments, limits and cuts of a held log that are on their way. Its {@link HeldLog} guards
 * it.
 *
 * <p>Invariant: a block with an amendment counts as acknowledged only after one more commit, whose
 * {@link Upkeep} tells of it. So the seats apply it even if the log is never opened again.
 */
final class Amending {
  private final Queue<Long> uncommitted = new ArrayDeque<>(1);
  private boolean isUntold;

  /** Null unless the last commit has the log's first amendment. */
  private @Nullable Chain firstUntold;

  /** Null unless new limits wait. */
  private @Nullable KeptLimits limits;

  private long cut;
  private final List<CompletableFuture<Boolean>> cuts = new ArrayList<>(0);
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>(0);
  private List<CompletableFuture<Boolean>> committing = List.of();

  void onAppended(long offset) {
    uncommitted.add(offset);
  }

  CompletableFuture<Boolean> keep(long millis, long bytes) {
    limits = new KeptLimits(millis, bytes);
    return awaitCommit();
  }

  CompletableFuture<Boolean> cutThrough(long offset) {
    cut = Math.max(cut, offset);
    cuts.removeIf(CompletableFuture::isDone);
    cuts.add(awaitCommit());
    return cuts.getLast();
  }

  /** Unlike a change of limits, a cut may be asked for again, whatever has become of it. */
  List<CompletableFuture<Boolean>> openCuts() {
    return cuts;
  }

  private CompletableFuture<Boolean> awaitCommit() {
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  boolean isUntold() {
    return isUntold;
  }

  boolean hasChangesWaiting() {
    return !waiting.isEmpty();
  }

  /** For the commit that begins now. */
  Upkeep upkeepOf(Chain next) {
    Upkeep upkeep = next.upkeep();
    if (uncommitted.removeIf(offset -> offset <= next.newest().last())) {
      upkeep = upkeep.pending(true);
    }
    if (hasChangesWaiting()) {
      upkeep = limits == null ? upkeep : upkeep.keeping(limits.millis(), limits.bytes());
      upkeep = upkeep.cutThrough(cut);
      limits = null;
      committing = waiting;
      waiting = new ArrayList<>(0);
    }
    onProposed(next.with(upkeep));
    return upkeep;
  }

  void onProposed(Chain chain) {
    isUntold = chain.upkeep().isPending();
    firstUntold = isUntold && chain.upkeep().amended() == 0 ? chain : null;
  }

  @Nullable Chain takeFirstUntold() {
    Chain taken = firstUntold;
    firstUntold = null;
    return taken;
  }

  List<CompletableFuture<Boolean>> takeChanged() {
    List<CompletableFuture<Boolean>> taken = committing;
    committing = List.of();
    return taken;
  }
}
