package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.store.Amender.Amended;
import dev.troupe.log.store.Blocks.Gapped;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.Cutoff;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Once a second it deletes what has expired on this disk, and sees whether that has room. Each seat
 * does so on terms that the cluster confirms, so a log that lies still needs no holder. It also
 * empties the journal of what is a minute old, or a quiet node would keep expired records there.
 */
public final class RetentionSweeper {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private static final int LOOKS_IN_THE_JOURNAL = 60;

  private record Result(
      boolean hasMore,
      long usedBytes,
      long freeBytes,
      List<Amended> amended,
      List<Gapped> gapped) {}

  private final Host<?> host;
  private final StorePipeline store;
  private final Supplier<Cutoff> cutoff;
  private final LongUnaryOperator freeBeside;
  private final FullDisks disks;
  private final Consumer<List<Amended>> onAmended;
  private final Repairs repairs;

  /** How far the journal had come at each of the last looks. */
  private final Deque<Long> changes = new ArrayDeque<>();

  private boolean isStarted;
  private long lookedAt;

  /**
   * {@code freeBeside} takes the bytes of the blocks and gives those that are left. It may block.
   */
  public RetentionSweeper(
      Host<?> host,
      StorePipeline store,
      Supplier<Cutoff> cutoff,
      LongUnaryOperator freeBeside,
      FullDisks disks,
      Consumer<List<Amended>> onAmended,
      Repairs repairs) {
    this.repairs = repairs;
    this.host = host;
    this.store = store;
    this.cutoff = cutoff;
    this.freeBeside = freeBeside;
    this.disks = disks;
    this.onAmended = onAmended;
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
    lookedAt = host.nanoTime();
    long old = changes.size() < LOOKS_IN_THE_JOURNAL ? 0 : changes.element();
    store.submit(JobPriority.REPAIR, heads -> heads.tidy(old), this::onTidied, this::lookLater);
  }

  private void onTidied(long nextChange) {
    changes.add(nextChange);
    if (changes.size() > LOOKS_IN_THE_JOURNAL) {
      changes.remove();
    }
    expire();
  }

  private void expire() {
    Cutoff now = cutoff.get();
    store
        .rows()
        .submitToAll(
            JobPriority.REPAIR, entries -> sweep(entries, now), this::onExpired, this::lookLater);
  }

  private Result sweep(Entries entries, Cutoff now) {
    boolean mayExpireMore = entries.expiries().expireSome(now);
    long used = entries.usedBytes();
    long free = freeBeside.applyAsLong(used);
    boolean hasMore =
        entries.tidySome(now.millis(), free <= 0)
            || mayExpireMore
            || (free <= 0 && entries.expiries().isStale());
    return new Result(
        hasMore,
        used,
        free,
        entries.blocks().amender().takeAmended(),
        entries.blocks().takeGapped());
  }

  private void onExpired(List<Result> results) {
    for (Result result : results) {
      onAmended.accept(result.amended());
      result.gapped().forEach(it -> repairs.lookAt(it.shard(), it.name()));
    }
    disks.onOwnSpace(results.getLast().usedBytes(), results.getLast().freeBytes());
    if (results.stream().noneMatch(Result::hasMore)) {
      lookLater();
    } else if (host.nanoTime() - lookedAt < BETWEEN_LOOKS.toNanos()) {
      expire();
    } else {
      look(); // The journal must not wait for a long clean-up.
    }
  }
}
