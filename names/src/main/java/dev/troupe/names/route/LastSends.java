package dev.troupe.names.route;

import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.AnyPid;
import dev.troupe.process.runtime.LastWords;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the successor of a kept process behind the messages that the dead one has in lobbies. For a
 * holder that is not running it waits only 2 s, since that one may be dead too, and its successor
 * waiting for the messages that it has sent to this one. The successor then keeps their places in
 * the order of its own sends, on whichever node it starts. The sender's lock guards this.
 *
 * <p>Messages that only wait for their holder's room would keep the successor waiting for as long
 * as that holder is behind. So after a second they are {@linkplain Fetching fetched} on its behalf,
 * if its node has room for them. And a successor on this node may then start before they are over,
 * and keep their places in the order of its own sends: the holder may be waiting for its answer. A
 * closing node {@linkplain Relay relays} those that are left when it can wait no longer.
 */
final class LastSends {
  private static final long FOR_A_START = Duration.ofSeconds(2).toNanos();

  /** By then the node of a receiver that is in a long stop hook has said so. */
  private static final long LEAST_TIME = Duration.ofMillis(3500).toNanos();

  private static final long BEFORE_FETCHING = Duration.ofSeconds(1).toNanos();
  private static final long BETWEEN_FETCHES = Duration.ofMillis(250).toNanos();
  private static final long STALL = Duration.ofSeconds(10).toNanos();

  private final Router router;
  private final Sender sender;
  private final SendOrder order;
  private final @Nullable DeathSignals signals;

  /** Messages for this are never waited for, since only the successor can take them. */
  private final String ownName;

  private final Runnable ifSlow;
  private final Runnable finish;
  private final long diedAt;

  /** By name, those that a successor has asked for. */
  private final Map<String, Place> followed = new LinkedHashMap<>(0);

  /** The names that may have a running holder. Null until the first look or call of advance. */
  private @Nullable Set<String> mayBeHeld;

  /** The same set, but null until the first call of advance. Empty once queued sends make way. */
  private @Nullable Set<String> awaited;

  /** Since when each name has had no running holder at every answer. */
  private final Map<String, Long> downSince = new HashMap<>(0);

  /** How many sends were waiting at the last look, and when that number last changed. */
  private int left;

  private long lastLeftAt;
  private boolean over;

  /** The names for which a courier is being looked for. */
  private final Set<String> relaying = ConcurrentHashMap.newKeySet(0);

  LastSends(
      Router router,
      Sender sender,
      SendOrder order,
      @Nullable DeathSignals signals,
      String ownName,
      Runnable ifSlow,
      Runnable finish) {
    this.router = router;
    this.sender = sender;
    this.order = order;
    this.signals = signals;
    this.ownName = ownName;
    this.ifSlow = ifSlow;
    this.finish = finish;
    diedAt = router.engine.nanoTime();
    lastLeftAt = diedAt;
    router.after(BEFORE_FETCHING, this::look);
  }

  /** Whether a message is waiting for room in the mailbox of a holder that has been found. */
  boolean arePaced() {
    synchronized (sender) {
      return !over && !slowHolders().isEmpty();
    }
  }

  /** Whether it is too soon to tell a receiver that is out of reach from one that is moving. */
  boolean areFresh() {
    synchronized (sender) {
      return !over && router.engine.nanoTime() - diedAt < LEAST_TIME;
    }
  }

  /**
   * The successor can wait no longer, so it keeps the places of those whose receiver is in reach,
   * but is slow to end or between two runs. Returns true if it then waits for none.
   *
   * <p>Sends that are queued in the sender could only be dropped all together. So if there are any,
   * and one receiver is in reach, it keeps all places. That of a name also holds back what is sent
   * to its holder's pid, and those for a name out of reach end when their messages expire.
   */
  boolean makeWay() {
    List<Route<?>> routes;
    synchronized (sender) {
      routes = order.names().stream().<Route<?>>map(order::routeOf).toList();
    }
    List<String> reprieved =
        routes.stream().filter(LastSends::isReprieved).map(Route::name).toList();
    synchronized (sender) {
      Predicate<String> inReach = name -> reprieved.contains(name) || downSince.containsKey(name);
      if (!over && hasQueuedSendsAnd(inReach.or(order::isInNoLobby))) {
        sender.step(
            () -> {
              awaited = Set.of();
              end();
            });
      } else if (!over && awaited instanceof Set<String> names) {
        sender.step(() -> names.removeIf(inReach));
      }
      return over;
    }
  }

  private boolean hasQueuedSendsAnd(Predicate<String> receiver) {
    return sender.goesOn()
        && !order.all().stream().allMatch(Send::isInLobby)
        && order.names().stream().filter(name -> !name.equals(ownName)).anyMatch(receiver);
  }

  /** This takes the lobby's lock, so do not hold the sender's. */
  private static boolean isReprieved(Route<?> route) {
    return route.routes.slot(route.id()) instanceof Lobby lobby && lobby.isReprieved();
  }

  /** Whether some have been queued in the sender, and so in no lobby, ever since its death. */
  boolean areQueued() {
    synchronized (sender) {
      return awaited == null;
    }
  }

  /**
   * Whether a holder that has no room may be waiting for a sender on that node: it runs there, or
   * has stalled, as it does if it waits by way of another process.
   */
  boolean mayWaitFor(NodeId node) {
    synchronized (sender) {
      long now = router.engine.nanoTime();
      boolean hasStalled = now - lastLeftAt > STALL;
      boolean fetchHasFailed = now - diedAt >= 2 * BEFORE_FETCHING;
      return !over
          && fetchHasFailed
          && slowHolders().stream().anyMatch(it -> hasStalled || it.node().equals(node));
    }
  }

