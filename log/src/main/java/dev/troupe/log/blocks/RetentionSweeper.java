package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.log.retention.RetentionTerms;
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
import java.util.function.LongUnaryOperator;

/**
 * Once a second it applies amendments, starts the {@link ExpiryPasses}, and sees whether this disk
 * has room. None of that waits for another node. It also empties the journal of what is a minute
 * old, or a quiet node would keep expired records there.
 */
public final class RetentionSweeper {
  private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

  private static final int LOOKS_IN_THE_JOURNAL = 60;

  private record Result(
      boolean hasMore,
      boolean mayHaveDue,
      long usedBytes,
      long freeBytes,
      List<Amended> amended,
      List<Gapped> gapped) {}

  private final Host<?> host;
  private final StorePipeline store;
  private final RetentionTerms terms;
  private final ExpiryPasses passes;
  private final LongUnaryOperator freeBeside;
  private final FullDisks disks;
  private final SpareUpdates spares;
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
      RetentionTerms terms,
      ExpiryPasses passes,
      LongUnaryOperator freeBeside,
      FullDisks disks,
      SpareUpdates spares,
      Repairs repairs) {
    this.repairs = repairs;
    this.host = host;
    this.store = store;
    this.terms = terms;
    this.passes = passes;
    this.freeBeside = freeBeside;
    this.disks = disks;
    this.spares = spares;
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
    sweepAll();
  }

  private void sweepAll() {
    Cutoff now = terms.cutoff();
    Cutoff confirmed = terms.confirmed();
    List<Amended> told = spares.takeTold();
    store
        .rows()
        .submitToAll(
            JobPriority.REPAIR,
            entries -> sweep(entries, now, confirmed, told),
            this::onSwept,
            this::lookLater);
  }

  private Result sweep(Entries entries, Cutoff now, Cutoff confirmed, List<Amended> told) {
    boolean mayIndexMore = entries.expiries().tidySome(now, confirmed);
    long used = entries.usedBytes();
    long free = freeBeside.applyAsLong(used);
    boolean hasMore =
        entries.tidySome(now.millis(), free <= 0)
            || mayIndexMore
            || (free <= 0 && entries.expiries().isStale());
    return new Result(
        hasMore,
        entries.expiries().mayHaveDue(),
        used,
        free,
        entries.blocks().amender().untold().takeAfter(told),
        entries.blocks().takeGapped());
  }

  private void onSwept(List<Result> results) {
    for (Result result : results) {
      spares.onAmended(result.amended());
      result.gapped().forEach(it -> repairs.lookAt(it.shard(), it.name()));
    }
    if (results.stream().anyMatch(Result::mayHaveDue)) {
      passes.ensureRunning();
    }
    disks.onOwnSpace(results.getLast().usedBytes(), results.getLast().freeBytes());
    if (results.stream().noneMatch(Result::hasMore)) {
      lookLater();
    } else if (host.nanoTime() - lookedAt < BETWEEN_LOOKS.toNanos()) {
      sweepAll();
    } else {
      look(); // The journal must not wait for a long clean-up.
    }
  }
}
