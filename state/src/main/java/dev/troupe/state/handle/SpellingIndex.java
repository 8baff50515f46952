package dev.troupe.state.handle;

import dev.troupe.process.Bytes;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.gateway.Gateway;
import dev.troupe.state.handle.Spellings.Level;
import dev.troupe.state.handle.Spellings.Spelling;
import dev.troupe.state.message.QueryAnswer;
import dev.troupe.state.read.MirrorSubject;
import dev.troupe.state.read.Scan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;

/**
 * The other {@linkplain Spellings spellings} within one collection. It is read through once, and
 * from then on the homes are asked only for the rows whose dots are new. With one version of the
 * application it holds nothing but those dots. It is updated by one caller at a time, and may be
 * read by any.
 *
 * <p>Invariant: between updates, each row whose dot is covered is outside the collection, spelt as
 * this version spells it, listed here, or removed for good. A listed one may have been removed.
 */
final class SpellingIndex {
  /** A collection of up to so many rows is as quick to read again. */
  private static final int FEW_ROWS = 128;

  private static final int DOTS_PER_SLICE = 2048;
  private static final int ROWS_PER_READ = 8192;
  private static final int BYTES_PER_READ = 1 << 20;

  /** Room for what was written to the shard while the collection was read through. */
  private static final int SLICES_AFTER_A_PASS = 512;

  /** Spellings that were removed stay listed until the next pass. */
  private static final Duration WHILE_IT_LISTS_ANY = Duration.ofMinutes(10);

  private static final int BYTES_PER_ENTRY = 256;

  /**
   * What an update has found.
   *
   * @param ambiguous this version's place for the rows that their own place does not identify
   * @param homes those whose answers it was brought up to date with
   */
  record Found(
      Map<Bytes, Set<Bytes>> othersByOwn, Map<Spelling, Bytes> ambiguous, List<String> homes) {
    /** In the order of their places. */
    List<Bytes> othersOf(Bytes own) {
      return List.copyOf(othersByOwn.getOrDefault(own, Set.of()));
    }
  }

  private final Gateway gateway;
  private final Level level;
  private final MirrorSubject stem;
  private final Spellings spellings;

  private Map<Bytes, Set<Bytes>> othersByOwn = Map.of();
  private Map<Spelling, Bytes> ambiguous = Map.of();
  private Dots covered = new Dots();
  private Dots doubtful = new Dots();
  private long readAt;
  private long rows;
  private long listedBytes;
  private boolean asksAll;
  private CompletableFuture<Found> updated = new CompletableFuture<>();

  /** An update fails with whatever {@link Spellings#respell} throws. */
  SpellingIndex(Gateway gateway, Level level, Spellings spellings) {
    this.gateway = gateway;
    this.level = level;
    this.spellings = spellings;
    stem = level.stem();
  }

  /** Whether it will spare the next update any work. */
  boolean isWorthKeeping() {
    return !covered.isEmpty();
  }

  /** About how much memory it takes. */
  long bytes() {
    return listedBytes + BYTES_PER_ENTRY + stem.scope().length() + 16L * covered.encode().length();
  }

  /** Finds all that one home has now; or, with {@code asksAll}, all that a write would observe. */
  CompletableFuture<Found> update(boolean asksAll) {
    this.asksAll = asksAll;
    var result = new CompletableFuture<Found>();
    updated = result;
    boolean isOld = listedBytes > 0 && gateway.nanoTime() - readAt > WHILE_IT_LISTS_ANY.toNanos();
    if (isWorthKeeping() && !isOld) {
      // In a shard that has grown by more than the collection holds, a pass is less work.
      askForNews(FEW_ROWS, 2 + rows / DOTS_PER_SLICE, this::beginPass);
    } else {
      beginPass();
    }
    return result;
  }

  private void beginPass() {
    othersByOwn = new ConcurrentHashMap<>();
    ambiguous = new ConcurrentHashMap<>();
    covered = new Dots();
    doubtful = new Dots();
    readAt = gateway.nanoTime();
    rows = 0;
    listedBytes = 0;
    search(
        FEW_ROWS,
        first -> {
          if (first.slice().hasMore()) {
            readOn(first.slice().next(), Dots.decode(first.coverage().covered()));
          } else {
            end(first);
          }
        });
  }

  /** The pass covers the dots that were there when it began, and that each home it reads has. */
  private void readOn(Bytes from, Dots atStart) {
    var scan = new Scan(stem.key(), stem.scope(), from, ROWS_PER_READ, BYTES_PER_READ);
    whenAnswered(
        gateway.readExpecting(scan, stem.replica(), atStart.encode()),
        answer -> {
          atStart.removeAll(Dots.decode(answer.unseen()));
          if (answer.slice().hasMore()) {
            readOn(answer.slice().next(), atStart);
          } else if (atStart.isEmpty()) {
            giveUp();
          } else {
            covered = atStart;
            askForNews(DOTS_PER_SLICE, SLICES_AFTER_A_PASS, this::giveUp);
          }
        });
  }

  private void askForNews(int dots, long slices, Runnable ifTooMany) {
    search(
        dots,
        news -> {
          covered.addAll(Dots.decode(news.coverage().covered()));
          if (!news.slice().hasMore()) {
            end(news);
          } else if (slices > 1) {
            askForNews(DOTS_PER_SLICE, slices - 1, ifTooMany);
          } else {
            ifTooMany.run();
          }
        });
  }

  private void search(int limit, Consumer<QueryAnswer> then) {
    var scan = new Scan(stem.key(), stem.scope(), Bytes.EMPTY, limit);
    whenAnswered(gateway.search(scan, stem.replica(), asksAll, covered.encode()), then);
  }

  private void whenAnswered(CompletableFuture<QueryAnswer> asked, Consumer<QueryAnswer> then) {
    var _ =
        asked
            .thenAccept(
                answer -> {
                  doubtful.addAll(Dots.decode(answer.coverage().doubtful()));
                  answer.slice().rows().stream().distinct().forEach(this::take);
                  then.accept(answer);
                })
            .exceptionally(
                failure -> {
                  fail(failure);
                  return null;
                });
  }

  private void take(Row row) {
    rows += covered.isEmpty() ? 1 : 0;
    Bytes stored = level.above(row.place());
    Bytes meant = spellings.meant(row, level);
    Bytes own = spellings.respell(meant, stem);
    if (!meant.equals(stored) && ambiguous.put(level.spellingOf(row), own) == null) {
      listedBytes += BYTES_PER_ENTRY + row.place().length();
    }
    if (!own.equals(stored)
        && othersByOwn.computeIfAbsent(own, _ -> new ConcurrentSkipListSet<>()).add(stored)) {
      listedBytes += BYTES_PER_ENTRY + own.length() + stored.length();
    }
  }

  private void end(QueryAnswer last) {
    uncoverDoubtful();
    updated.complete(new Found(othersByOwn, ambiguous, last.coverage().homes()));
  }

  private void giveUp() {
    fail(
        new StateUnavailableException(
            "The shard of '%s' changes faster than it can be read. Try again"
                .formatted(stem.key())));
  }

  private void fail(Throwable failure) {
    uncoverDoubtful();
    updated.completeExceptionally(failure);
  }

  /** If such a removal is lost with its disk, another home still has the row. */
  private void uncoverDoubtful() {
    covered.removeAll(doubtful);
    doubtful = new Dots();
  }
}
