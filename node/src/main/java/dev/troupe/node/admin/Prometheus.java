package dev.troupe.node.admin;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;

/** The node's meters and the JVM's, in Prometheus's text format. */
final class Prometheus implements AutoCloseable {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics collections = new JvmGcMetrics();

  /** Kept, since its counters last only as long as it does. */
  private final MeterBinder meters;

  Prometheus(MeterBinder meters) {
    this.meters = meters;
    meters.bindTo(registry);
    collections.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
  }

  AdminReply scrape() {
    return AdminReply.text(AdminReply.OK, "text/plain; version=0.0.4", registry.scrape());
  }

  @Override
  public void close() {
    collections.close();
    registry.close();
  }
}
