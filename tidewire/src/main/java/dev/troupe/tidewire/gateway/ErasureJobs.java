package dev.troupe.tidewire.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that outlast their requests. A repeat that names its job waits for that, and any
 * other begins anew, so no 204 rests on work from before its caller's first request. Thread-safe.
 */
final class ErasureJobs {
  private static final Duration TO_ANSWER = Duration.ofSeconds(10);
  private static final Duration RESULT_KEPT = Duration.ofMinutes(10);
  private static final int MOST = 4096;

  /** {@code what} is the request without its job. */
  private record Job(String id, Object what) {}

  private final Map<Job, CompletableFuture<Void>> jobs = new ConcurrentHashMap<>();

  CompletableFuture<FullHttpResponse> run(
      Object what, @Nullable String id, Supplier<CompletableFuture<Void>> start) {
    if (id != null && jobs.get(new Job(id, what)) instanceof CompletableFuture<Void> running) {
      return await(new Job(id, what), running);
    } else if (jobs.size() >= MOST) {
      return completedFuture(ApiResponses.overloaded(TO_ANSWER.toMillis()));
    }
    var job = new Job(UUID.randomUUID().toString(), what);
    CompletableFuture<Void> result = start.get();
    jobs.put(job, result);
    var later = CompletableFuture.delayedExecutor(RESULT_KEPT.toMillis(), TimeUnit.MILLISECONDS);
    var _ = result.whenCompleteAsync((_, _) -> jobs.remove(job), later);
    return await(job, result);
  }

  private CompletableFuture<FullHttpResponse> await(Job job, CompletableFuture<Void> result) {
    return result
        .handle((_, _) -> true)
        .completeOnTimeout(false, TO_ANSWER.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(
            hasEnded -> {
              if (!hasEnded) {
                return completedFuture(ApiResponses.underWay(job.id()));
              }
              jobs.remove(job);
              return result.thenApply(_ -> ApiResponses.done());
            });
  }
}