  /**
   * What a successor's sends must still wait for. This and those above take the lock themselves.
   */
  List<Place> places() {
    synchronized (sender) {
      for (String name : order.names()) {
        if (holdsSuccessorBack(name)) {
          followed.putIfAbsent(name, new Place(name, new CompletableFuture<>()));
        }
      }
      return List.copyOf(followed.values());
    }
  }

  /** Whether this name has been found to have no running holder, so nothing waits for it. */
  boolean isNotAwaited(String name) {
    return awaited != null && !awaited.contains(name);
  }

  /** Call this after every change. A name's place ends with its own sends, whatever is queued. */
  void onStep(boolean someAreQueued, boolean abandoned) {
    if (someAreQueued) {
      releaseFollowers();
    } else if (abandoned) {
      end();
    } else {
      advance();
    }
  }

  /** All that waits is in lobbies. */
  private void advance() {
    if (awaited == null) {
      awaited = beginAsking();
    }
    releaseFollowers();
    for (var names = awaited.iterator(); names.hasNext(); names.remove()) {
      if (order.waitsFor(names.next())) {
        return;
      }
    }
    end();
  }

  private Set<String> beginAsking() {
    if (mayBeHeld == null) {
      Set<String> names = new LinkedHashSet<>(order.names());
      names.remove(ownName);
      mayBeHeld = names;
      List.copyOf(names).forEach(name -> ask(name, names));
      return names;
    }
    return mayBeHeld;
  }

  /** Waits no longer. */
  private void end() {
    if (!over) {
      over = true;
      router.engine.execute(finish);
    }
    releaseFollowers();
  }

  private Set<Pid<?>> slowHolders() {
    return order.names().stream()
        .map(this::slowHolderOf)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  /** If the holder is known, a place that is kept for another node's sends waits for it too. */
  private @Nullable AnyPid<?> slowHolderOf(String name) {
    Route<?> route = order.routeOf(name);
    return order.firstFor(name).isPlace() && route.binding() instanceof Binding cached
        ? cached.holder
        : route.slowHolder();
  }

  /** Once the wait is over, those that it was still for have been given up. */
  private boolean holdsSuccessorBack(String name) {
    return order.waitsFor(name) && !name.equals(ownName) && (!over || isNotAwaited(name));
  }

  private void releaseFollowers() {
    for (String name : List.copyOf(followed.keySet())) {
      if (!holdsSuccessorBack(name) && followed.remove(name) instanceof Place place) {
        router.engine.execute(() -> place.gone().complete(null));
      }
    }
  }

  /** The fetch runs without the sender's lock, since a lobby takes those of other senders. */
  private void look() {
    List<Route<?>> routes = new ArrayList<>();
    sender.step(
        () -> {
          if (!over) {
            beginAsking();
            order.names().stream().map(order::routeOf).forEach(routes::add);
            router.after(BETWEEN_FETCHES, this::look);
            lastLeftAt = order.size() == left ? lastLeftAt : router.engine.nanoTime();
            left = order.size();
            // The place of a name also holds back what is sent to its holder's pid.
            if (awaited != null || slowHolders().containsAll(order.pids())) {
              ifSlow.run();
            }
          }
        });
    for (Route<?> route : routes) {
      if (route.slowHolder() instanceof AnyPid<?> holder) {
        var fetch = new LastWords.Fetch(holder, List.of(route.name()), false);
        route.onFetch(fetch, router.lastSendsUrgency(), _ -> {});
        if (router.isRelaying() || (router.isClosing() && isNearlyOverdue(route))) {
          relay(route, holder);
        }
      }
    }
  }

  private static boolean isNearlyOverdue(Route<?> route) {
    return route.routes.slot(route.id()) instanceof Lobby lobby && lobby.isNearlyOverdue();
  }

  private void relay(Route<?> route, AnyPid<?> holder) {
    String name = route.name();
    if (!relaying.add(name)) {
      return;
    }
    var relay = new Relay(sender, order, route, () -> onRelayed(name));
    long bytes = relay.weight();
    if (bytes == 0) {
      relaying.remove(name);
      return;
    }
    router.resolver.findCourier(
        new Question.Carry(ownName, name, bytes),
        holder.node(),
        courier -> {
          courier.ifPresent(it -> relay.handTo(it, holder));
          relaying.remove(name);
        });
  }

  /**
   * What a successor on this node has queued behind them must not go now, and ends with the node.
   */
  private void onRelayed(String name) {
    followed.remove(name);
    if (signals != null) {
      signals.onGivingUp();
    }
  }

  private void ask(String name, Set<String> names) {
    if (!over && order.waitsFor(name)) {
      var _ =
          router
              .resolver
              .mayBeHeld(name)
              .whenComplete((held, _) -> sender.step(() -> onAnswer(name, names, held)));
    }
  }

  /** {@code held} is null if the question could not be asked. */
  private void onAnswer(String name, Set<String> names, @Nullable Boolean held) {
    if (over) {
      return; // If the sends have been given up, a late answer must not bring them back.
    }
    if (Boolean.TRUE.equals(held)) {
      downSince.remove(name);
    }
    long now = router.engine.nanoTime();
    if (Boolean.FALSE.equals(held)
        && now - downSince.computeIfAbsent(name, _ -> now) >= FOR_A_START) {
      names.remove(name);
    } else {
      router.after(HolderChecks.BETWEEN_QUESTIONS, () -> sender.step(() -> ask(name, names)));
    }
  }
}
