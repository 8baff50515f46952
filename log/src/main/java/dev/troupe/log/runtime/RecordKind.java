package dev.troupe.log.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.view.Shards;
import dev.troupe.log.RecordCommit;
import dev.troupe.log.RecordFencedException;
import dev.troupe.log.RecordPromise;
import dev.troupe.log.RecordRead;
import dev.troupe.log.RecordStore;
import dev.troupe.log.blocks.Reads;
import dev.troupe.log.holder.LogHolder;
import dev.troupe.log.holder.RecordRound;
import dev.troupe.log.wire.Head;
import dev.troupe.names.resource.NameRules;
import dev.troupe.process.Bytes;
import dev.troupe.process.HeapShare;
import dev.troupe.process.WorkClass;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The records of one kind. Each is the state in the head of a log that nobody holds. */
final class RecordKind<S> implements RecordStore<S> {
  private static final long MOST_COMMITTED = HeapShare.RECORD_COMMITS.bytes();

  /** Such a commit costs no more than any open call, and their number bounds those. */
  private static final int SMALL_BYTES = 256;

  private final LogContext logContext;
  private final LogHolder holder;
  private final String prefix;
  private final SavedKind<S> values;
  private final RecordReads<S> reads;

  RecordKind(LogContext logContext, String kind, SavedKind<S> values) {
    this.logContext = logContext;
    this.values = values;
    holder = logContext.holder;
    reads = new RecordReads<>(logContext);
    prefix = HeldLog.nameOf(kind, "");
  }

  @Override
  public int shardOf(String id) {
    return Shards.of(nameOf(id), SHARDS);
  }

  @Override
  public CompletableFuture<RecordRead<S>> read(String id) {
    return reads.read(
        nameOf(id),
        (head, era, _) -> new RecordRead.Settled<>(values.decode(id, head.state()), era));
  }

  @Override
  public CompletableFuture<RecordPromise<S>> promise(String id) {
    String name = nameOf(id);
    return write(
        name,
        0,
        (head, era, _) -> new Promise(id, head, era),
        asker -> RecordRound.toPromise(holder, name, asker));
  }

  @Override
  public CompletableFuture<List<String>> ids(int shard) {
    Objects.checkIndex(shard, SHARDS);
    CompletableFuture<List<String>> ids = logContext.newFuture();
    var found = new CompletableFuture<List<Reads.Listed>>();
    WorkClass workClass = WorkClass.current();
    var _ =
        found.whenCompleteAsync(
            (names, failure) -> {
              if (failure == null) {
                ids.complete(
                    names.stream().map(this::idIn).filter(id -> shardOf(id) == shard).toList());
              } else {
                ids.completeExceptionally(failure);
              }
            },
            task -> logContext.engine.execute(workClass, task));
    var _ = ids.whenComplete((_, _) -> found.cancel(false));
    Bytes bytes = Bytes.copyOf(prefix.getBytes(UTF_8));
    logContext.postRead(() -> logContext.protocol.reads.listStates(shard, SHARDS, bytes, found));
    return ids;
  }

  private String nameOf(String id) {
    return prefix + NameRules.checked("An id", id);
  }

  private String idIn(Reads.Listed listed) {
    return new String(listed.entry().name().toArray(), UTF_8).substring(prefix.length());
  }

  /** The last that is let in may pass the bound, so that a record of any size can be written. */
  private <T> CompletableFuture<T> write(
      String name,
      int bytes,
      RecordCall.Result<T> ifAgreed,
      Function<RecordRound.Asker, RecordRound> round) {
    if (!logContext.recordWrites.tryAcquire()) {
      return RecordCall.tooMany();
    }
    if (logContext.committedBytes.getAndAdd(bytes) >= MOST_COMMITTED && bytes > SMALL_BYTES) {
      logContext.committedBytes.addAndGet(-bytes);
      logContext.recordWrites.release();
      return CompletableFuture.failedFuture(
          new RejectedExecutionException(
              "This node has commits of %d bytes open. Try again later".formatted(MOST_COMMITTED)));
    }
    var call =
        new RecordCall<>(
            logContext,
            logContext.recordWrites,
            ifAgreed,
            () -> {
              throw new RecordFencedException(name);
            },
            _ -> logContext.committedBytes.addAndGet(-bytes));
    CompletableFuture<T> future = logContext.newFuture();
    var _ = call.join(future);
    logContext.post(round.apply(call)::enqueue);
    return future;
  }

  private final class Promise implements RecordPromise<S> {
    private final String id;
    private final S value;
    private final Bytes found;
    private final long era;

    /** What was found, with the next commit's version. Null until the last one has succeeded. */
    private volatile @Nullable Head base;

    /** If so, nothing is left to carry over. */
    private volatile boolean isDeleted;

    Promise(String id, Head head, long era) {
      this.id = id;
      this.era = era;
      found = head.state();
      value = values.decode(id, found);
      base = head;
    }

    @Override
    public String id() {
      return id;
    }

    @Override
    public S value() {
      return value;
    }

    @Override
    public long era() {
      return era;
    }

    @Override
    public CompletableFuture<RecordCommit> commit(S next) {
      return store(encode(Objects.requireNonNull(next, "next")));
    }

    @Override
    public CompletableFuture<RecordCommit> delete() {
      return store(Bytes.EMPTY);
    }

    private CompletableFuture<RecordCommit> store(Bytes state) {
      values.checkSavable(id, state, holder.copiesOfRecords(), MAX_BYTES);
      Head proposed = takeBase().withState(state).withReminders(List.of());
      isDeleted |= state.length() == 0;
      String name = prefix + id;
      return write(
          name,
          state.length(),
          this::onCommitted,
          asker -> RecordRound.toCommit(holder, name, proposed, asker));
    }

    /** Two heads of one version must be equal, so each version is handed out once. */
    private synchronized Head takeBase() {
      if (!(base instanceof Head taken)) {
        throw new IllegalStateException(
            "The last commit of '%s' has not succeeded. Wait for it, or get a new promise"
                .formatted(id));
      }
      base = null;
      return taken;
    }

    private RecordCommit onCommitted(Head head, long unusedEra, int copies) {
      // The next commit brings its own state, and this one no longer counts against any bound.
      base = head.withState(Bytes.EMPTY).with(head.version().next());
      return new RecordCommit(copies >= logContext.copies);
    }

    private Bytes encode(S next) {
      Bytes own = values.encode(next);
      boolean isAllKnown =
          isDeleted || found.length() == 0 || own.equals(found) || values.isOwn(value, found);
      boolean isInitial = next.equals(values.initial);
      if (!isAllKnown && isInitial && value.equals(next)) {
        return found;
      }
      Bytes whole = isAllKnown ? own : values.carryOver(id, found, own);
      return isInitial && whole.equals(own) ? Bytes.EMPTY : whole;
    }
  }
}
