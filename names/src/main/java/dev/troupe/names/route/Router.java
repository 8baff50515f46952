package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Attachment;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.runtime.Urgency;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All of one node's routes, and the account of the sends that wait for them. Thread-safe. */
public final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);
  private static final long MOST_WAITING_BYTES = 256 << 20;
  static final int BYTES_PER_SEND = 200;
  private static final long BETWEEN_WARNINGS = Duration.ofSeconds(5).toNanos();

  final Engine engine;
  final Resolver resolver;
  final AtomicLong deadSenders = new AtomicLong();
  private final Map<String, Routes> byKind = new ConcurrentHashMap<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicLong undelivered = new AtomicLong();
  private volatile long lastWarning;
  private volatile Urgency lastSendsUrgency = Urgency.CAN_WAIT;
  private volatile boolean relaying;

  /**
   * The sends that are still waiting, counted by the span between two marks in which they began.
   */
  private final List<AtomicLong> earlierCohorts = new ArrayList<>();

  private volatile AtomicLong cohort = new AtomicLong();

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

  /** See {@link Lobby#reprieve}, and for the monitors {@link Routes#monitorHolderOn}. */
  public void reprieve(NodeId node, String name, boolean inDoubt) {
    Routes routes = routes(Keys.kind(name));
    if (routes.slot(Keys.id(name)) instanceof Lobby lobby) {
      lobby.reprieve(inDoubt);
      engine.execute(() -> routes.monitorHolderOn(node, Keys.id(name), lobby));
    }
  }

  /** This node is closing, so {@link LastSends} can wait for room no longer. */
  public void hurryLastSends() {
    lastSendsUrgency = Urgency.SIGNAL_WAITS;
  }

  /** This node is about to end, so {@link LastSends} go to a third one. */
  public void relayLastSends() {
    relaying = true;
  }

  /** Call this before the engine closes, which drops them and leaves nothing to report. */
  public void reportLastSends() {
    if (hasLastSends()) {
      LOG.error(
          "This node ends before {} dead processes are done with their last messages. Any that still wait are lost",
          deadSenders.get());
    }
  }

  /** Fails all that waits for a holder. Call it once the resolver fails every new search. */
  public void close() {
    byKind.values().forEach(Routes::close);
  }

  /**
   * Runs {@code then} once a process that has just died has no message waiting for a holder that is
   * running. See {@link LastSends}. While that is slow, {@code ifSlow} runs again and again.
   */
  public static void afterLastSends(
      Engine engine, Pid<?> dead, String ownName, Runnable ifSlow, Runnable then) {
    if (engine.attachmentsOf(dead).stream().findFirst().orElse(null) instanceof Sender sender) {
      sender.afterSendsToRunningHolders(ownName, ifSlow, then);
    } else {
      then.run();
    }
  }

  /** Whether such a process has a message that only waits for room in its holder's mailbox. */
  public static boolean hasPacedLastSends(Engine engine, Pid<?> dead) {
    return lastSendsOf(engine, dead) instanceof LastSends last && last.arePaced();
  }

  /** See {@link LastSends#areFresh}. */
  public static boolean hasFreshLastSends(Engine engine, Pid<?> dead) {
    return lastSendsOf(engine, dead) instanceof LastSends last && last.areFresh();
  }

  /** See {@link LastSends#makeWay}. */
  public static boolean lastSendsMakeWay(Engine engine, Pid<?> dead) {
    return lastSendsOf(engine, dead) instanceof LastSends last && last.makeWay();
  }

  /** See {@link LastSends#areQueued}. */
  public static boolean hasQueuedLastSends(Engine engine, Pid<?> dead) {
    return lastSendsOf(engine, dead) instanceof LastSends last && last.areQueued();
  }

  /** See {@link LastSends#mayWaitFor}. */
  public static boolean lastSendsMayWaitFor(Engine engine, Pid<?> dead, NodeId node) {
    return lastSendsOf(engine, dead) instanceof LastSends last && last.mayWaitFor(node);
  }

  /** The sends of such a process that its successor's could still overtake. */
  public static List<Place> placesOf(Engine engine, Pid<?> dead) {
    return lastSendsOf(engine, dead) instanceof LastSends last ? last.places() : List.of();
  }

  /**
   * The same for later. Call this at the death: an eviction ends the look-up, but not all sends.
   */
  public static Supplier<List<Place>> futurePlacesOf(Engine engine, Pid<?> dead) {
    Sender sender = senderOf(engine, dead);
    return () ->
        sender != null && sender.lastSends() instanceof LastSends last ? last.places() : List.of();
  }

  /** Keeps all that the calling process sends behind these. It must have sent nothing yet. */
  public void sendBehind(List<Place> places) {
    if (!places.isEmpty()) {
      Sender.beginBehind(this, places);
    }
  }

  /** A route that only stands for its name, whose kind this node need not have declared. */
  Route<Object> routeTo(String name) {
    return new Route<>(routes(Keys.kind(name)), Keys.id(name)) {};
  }

  private static @Nullable LastSends lastSendsOf(Engine engine, Pid<?> dead) {
    return senderOf(engine, dead) instanceof Sender sender ? sender.lastSends() : null;
  }

  private static @Nullable Sender senderOf(Engine engine, Pid<?> dead) {
    for (Attachment held : engine.attachmentsOf(dead)) {
      if (held instanceof Sender sender) {
        return sender;
      }
    }
    return null;
  }

  /** Whether no message is waiting for a holder, or behind one that is. */
  public boolean isIdle() {
    return waitingBytes.get() == 0;
  }

  /** Returns a test of whether all messages that are waiting now have been delivered or dropped. */
  public synchronized BooleanSupplier markWaiting() {
    earlierCohorts.removeIf(earlier -> earlier.get() == 0);
    earlierCohorts.add(cohort);
    cohort = new AtomicLong();
    List<AtomicLong> marked = List.copyOf(earlierCohorts);
    return () -> marked.stream().allMatch(each -> each.get() == 0);
  }

  /** Whether a process that has ended by itself has left messages that are still waiting. */
  public boolean hasLastSends() {
    return deadSenders.get() > 0;
  }

  /** How many messages have been dropped because their holder was not reached, or had no room. */
  public long undelivered() {
    return undelivered.get();
  }

  /** Whether so much more could wait here without holding back this node's own senders. */
  public boolean hasRoomFor(long bytes) {
    return waitingBytes.get() + bytes <= MOST_WAITING_BYTES / 2;
  }

  boolean isClosing() {
    return lastSendsUrgency == Urgency.SIGNAL_WAITS;
  }

  boolean isRelaying() {
    return relaying;
  }

  Urgency lastSendsUrgency() {
    return lastSendsUrgency;
  }

  boolean isCongested() {
    return waitingBytes.get() > MOST_WAITING_BYTES / 2;
  }

  boolean isFull() {
    return waitingBytes.get() > MOST_WAITING_BYTES;
  }

  /** Returns the count that it is in, which {@link #discharge} must be given. */
  AtomicLong charge(Send send) {
    waitingBytes.addAndGet(send.bytes() + BYTES_PER_SEND);
    AtomicLong own = cohort;
    own.incrementAndGet();
    return own;
  }

  void discharge(Send send, AtomicLong itsCohort) {
    itsCohort.decrementAndGet();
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
    if (reason != Reason.NO_CONNECTION && reason != Reason.MAILBOX_OVERFLOW) {
      return;
    }
    long total = undelivered.incrementAndGet();
    long now = engine.nanoTime();
    if (now - lastWarning >= BETWEEN_WARNINGS) {
      lastWarning = now;
      LOG.warn(
          "No holder of {} {} in time, so a message was dropped; {} in all",
          route,
          reason == Reason.NO_CONNECTION ? "could be reached" : "had room",
          total);
    }
  }
}
