package dev.troupe.node;

import io.micrometer.observation.ObservationHandler.FirstMatchingCompositeObservationHandler;
import io.micrometer.observation.ObservationRegistry;
import io.micrometer.tracing.handler.DefaultTracingObservationHandler;
import io.micrometer.tracing.handler.PropagatingReceiverTracingObservationHandler;
import io.micrometer.tracing.handler.PropagatingSenderTracingObservationHandler;
import io.micrometer.tracing.otel.bridge.EventPublishingContextWrapper;
import io.micrometer.tracing.otel.bridge.OtelCurrentTraceContext;
import io.micrometer.tracing.otel.bridge.OtelPropagator;
import io.micrometer.tracing.otel.bridge.OtelTracer;
import io.micrometer.tracing.otel.bridge.Slf4JEventListener;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.ContextStorage;
import io.opentelemetry.context.propagation.ContextPropagators;
import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** OpenTelemetry, wired as Spring Boot does it, with a tracer for each node and one collector. */
public final class Telemetry implements SpanExporter {
  private static final OtelTracer.EventPublisher TO_MDC = new Slf4JEventListener()::onEvent;

  static {
    ContextStorage.addWrapper(new EventPublishingContextWrapper(TO_MDC));
  }

  private final Map<String, SpanData> spans = new ConcurrentHashMap<>();

  ObservationRegistry registryOf(String node) {
    return registryOf(
        SdkTracerProvider.builder()
            .addSpanProcessor(SimpleSpanProcessor.create(this))
            .build()
            .get(node));
  }

  public static ObservationRegistry registryOf(Tracer otel) {
    var tracer = new OtelTracer(otel, new OtelCurrentTraceContext(), TO_MDC);
    var propagator =
        new OtelPropagator(
            ContextPropagators.create(W3CTraceContextPropagator.getInstance()), otel);
    var registry = ObservationRegistry.create();
    registry
        .observationConfig()
        .observationHandler(
            new FirstMatchingCompositeObservationHandler(
                new PropagatingSenderTracingObservationHandler<>(tracer, propagator),
                new PropagatingReceiverTracingObservationHandler<>(tracer, propagator),
                new DefaultTracingObservationHandler(tracer)));
    return registry;
  }

  Collection<SpanData> spans() {
    return spans.values();
  }

  /** Each span that has ended, as in {@code order@n0 > send String@n0 > handle String@n1}. */
  List<String> paths() {
    return spans.values().stream().map(this::pathOf).toList();
  }

  String pathOf(SpanData span) {
    String own = span.getName() + "@" + span.getInstrumentationScopeInfo().getName();
    return spans.get(span.getParentSpanId()) instanceof SpanData parent
        ? pathOf(parent) + " > " + own
        : own;
  }

  @Override
  public CompletableResultCode export(Collection<SpanData> ended) {
    ended.forEach(span -> spans.put(span.getSpanId(), span));
    return CompletableResultCode.ofSuccess();
  }

  @Override
  public CompletableResultCode flush() {
    return CompletableResultCode.ofSuccess();
  }

  @Override
  public CompletableResultCode shutdown() {
    return CompletableResultCode.ofSuccess();
  }
}
