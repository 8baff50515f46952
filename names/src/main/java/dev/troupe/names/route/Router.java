package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's routes, and the account of the sends that wait for them. Thread-safe. */
public final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final long MOST_WAITING_BYTES = 256 << 20;
  private static final int BYTES_PER_SEND = 200;
  private static final long BETWEEN_WARNINGS = Duration.ofSeconds(5).toNanos();

  final Engine engine;
  final Resolver resolver;
  final AtomicLong deadSenders = new AtomicLong();
  private final Map<String, Routes> byKind = new ConcurrentHashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong undelivered = new AtomicLong();
  private volatile long lastWarning;

  public Router(Engine engine, Resolver resolver) {
    this.engine = engine;
    this.resolver = resolver;
    lastWarning = engine.nanoTime() - BETWEEN_WARNINGS;
  }

  /** The routes to a kind of kept process; for the empty kind, to registered names. */
  public Routes routes(String kind) {
    return byKind.computeIfAbsent(kind, _ -> new Routes(this, kind));
  }

  /** Stops sending by this name to {@code node}, and runs {@code then} after the last send. */
  public void recall(NodeId node, String name, Runnable then) {
    routes(Keys.kind(name)).recall(node, Keys.id(name), then);
  }

  /** See {@link Lobby#reprieve}. */
  public void reprieve(String name) {
    if (routes(Keys.kind(name)).slot(Keys.id(name)) instanceof Lobby lobby) {
      lobby.reprieve();
    }
  }

  /** Fails all that waits for a holder. Call it once the resolver fails every new search. */
  public void close() {
    byKind.values().forEach(Routes::close);
  }

  /**
   * Runs {@code then} once a process that has just died has no message waiting for a holder that is
   * running. See {@link LastSends}.
   */
  public static void afterLastSends(Engine engine, Pid<?> dead, Runnable then) {
    if (engine.attachmentsOf(dead).stream().findFirst().orElse(null) instanceof Sender sender) {
      sender.afterSendsToRunningHolders(then);
    } else {
      then.run();
    }
  }

  /** Whether no message is waiting for a holder, or behind one that is. */
  public boolean isIdle() {
    return waitingBytes.get() == 0;
  }

  /** Whether a process that has ended by itself has left messages that are still waiting. */
  public boolean hasLastSends() {
    return deadSenders.get() > 0;
  }

  /** How many messages have been dropped because their holder could not be reached in time. */
  public long undelivered() {
    return undelivered.get();
  }

  boolean isCongested() {
    return waitingBytes.get() > MOST_WAITING_BYTES / 2;
  }

  boolean isFull() {
    return waitingBytes.get() > MOST_WAITING_BYTES;
  }

  void charge(Send send) {
    waitingBytes.addAndGet(send.bytes() + BYTES_PER_SEND);
  }

  void discharge(Send send) {
    waitingBytes.addAndGet(-send.bytes() - BYTES_PER_SEND);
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
    long now = engine.nanoTime();
    if (now - lastWarning >= BETWEEN_WARNINGS) {
      lastWarning = now;
      LOG.warn(
          "No holder of {} could be reached in time, so a message was dropped; {} in all",
          route,
          total);
    }
  }
}
