package dev.troupe.names.route;

import dev.troupe.process.spi.Destination;
import dev.troupe.process.spi.MessagingEngine;
import dev.troupe.process.spi.Watch;

/** Stands for a name in one call, one tracked send or one monitor. Subclasses add what it does. */
abstract class SingleUse<M> extends Destination<M> {
  private final Route<M> route;

  SingleUse(Route<M> route) {
    this.route = route;
  }

  public final Route<M> route() {
    return route;
  }

  @Override
  public final MessagingEngine engine() {
    return route.engine();
  }

  @Override
  public void deliver(M message, int bytes) {
    throw new UnsupportedOperationException("Send to the name itself");
  }

  @Override
  public final void awaitRoom(int bytes) {
    route.awaitRoom(bytes);
  }

  @Override
  public final void pace() {
    route.pace();
  }

  @Override
  public void watch(Watch watch) {
    route.watch(watch);
  }

  @Override
  public void unwatch(Watch watch) {}

  @Override
  public final String toString() {
    return route.toString();
  }
}
