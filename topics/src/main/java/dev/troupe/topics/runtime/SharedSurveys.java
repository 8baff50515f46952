package dev.troupe.topics.runtime;

import dev.troupe.process.spi.TaskEngine;
import dev.troupe.process.time.Alarm;
import dev.troupe.topics.Subscribers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Lets equal requests for subscribers share a survey, so that the other nodes' work follows the
 * topics and not the askers. Thread-safe.
 *
 * <p>Invariant: a request is answered by a survey that began after it was made. One that is under
 * way may have missed a subscriber that the asker knows of, so those who come meanwhile share the
 * next.
 */
final class SharedSurveys {
  /** A survey that waits for a silent node holds up the next for no longer. */
  private static final long LONGEST_WAIT = Duration.ofMillis(250).toNanos();

  private final TaskEngine engine;

  /** For each survey that is under way, the requests that wait for the next. */
  private final Map<SubscriberSurvey, List<CompletableFuture<Subscribers>>> waiting =
      new ConcurrentHashMap<>();

  SharedSurveys(TaskEngine engine) {
    this.engine = engine;
  }

  /** {@code run} carries out the survey, now or later, unless that of an equal request does. */
  CompletableFuture<Subscribers> request(
      SubscriberSurvey survey, Supplier<CompletableFuture<Subscribers>> run) {
    var request = new CompletableFuture<Subscribers>();
    var isFirst = new AtomicBoolean();
    waiting.compute(
        survey,
        (_, others) -> {
          if (others == null) {
            isFirst.set(true);
            return new ArrayList<>(0);
          }
          others.add(request);
          return others;
        });
    if (isFirst.get()) {
      begin(survey, run, List.of(request));
    }
    return request;
  }

  private void begin(
      SubscriberSurvey survey,
      Supplier<CompletableFuture<Subscribers>> run,
      List<CompletableFuture<Subscribers>> requests) {
    var hasGivenWay = new AtomicBoolean();
    Runnable giveWay =
        () -> {
          if (!hasGivenWay.getAndSet(true)) {
            beginNext(survey, run);
          }
        };
    Alarm overdue = engine.clock().after(LONGEST_WAIT, () -> engine.execute(giveWay));
    var _ =
        run.get()
            .whenComplete(
                (found, failure) -> {
                  overdue.cancel();
                  giveWay.run();
                  for (var request : requests) {
                    engine.execute(
                        failure == null
                            ? () -> request.complete(found)
                            : () -> request.completeExceptionally(failure));
                  }
                });
  }

  private void beginNext(SubscriberSurvey survey, Supplier<CompletableFuture<Subscribers>> run) {
    var requests = new ArrayList<CompletableFuture<Subscribers>>();
    waiting.computeIfPresent(
        survey, (_, gathered) -> requests.addAll(gathered) ? new ArrayList<>(0) : null);
    if (!requests.isEmpty()) {
      begin(survey, run, requests);
    }
  }
}
