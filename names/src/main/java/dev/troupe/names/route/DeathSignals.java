package dev.troupe.names.route;

import dev.troupe.names.route.Resolver.Presence;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.runtime.Addressees;
import dev.troupe.process.runtime.LastWords;
import dev.troupe.process.runtime.Urgency;
import dev.troupe.process.runtime.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The signals of a process that has died while sends of it were waiting. The sender's lock guards
 * this.
 *
 * <p>Each watching node is told at once, with the true reason, and with the names and pids for
 * which sends are waiting. It holds back only the signals of those receivers ({@link LastWords}),
 * until it hears that their messages have gone. So the news overtakes no message to a watcher, and
 * no bystander waits.
 *
 * <p>A receiver's signal cannot wait for look-ups, which may take 10 s. So each watching node is
 * asked whether it has the holder. If so, the holder is found, and is hurried if it is moving. A
 * watcher that is still waiting after that fetches its messages.
 */
final class DeathSignals {
  /** No signal waits for longer, so no node is asked for longer after its last watch. */
  private static final long ASKING = Duration.ofSeconds(5).toNanos();

  /** A holder that is only a little behind takes its messages by then, and needs no overdraft. */
  private static final long BEFORE_OVERDRAWING = Duration.ofSeconds(2).toNanos();

  private static final long LONGEST_PAUSE = Duration.ofMillis(160).toNanos();

  /** One watching node, while sends wait. */
  private static final class Audience {
    final NodeId node;

    /** Counts the rounds of questions. One that has a successor asks no more. */
    int round;

    long roundBeganAt;
    boolean isRoundDue;

    Audience(NodeId node) {
      this.node = node;
    }
  }

  private final Router router;
  private final Sender sender;
  private final SendOrder order;
  private final Pid<?> dead;
  private final long diedAt;
  private final Map<NodeId, Audience> audiences = new LinkedHashMap<>(2);
  private final List<Runnable> afterAll = new ArrayList<>(1);

  /** The sends since the last step that were the last for their name or pid. */
  private final List<Send> lastOfQueues = new ArrayList<>(0);

  /** Null until this node has a watcher. */
  private @Nullable LastWords here;

  private boolean over;

  /** Whether sends have been given up, and signals that waited for them may still be held back. */
  private boolean awaitsLossSignals;

  /** While a fetch is being served, no watcher hears that its messages have gone. */
  private int fetchesBeingServed;

  DeathSignals(Router router, Sender sender, SendOrder order, Pid<?> dead) {
    this.router = router;
    this.sender = sender;
    this.order = order;
    this.dead = dead;
    diedAt = router.engine.nanoTime();
  }

  void add(NodeId node, Reason reason, List<Watch> watches) {
    List<Watch> free = watches;
    if (!over && isAnother(node)) {
      long age = router.engine.nanoTime() - diedAt;
      router
          .resolver
          .nobodyOn(node)
          .announceLastWords(dead.number(), age, () -> order.addresseesOn(node), this::onFetch);
      searchOn(node);
    } else if (!over) {
      free = watches.stream().filter(watch -> !holdsBackHere(watch, reason)).toList();
      if (free.size() < watches.size()) {
        searchOn(node);
      }
    }
    fire(free.stream().<Runnable>map(watch -> () -> watch.fire(dead, reason)).toList());
  }

  /** {@code then} waits for all sends, to whichever node. */
  void addLast(Runnable then) {
    afterAll.add(then);
  }

  /** Whether a signal may be waiting, on any node. */
  boolean areWaiting() {
    return (here != null && here.holdsSignals()) || !otherNodesWaiting().isEmpty();
  }

  List<NodeId> otherNodesWaiting() {
    return audiences.keySet().stream().filter(this::isAnother).toList();
  }

  void onLastOfQueue(Send send) {
    if (!awaitsLossSignals) {
      lastOfQueues.add(send);
    }
  }

  /** Call this after every change. {@code isOver} says that all sends have left or been dropped. */
  void advance(boolean isOver) {
    if (fetchesBeingServed > 0) {
      return;
    }
    if (isOver && !awaitsLossSignals) {
      for (NodeId node : otherNodesWaiting()) {
        router.resolver.nobodyOn(node).reportLastWords(dead.number(), null);
      }
      audiences.clear();
      fire(here == null ? List.of() : here.onAllSent());
    } else if (!lastOfQueues.isEmpty()) {
      for (NodeId node : otherNodesWaiting()) {
        router.resolver.nobodyOn(node).reportLastWords(dead.number(), servedOn(node));
      }
      fire(here == null ? List.of() : here.onSent(servedOn(router.engine.id())));
    }
    lastOfQueues.clear();
    if (isOver) {
      over = true;
      afterAll.forEach(router.engine::execute);
      afterAll.clear();
    }
  }

