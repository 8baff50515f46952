package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.log.blocks.Reads;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.LogQuestion.Fetch;
import dev.troupe.process.Bytes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * What readers pass over for being beyond a log's size. They can tell that only until its first
 * amendment, and would then see it again. So the commit that tells of that one cuts the log there.
 *
 * <p><b>Invariant:</b> a cut deletes, so it takes the steps of an expiry: the rules are noted, the
 * head is an acknowledged one, and most members then confirm the rules.
 */
final class HiddenBySize {
  private HiddenBySize() {}

  /**
   * Gives {@code then} the offset to cut at, on the holder's thread. That is 0 if nothing is beyond
   * the size, or if that is held for an export or cannot be confirmed now: a later sweep then
   * deletes it.
   *
   * @param chain is acknowledged, and no seat has heard of an amendment before its newest block
   */
  static void find(LogContext logContext, String name, Chain chain, LongConsumer then) {
    Cutoff noted = logContext.retention.forReaders();
    Bytes key = Bytes.copyOf(name.getBytes(UTF_8));
    if (!noted.isBeyondTheSize(key, chain, 1) || noted.keptOf(key, chain).keepsMarked()) {
      then.accept(0);
      return;
    }
    List<Long> hiding = noted.hiding(key, chain).packed();
    long through = chain.newest().after();
    var fetch =
        new Fetch(
            key,
            chain.epoch(),
            chain.newest().start(),
            0,
            through,
            1,
            Detail.OUTLINES,
            0,
            hiding,
            false);
    var firstShown = new CompletableFuture<Reads.Found>();
    var _ =
        firstShown.whenComplete(
            (found, failure) ->
                logContext.retention.confirm(
                    noted, is -> then.accept(is && failure == null ? endOfHidden(found) : 0)));
    logContext.postRead(() -> logContext.protocol.reads.fetch(name, fetch, firstShown));
  }

  /** A loss just below the first block that is shown may be within the size, so it stays one. */
  private static long endOfHidden(Reads.Found found) {
    boolean followsALoss = found.lostThrough() >= found.after() && found.after() > found.floor();
    return followsALoss ? found.after() - 1 : found.after();
  }
}
