package dev.troupe.node.metrics;

import dev.troupe.process.message.Trace;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Destination;
import dev.troupe.process.spi.Observer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Times every handler, call and request to publish, by kind, and passes each on to the traces. */
final class Timers implements Observer {
  private static final Duration[] BUCKETS =
      LongStream.of(10, 100, 1_000, 10_000, 100_000, 1_000_000)
          .flatMap(micros -> LongStream.of(micros, micros * 5 / 2, micros * 5))
          .mapToObj(micros -> Duration.of(micros, ChronoUnit.MICROS))
          .toArray(Duration[]::new);

  private record Series(String operation, String kind, String outcome) {}

  private final CompositeMeterRegistry registries = new CompositeMeterRegistry();
  private final Map<Series, Timer> timers = new ConcurrentHashMap<>();
  private final @Nullable Observer traces;

  Timers(@Nullable Observer traces) {
    this.traces = traces;
  }

  void bindTo(MeterRegistry registry) {
    registries.add(registry);
  }

  @Override
  public @Nullable Trace onSend(Class<?> message) {
    return traces == null ? null : traces.onSend(message);
  }

  @Override
  public Span onRequest(Request request, Destination<?> target) {
    return time(
        TagValues.of(request),
        target,
        traces == null ? Span.NONE : traces.onRequest(request, target));
  }

  @Override
  public Span onHandle(AnyPid<?> process, Class<?> message, @Nullable Trace trace) {
    return time(
        "handle", process, traces == null ? Span.NONE : traces.onHandle(process, message, trace));
  }

  private Span time(String operation, Destination<?> subject, Span traced) {
    String kind = subject.kindName();
    long start = System.nanoTime();
    return new Span() {
      @Override
      public void end(Object outcome, @Nullable Throwable thrown) {
        long nanos = System.nanoTime() - start;
        timer(new Series(operation, kind, TagValues.of(outcome)))
            .record(nanos, TimeUnit.NANOSECONDS);
        traced.end(outcome, thrown);
      }

      @Override
      public @Nullable Trace trace() {
        return traced.trace();
      }
    };
  }

  private Timer timer(Series series) {
    Timer known = timers.get(series);
    return known != null ? known : timers.computeIfAbsent(series, this::register);
  }

  private Timer register(Series series) {
    return Timer.builder("troupe.latency")
        .tags("operation", series.operation, "kind", series.kind, "outcome", series.outcome)
        .serviceLevelObjectives(BUCKETS)
        .register(registries);
  }
}
