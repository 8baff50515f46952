package dev.troupe.log.runtime;

import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Upkeep;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * The amendments and limits of a held log that are on their way. Its {@link HeldLog} guards it.
 *
 * <p>Invariant: a block with an amendment counts as acknowledged only after one more commit, whose
 * {@link Upkeep} tells of it. So the seats apply it even if the log is never opened again.
 */
final class Amending {
  private final Queue<Long> uncommitted = new ArrayDeque<>(1);
  private boolean isUntold;

  private long keptMillis;
  private long keptBytes;
  private List<CompletableFuture<Boolean>> waiting = new ArrayList<>(0);
  private List<CompletableFuture<Boolean>> committing = List.of();

  void onAppended(long offset) {
    uncommitted.add(offset);
  }

  CompletableFuture<Boolean> keep(long millis, long bytes) {
    keptMillis = millis;
    keptBytes = bytes;
    waiting.add(new CompletableFuture<>());
    return waiting.getLast();
  }

  boolean isUntold() {
    return isUntold;
  }

  boolean hasLimitsWaiting() {
    return !waiting.isEmpty();
  }

  /** For the commit that begins now. */
  Upkeep upkeepOf(Chain next) {
    Upkeep upkeep = next.upkeep();
    if (uncommitted.removeIf(offset -> offset <= next.newest().last())) {
      upkeep = upkeep.pending(true);
    }
    if (hasLimitsWaiting()) {
      upkeep = upkeep.keeping(keptMillis, keptBytes);
      committing = waiting;
      waiting = new ArrayList<>(0);
    }
    onProposed(upkeep);
    return upkeep;
  }

  void onProposed(Upkeep upkeep) {
    isUntold = upkeep.isPending();
  }

  List<CompletableFuture<Boolean>> takeLimited() {
    List<CompletableFuture<Boolean>> taken = committing;
    committing = List.of();
    return taken;
  }
}
