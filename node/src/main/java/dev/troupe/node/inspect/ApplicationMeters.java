package dev.troupe.node.inspect;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.ArrayList;
import java.util.List;

/** The application's meters. Each gets into every registry of the node's, whichever came first. */
public final class ApplicationMeters implements MeterBinder {
  private final List<MeterBinder> binders = new ArrayList<>();
  private final List<MeterRegistry> registries = new ArrayList<>();

  public synchronized void add(MeterBinder binder) {
    binders.add(binder);
    registries.forEach(binder::bindTo);
  }

  @Override
  public synchronized void bindTo(MeterRegistry registry) {
    registries.add(registry);
    binders.forEach(binder -> binder.bindTo(registry));
  }
}
