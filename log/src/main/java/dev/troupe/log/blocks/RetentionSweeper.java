package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.Cutoff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Once a second it deletes what has expired on this disk, and sees whether that has room. Each seat
 * does so on terms that the cluster confirms, so a log that lies still needs no holder. It also
 * empties the journal of what is a minute old, or a quiet node would keep expired records there.
 */
public final class RetentionSweeper {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private static final int LOOKS_IN_THE_JOURNAL = 60;

  private record Result(boolean hasMore, boolean isFull, long nextChange) {}

  private final Host<?> host;
  private final StorePipeline store;
  private final Supplier<Cutoff> cutoff;
  private final LongPredicate isFullAt;
  private final Consumer<Boolean> onSpace;

  /** How far the journal had come at each of the last looks. */
  private final Deque<Long> changes = new ArrayDeque<>();

  private boolean isStarted;

  /** {@code isFullAt} takes the bytes of the blocks, and may block. */
  public RetentionSweeper(
      Host<?> host,
      StorePipeline store,
      Supplier<Cutoff> cutoff,
      LongPredicate isFullAt,
      Consumer<Boolean> onSpace) {
    this.host = host;
    this.store = store;
    this.cutoff = cutoff;
    this.isFullAt = isFullAt;
    this.onSpace = onSpace;
  }

  /** The cluster uses logs. */
  public void ensureStarted() {
    if (!isStarted) {
      isStarted = true;
      lookLater();
    }
  }

  private void lookLater() {
    host.schedule(BETWEEN_LOOKS, this::look);
  }

  private void look() {
    Cutoff now = cutoff.get();
    long old = changes.size() < LOOKS_IN_THE_JOURNAL ? 0 : changes.element();
    store.submit(
        JobPriority.REPAIR, entries -> tidy(entries, now, old), this::onTidied, this::lookLater);
  }

  private Result tidy(Entries entries, Cutoff now, long oldChanges) {
    boolean hasMore = entries.expiries().expireSome(now) | entries.writeSomeBelow(oldChanges);
    return new Result(hasMore, isFullAt.test(entries.usedBytes()), entries.nextChange());
  }

  private void onTidied(Result result) {
    onSpace.accept(result.isFull());
    if (result.hasMore()) {
      look();
    } else {
      changes.add(result.nextChange());
      if (changes.size() > LOOKS_IN_THE_JOURNAL) {
        changes.remove();
      }
      lookLater();
    }
  }
}
