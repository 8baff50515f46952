package dev.troupe.node.metrics;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Reason;
import dev.troupe.process.message.Trace;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Destination;
import dev.troupe.process.spi.Observer;
import dev.troupe.process.spi.TaskEngine;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.observation.transport.Kind;
import io.micrometer.observation.transport.ReceiverContext;
import io.micrometer.observation.transport.SenderContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Carries the caller's observation and MDC to the handlers of what it sends. It begins no trace of
 * its own, and a tracer that throws costs a span but never a message.
 */
final class Traces implements Observer {
  /** Processes that keep each other busy would otherwise add to one trace for ever. */
  static final int MAX_HOPS = 32;

  /** For the headers, and again for the MDC. Entries past that are left behind. */
  static final int MAX_CHARACTERS = 8_192;

  private static final Logger LOG = LoggerFactory.getLogger(Traces.class);

  /** The trace whose handler the thread is running. */
  private final ThreadLocal<@Nullable Trace> handling = new ThreadLocal<>();

  private final AtomicBoolean hasWarned = new AtomicBoolean();
  private final ObservationRegistry registry;
  private final TaskEngine engine;

  Traces(ObservationRegistry registry, TaskEngine engine) {
    this.registry = registry;
    this.engine = engine;
  }

  @Override
  public @Nullable Trace onSend(Class<?> message) {
    if (!goesOn()) {
      return null;
    }
    try {
      Sending sending = send(Kind.PRODUCER, "send", "message", nameOf(message));
      sending.observation.stop();
      return sending.trace;
    } catch (Throwable failure) {
      warn(failure);
      return null;
    }
  }

  @Override
  public Span onRequest(Request request, Destination<?> target) {
    try {
      return goesOn()
          ? send(Kind.CLIENT, TagValues.of(request), "kind", target.kindName())
          : Span.NONE;
    } catch (Throwable failure) {
      warn(failure);
      return Span.NONE;
    }
  }

  @Override
  public Span onHandle(AnyPid<?> process, Class<?> message, @Nullable Trace trace) {
    if (trace == null) {
      return Span.NONE;
    }
    Trace outer = handling.get();
    Map<String, String> outerLog = Objects.requireNonNullElse(MDC.getCopyOfContextMap(), Map.of());
    handling.set(trace);
    MDC.setContextMap(trace.logContext()); // First, since the tracer then puts its ids there.
    Span observed = observeHandler(process, nameOf(message), trace);
    return (outcome, thrown) -> {
      try {
        observed.end(outcome, thrown);
      } finally {
        handling.set(outer);
        MDC.setContextMap(outerLog);
      }
    };
  }

  private Span observeHandler(AnyPid<?> process, String message, Trace trace) {
    var context = new ReceiverContext<Map<String, String>>(Map::get, Kind.CONSUMER);
    context.setCarrier(trace.headers());
    String kind = process.kindName();
    try {
      Observation observation =
          Observation.createNotStarted("troupe.handle", () -> context, registry)
              .contextualName("handle " + message)
              .lowCardinalityKeyValue("kind", kind)
              .lowCardinalityKeyValue("message", message)
              .highCardinalityKeyValue("pid", process.toString())
              .start();
      Observation.Scope scope = observation.openScope();
      return (outcome, thrown) -> {
        guarded(scope::close);
        stop(observation, outcome, thrown);
      };
    } catch (Throwable failure) {
      warn(failure);
      registry.setCurrentObservationScope(null);
      return Span.NONE;
    }
  }

  private boolean goesOn() {
    return registry.getCurrentObservation() != null && hops() < MAX_HOPS;
  }

  private int hops() {
    return handling.get() instanceof Trace trace ? trace.hops() + 1 : 0;
  }

  private Sending send(Kind kind, String operation, String tag, String subject) {
    Map<String, String> headers = new HashMap<>();
    var context =
        new SenderContext<Map<String, String>>((_, key, value) -> headers.put(key, value), kind);
    context.setCarrier(headers);
    Observation observation =
        Observation.createNotStarted("troupe." + operation, () -> context, registry)
            .contextualName(operation + " " + subject)
            .lowCardinalityKeyValue(tag, subject)
            .start();
    return new Sending(
        observation, new Trace(bounded(headers), bounded(MDC.getCopyOfContextMap()), hops()));
  }

  private void stop(Observation observation, Object outcome, @Nullable Throwable thrown) {
    guarded(
        () -> {
          if (thrown != null) {
            observation.error(thrown);
          } else if (outcome instanceof Reason reason) {
            observation.error(new CallFailedException("The call", reason));
          }
          observation.lowCardinalityKeyValue("outcome", TagValues.of(outcome)).stop();
        });
  }

  private void guarded(Runnable tracersCode) {
    try {
      tracersCode.run();
    } catch (Throwable failure) {
      warn(failure);
    }
  }

  private void warn(Throwable failure) {
    if (!hasWarned.getAndSet(true)) {
      LOG.warn("An observation handler threw, so spans are missing. This is logged once", failure);
    }
  }

  private static String nameOf(Class<?> message) {
    return (message.isAnonymousClass() ? message.getSuperclass() : message).getSimpleName();
  }

  private static Map<String, String> bounded(@Nullable Map<String, String> entries) {
    if (entries == null || entries.isEmpty()) {
      return Map.of();
    }
    Map<String, String> kept = new HashMap<>();
    long room = MAX_CHARACTERS;
    for (var entry : entries.entrySet()) {
      if (entry.getKey() instanceof String key
          && entry.getValue() instanceof String value
          && (long) key.length() + value.length() <= room) {
        room -= key.length() + value.length();
        kept.put(key, value);
      }
    }
    return Map.copyOf(kept);
  }

  /** A request. Its end may come on the network's thread, where the tracer's code must not run. */
  private final class Sending implements Span {
    private final Observation observation;
    private final Trace trace;

    Sending(Observation observation, Trace trace) {
      this.observation = observation;
      this.trace = trace;
    }

    @Override
    public void end(Object outcome, @Nullable Throwable thrown) {
      engine.execute(() -> stop(observation, outcome, thrown));
    }

    @Override
    public Trace trace() {
      return trace;
    }
  }
}