  /**
   * The waiting sends are about to be given up. No watcher may hear that they have left, or it
   * would get the true reason without its message. So the watching nodes are told only once each
   * signal that they hold back has ended as after a loss.
   */
  void onGivingUp() {
    if (!over && !awaitsLossSignals) {
      awaitsLossSignals = true;
      router.after(ASKING, () -> sender.step(() -> awaitsLossSignals = false));
    }
  }

  /**
   * A send has been dropped because this node is closing. So no other node may hear that all have
   * left: the signals that it holds back must end as after a loss.
   */
  void onDroppedByClosing() {
    audiences.clear();
  }

  /** Call this without the sender's lock, since a lobby goes on to take those of other senders. */
  private void onFetch(LastWords.Fetch fetch) {
    List<Route<?>> routes = new ArrayList<>();
    sender.step(
        () -> {
          order.onNamesKnown(fetch.watcher(), fetch.names());
          fetch.names().stream().filter(this::isWaiting).map(order::routeOf).forEach(routes::add);
        });
    if (router.engine.nanoTime() - diedAt < BEFORE_OVERDRAWING) {
      routes.removeIf(route -> route.slowHolder() != null);
    }
    routes.forEach(
        route ->
            route.onFetch(fetch, Urgency.SIGNAL_WAITS, hand -> whileWatcherStays(route, hand)));
  }

  /**
   * A watcher stays only until it hears that this sender's messages have gone. So those of others
   * go only if it has not heard that yet, and it hears it after them.
   */
  private void whileWatcherStays(Route<?> route, Runnable handOver) {
    synchronized (sender) {
      if (!isWaiting(route.name())) {
        return;
      }
      fetchesBeingServed++;
    }
    try {
      handOver.run();
    } finally {
      sender.step(() -> fetchesBeingServed--);
    }
  }

  private boolean holdsBackHere(Watch watch, Reason reason) {
    if (here == null) {
      here = new LastWords(router.engine, dead, this::onFetch);
      here.expect(order.addresseesOn(router.engine.id()));
    }
    return here.holdsBack(watch, reason, router.engine.nanoTime());
  }

  private Addressees servedOn(NodeId node) {
    List<String> names = new ArrayList<>();
    List<Long> pids = new ArrayList<>();
    for (Send send : lastOfQueues) {
      if (send instanceof SendByName byName) {
        names.add(byName.name);
      } else if (send instanceof Send.ToPid toPid && toPid.receiver().node().equals(node)) {
        pids.add(toPid.receiver().number());
      }
    }
    return new Addressees(names, pids);
  }

  private void fire(List<Runnable> signals) {
    if (!signals.isEmpty()) {
      router.engine.execute(() -> signals.forEach(Runnable::run));
    }
  }

  /** A later watch may be that of a new holder. Those that come together share a round. */
  private void searchOn(NodeId node) {
    Audience audience = audiences.computeIfAbsent(node, Audience::new);
    if (audience.round == 0) {
      beginRound(audience);
    } else if (!audience.isRoundDue) {
      audience.isRoundDue = true;
      long pause = audience.roundBeganAt + LONGEST_PAUSE - router.engine.nanoTime();
      router.after(pause, () -> sender.step(() -> beginRound(audience)));
    }
  }

  private void beginRound(Audience audience) {
    audience.round++;
    audience.roundBeganAt = router.engine.nanoTime();
    audience.isRoundDue = false;
    order.names().forEach(name -> ask(audience, audience.round, name));
  }

  private void ask(Audience audience, int round, String name) {
    if (isWaiting(name) && audience.round == round && ageOfRound(audience) < ASKING) {
      router.resolver.askIfHeldOn(
          audience.node,
          name,
          answer -> sender.step(() -> onAnswer(audience, round, name, answer)));
    }
  }

  private void onAnswer(Audience audience, int round, String name, Presence answer) {
    if (answer == Presence.HOLDER && isWaiting(name)) {
      order.routeOf(name).searchOn(audience.node);
    }
    if (answer != Presence.NO_HOLDER) {
      long pause =
          Math.clamp(ageOfRound(audience) / 8, HolderChecks.BETWEEN_QUESTIONS, LONGEST_PAUSE);
      router.after(pause, () -> sender.step(() -> ask(audience, round, name)));
    }
  }

  private long ageOfRound(Audience audience) {
    return router.engine.nanoTime() - audience.roundBeganAt;
  }

  private boolean isWaiting(String name) {
    return !over && order.waitsFor(name);
  }

  private boolean isAnother(NodeId node) {
    return !node.equals(router.engine.id());
  }
}
