package dev.troupe.log.blocks;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.cluster.view.Roster;
import dev.troupe.log.retention.RetentionTerms;
import dev.troupe.log.seat.LogSeats;
import dev.troupe.log.store.Entries;
import dev.troupe.log.store.ExpiryIndex.Due;
import dev.troupe.log.store.ExpiryIndex.DuePage;
import dev.troupe.log.store.JobPriority;
import dev.troupe.log.store.StorePipeline;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Deletes what has expired on this disk, in one pass at a time. A pass commits nothing, so it needs
 * no holder, and works on full disks and beside two dead seats.
 *
 * <p><b>Invariant:</b> a seat deletes only what a majority has just confirmed. A pass first notes
 * the time and the kinds' rules, then gets each log's head from a majority of its seats, and then
 * has most members confirm those rules. So no limit was higher at the time by which it deletes,
 * however long this node was away before, and however long it pauses between two steps.
 */
public final class ExpiryPasses {
  /** It takes no further page of the index once it has so many names. */
  private static final int ENOUGH_NAMES = 1024;

  private final Host<?> host;
  private final LogSeats seats;
  private final StorePipeline store;
  private final Questions questions;
  private final Reads reads;
  private final RetentionTerms terms;
  private boolean isRunning;

  public ExpiryPasses(
      Host<?> host,
      LogSeats seats,
      StorePipeline store,
      Questions questions,
      Reads reads,
      RetentionTerms terms) {
    this.host = host;
    this.seats = seats;
    this.store = store;
    this.questions = questions;
    this.reads = reads;
    this.terms = terms;
  }

  /** Passes follow each other until they have been through all that is due. */
  void ensureRunning() {
    Cutoff noted = terms.cutoff();
    if (!isRunning && noted.millis() != Cutoff.NO_TIME) {
      isRunning = true;
      new Pass(noted).list();
    }
  }

  private boolean isMajorityInReach(int shard) {
    Roster roster = seats.roster(shard);
    return roster.seats().size() - questions.absentFrom(roster.seats()).size() >= roster.majority();
  }

  private final class Pass {
    private final Cutoff noted;
    private final List<Due> listed = new ArrayList<>();
    private final List<Due> found = new ArrayList<>();
    private boolean hasMore;
    private int awaited;

    Pass(Cutoff noted) {
      this.noted = noted;
    }

    void list() {
      onDisk(entries -> entries.expiries().dueSome(noted.millis()), this::onListed);
    }

    private void onListed(List<DuePage> pages) {
      pages.forEach(page -> listed.addAll(page.logs()));
      hasMore = pages.stream().anyMatch(DuePage::hasMore);
      if (hasMore && listed.size() < ENOUGH_NAMES) {
        list();
      } else {
        findHeads();
      }
    }

    private void findHeads() {
      Map<Integer, Map<Bytes, Due>> byShard = new TreeMap<>();
      for (Due due : listed) {
        byShard.computeIfAbsent(due.shard(), _ -> new TreeMap<>()).put(due.name(), due);
      }
      byShard.keySet().removeIf(shard -> !isMajorityInReach(shard));
      awaited = 1;
      byShard.forEach(
          (shard, logs) -> {
            List<Bytes> names = List.copyOf(logs.keySet());
            for (int from = 0; from < names.size(); from += Reads.NAMES_A_QUESTION) {
              int to = Math.min(names.size(), from + Reads.NAMES_A_QUESTION);
              findHeads(shard, List.copyOf(names.subList(from, to)), logs);
            }
          });
      onAnswered();
    }

    private void findHeads(int shard, List<Bytes> names, Map<Bytes, Due> logs) {
      awaited++;
      var heads = new CompletableFuture<List<Reads.Listed>>();
      var _ =
          heads
              .exceptionally(_ -> List.of())
              .thenAccept(all -> host.execute(() -> onHeads(all, logs)));
      reads.findForExpiry(shard, names, heads);
    }

    private void onHeads(List<Reads.Listed> heads, Map<Bytes, Due> logs) {
      for (Reads.Listed highest : heads) {
        if (logs.get(highest.entry().name()) instanceof Due due) {
          found.add(due.by(highest.entry().head()));
        }
      }
      onAnswered();
    }

    private void onAnswered() {
      if (--awaited > 0) {
        return;
      }
      if (found.isEmpty()) {
        delete(found);
      } else {
        terms.confirm(
            noted, isConfirmed -> host.execute(isConfirmed ? () -> delete(found) : this::giveUp));
      }
    }

    private void delete(List<Due> logs) {
      if (!logs.isEmpty()) {
        boolean dropsCopies = seats.areAllUpgraded();
        onDisk(
            entries -> entries.expiries().expireSome(logs, noted, dropsCopies),
            left -> delete(left.stream().flatMap(List::stream).toList()));
        return;
      }
      isRunning = false;
      if (hasMore && !found.isEmpty()) {
        ensureRunning();
      }
    }

    private <T> void onDisk(Function<Entries, T> job, Consumer<List<T>> then) {
      store.rows().submitToAll(JobPriority.REPAIR, job, then, this::giveUp);
    }

    private void giveUp() {
      isRunning = false;
    }
  }
}
