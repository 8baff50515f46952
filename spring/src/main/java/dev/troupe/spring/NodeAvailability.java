package dev.troupe.spring;

import dev.troupe.node.Node;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.availability.ApplicationAvailabilityBean;
import org.springframework.boot.availability.AvailabilityState;
import org.springframework.boot.availability.ReadinessState;

/** Boot's availability, but the application is never ready before its node. */
final class NodeAvailability extends ApplicationAvailabilityBean {
  private final Supplier<Node> node;

  NodeAvailability(Supplier<Node> node) {
    this.node = node;
  }

  @Override
  public <S extends AvailabilityState> @Nullable S getState(Class<S> type) {
    return type.equals(ReadinessState.class) && !node.get().isReady()
        ? type.cast(ReadinessState.REFUSING_TRAFFIC)
        : super.getState(type);
  }
}
