package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.HeapShare;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.HostingEngine;
import dev.troupe.process.spi.Porter;
import dev.troupe.process.time.Alarm;
import dev.troupe.process.time.LogThrottle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's routes. Thread-safe. */
public final class Router implements Porter {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final long MOST_WAITING_BYTES = Math.min(256 << 20, HeapShare.MAILBOXES.bytes());

  final HostingEngine engine;
  final NameResolver resolver;
  private final Map<String, Routes> byKind = new ConcurrentHashMap<>();
  private final AtomicLong undelivered = new AtomicLong();
  private final LogThrottle warnings = new LogThrottle(Duration.ofSeconds(5));

  public Router(HostingEngine engine, NameResolver resolver) {
    this.engine = engine;
    this.resolver = resolver;
  }

  /** The routes to a kind of kept process; for the empty kind, to registered names. */
  public Routes routes(String kind) {
    return byKind.computeIfAbsent(kind, _ -> new Routes(this, kind));
  }

  @Override
  public boolean take(String name, Object message, int bytes) {
    return byKind.get(Keys.kind(name)) instanceof Routes routes
        && routes.take(Keys.id(name), message, bytes);
  }

  /** Stops sending by this name to {@code node}, and runs {@code then} after the last send. */
  public void recall(NodeId node, String name, Runnable then) {
    routes(Keys.kind(name)).recall(node, Keys.id(name), then);
  }

  /** Says whether the holder on {@code node} is a successor that has yet to start. */
  public void setUnstarted(NodeId node, String name, boolean unstarted) {
    routes(Keys.kind(name))
        .bindingsTo(node, Keys.id(name))
        .forEach(it -> it.setUnstarted(unstarted));
  }

  /** Fails all that waits for a holder. Call it once the resolver fails every new search. */
  public void close() {
    byKind.values().forEach(Routes::close);
  }

  /** How many messages have been dropped because their holder was not reached. */
  public long undelivered() {
    return undelivered.get();
  }

  boolean isCongested() {
    return engine.outboxBytes() > MOST_WAITING_BYTES / 2;
  }

  boolean isFull() {
    return engine.outboxBytes() > MOST_WAITING_BYTES;
  }

  /** Runs a task on a worker after a delay. */
  Alarm after(long nanos, Runnable task) {
    return engine.clock().after(Math.max(0, nanos), () -> engine.execute(task));
  }

  void onUnsendable(Route<?> route, InvalidMessageException unfit) {
    LOG.error("A message for {} was dropped: {}", route, unfit.getMessage());
  }

  void onDropped(Route<?> route, Reason reason) {
    if (reason != Reason.NO_CONNECTION) {
      return;
    }
    long total = undelivered.incrementAndGet();
    if (warnings.admits(engine.nanoTime())) {
      LOG.warn(
          "No holder of {} could be reached in time, so a message was dropped; {} in all",
          route,
          total);
    }
  }
}
