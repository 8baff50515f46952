package dev.troupe.tidewire.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.troupe.tidewire.chat.Askers;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The erasures that outlast their requests. A repeat that names its job waits for that, and any
 * other begins anew, so no 204 rests on work from before its caller's first request. A job destroys
 * only while a request waits for it. Thread-safe.
 */
final class ErasureJobs {
  private static final Duration TO_ANSWER = Duration.ofSeconds(10);
  private static final Duration RESULT_KEPT = Duration.ofMinutes(10);
  private static final Duration TO_END_A_STEP = Duration.ofSeconds(12);
  private static final int MOST = 4096;

  /** {@code what} is the request without its job. */
  private record Job(String id, Object what) {}

  private record Run(Askers askers, CompletableFuture<Void> result) {}

  private final Map<Job, Run> jobs = new ConcurrentHashMap<>();
  private final Duration toAnswer;

  ErasureJobs() {
    this(TO_ANSWER);
  }

  ErasureJobs(Duration toAnswer) {
    this.toAnswer = toAnswer;
  }

  CompletableFuture<FullHttpResponse> run(
      Object what,
      @Nullable String id,
      Channel caller,
      Function<Askers, CompletableFuture<Void>> start) {
    if (id != null && jobs.get(new Job(id, what)) instanceof Run running) {
      return await(new Job(id, what), running, caller);
    } else if (jobs.size() >= MOST) {
      return completedFuture(ApiResponses.overloaded(toAnswer.toMillis()));
    }
    var job = new Job(UUID.randomUUID().toString(), what);
    var askers = new Askers();
    var run = new Run(askers, start.apply(askers));
    jobs.put(job, run);
    var later = CompletableFuture.delayedExecutor(RESULT_KEPT.toMillis(), TimeUnit.MILLISECONDS);
    var _ = run.result().whenCompleteAsync((_, _) -> jobs.remove(job), later);
    return await(job, run, caller);
  }

  /** A 202 waits for the steps that are under way, so that none follows another run's 204. */
  private CompletableFuture<FullHttpResponse> await(Job job, Run run, Channel caller) {
    var asker = new Object();
    var over = new CompletableFuture<Boolean>();
    ChannelFutureListener onClose = _ -> over.complete(true);
    if (caller.isOpen()) {
      run.askers().add(asker, toAnswer);
    }
    caller.closeFuture().addListener(onClose);
    CompletableFuture<Void> result = run.result();
    var _ = result.whenComplete((_, _) -> over.complete(true));
    return over.completeOnTimeout(true, toAnswer.toMillis(), TimeUnit.MILLISECONDS)
        .thenCompose(
            _ -> {
              CompletableFuture<Void> steps = run.askers().remove(asker);
              caller.closeFuture().removeListener(onClose);
              return steps.completeOnTimeout(null, TO_END_A_STEP.toMillis(), TimeUnit.MILLISECONDS);
            })
        .thenCompose(
            _ -> {
              if (!result.isDone()) {
                return completedFuture(ApiResponses.underWay(job.id()));
              }
              jobs.remove(job);
              return result.thenApply(_ -> ApiResponses.done());
            });
  }
}
