package dev.troupe.log.runtime;

import dev.troupe.log.RecordRead;
import dev.troupe.log.holder.RecordRound;
import dev.troupe.process.WorkClass;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets the readers of one record share a read. One is under way at a time, and all who come
 * meanwhile share the next. Thread-safe.
 *
 * <p><b>Invariant: a reader gets the result of a read that asked its first seat after that reader
 * had called.</b>
 */
final class RecordReads<S> {
  /** Urgent work must not wait for the turn of a worker that less urgent work gets. */
  private record Key(String name, WorkClass workClass) {}

  private final LogContext logContext;

  /** The read that is under way, or the one that follows it. */
  private final Map<Key, RecordCall<RecordRead<S>>> latest = new ConcurrentHashMap<>();

  RecordReads(LogContext logContext) {
    this.logContext = logContext;
  }

  CompletableFuture<RecordRead<S>> read(String name, RecordCall.Result<RecordRead<S>> ifSettled) {
    if (!logContext.recordReads.tryAcquire()) {
      return RecordCall.tooMany();
    }
    var key = new Key(name, WorkClass.current());
    CompletableFuture<RecordRead<S>> future = logContext.newFuture();
    latest.compute(
        key,
        (_, last) -> {
          if (last != null && last.join(future)) {
            return last;
          }
          var next = new Read(key, ifSettled).call;
          var _ = next.join(future);
          if (last == null) {
            begin(name, next, 0);
          }
          return next;
        });
    return future;
  }

  private void begin(String name, RecordCall<?> call, int expectedBytes) {
    logContext.post(RecordRound.toRead(logContext.holder, name, expectedBytes, call)::enqueue);
  }

  private final class Read {
    final Key key;
    final RecordCall<RecordRead<S>> call;

    Read(Key key, RecordCall.Result<RecordRead<S>> ifSettled) {
      this.key = key;
      call =
          new RecordCall<>(
              logContext,
              logContext.recordReads,
              ifSettled,
              RecordRead.Unsettled::new,
              bytes -> latest.computeIfPresent(key, (_, last) -> beginNext(last, bytes)));
    }

    private @Nullable RecordCall<RecordRead<S>> beginNext(
        RecordCall<RecordRead<S>> last, int expectedBytes) {
      if (last == call) {
        return null;
      }
      begin(key.name(), last, expectedBytes);
      return last;
    }
  }
}
