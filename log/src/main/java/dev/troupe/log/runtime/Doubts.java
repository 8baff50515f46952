package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Tells whether records that a read has passed over could come back. A seat that is away may still
 * have them, and a higher limit would show them again.
 *
 * <p><b>Invariant:</b> an expired record is gone for good only if it is below an acknowledged cut,
 * or if every home's floor is above it and no spare has it.
 */
final class Doubts {
  private Doubts() {}

  /** See {@link DurableKind#doubtIn}. */
  static CompletableFuture<OptionalLong> in(
      LogContext logContext, String name, Tip tip, long after, Records page) {
    long cut = tip.upkeep.cut();
    long through = Math.min(tip.stored(page.after()), Math.max(page.floor(), cut));
    if (through <= tip.stored(after) || (through <= cut && tip.isDecided)) {
      return completedFuture(OptionalLong.empty());
    }
    // One cut for all that has expired saves the reads that follow theirs.
    long floor = Math.max(through, Math.min(page.floor(), tip.end.offset()));
    var all =
        new Fetch(Bytes.copyOf(name.getBytes(UTF_8)), tip.epoch, tip.end, 0, through, 1, false);
    var isGone = new CompletableFuture<Boolean>();
    logContext.postRead(() -> logContext.protocol.reads.isGoneEverywhere(name, all, isGone));
    return isGone.thenApply(is -> is ? OptionalLong.empty() : OptionalLong.of(tip.shown(floor)));
  }
}
