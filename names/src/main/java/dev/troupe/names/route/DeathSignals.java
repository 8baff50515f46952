package dev.troupe.names.route;

import dev.troupe.names.route.Resolver.Presence;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The signals of a process that has died while sends of it were waiting. The sender's lock guards
 * this.
 *
 * <p>Invariant: a node is told of the death only when no waiting send is for one of its pids, or by
 * a name that one of its processes held at the death. So the news overtakes no message to a
 * watcher.
 *
 * <p>The news does not wait for look-ups, which may take 10 s. Each watching node is asked whether
 * it has the holder. If not, it is told at once. If so, the holder is found, and the messages go
 * first. That takes two round trips. Over a link that is too slow for those, the watchers get
 * {@link Reason#NO_CONNECTION} in time instead. That does not say that the process is dead, so
 * messages may still follow it, and none has to be dropped.
 */
final class DeathSignals {
  /** A signal is due within 5 s, and a stream may take 4 s over it before it is ended. */
  private static final long FOR_ANOTHER_NODE = Duration.ofSeconds(1).toNanos();

  private record Signals(Reason reason, Consumer<Reason> fire) {}

  /** One watching node, while its signals wait. */
  private final class Audience {
    final NodeId node;
    final List<Signals> signals = new ArrayList<>(1);
    final Alarm deadline;

    /** Its processes that may have a send waiting. */
    final ArrayDeque<Pid<?>> pids;

    /** The names that may have a send waiting, and that it has not denied holding. */
    final SequencedSet<String> names = new LinkedHashSet<>(order.names());

    Audience(NodeId node) {
      this.node = node;
      pids = new ArrayDeque<>(order.pidsOn(node));
      long patience = isAnother(node) ? FOR_ANOTHER_NODE : NameMonitor.PATIENCE;
      deadline = router.after(patience, () -> sender.step(() -> giveUp(this)));
    }

    boolean isClear() {
      while (!pids.isEmpty() && !order.waitsFor(pids.getFirst())) {
        pids.removeFirst();
      }
      while (!names.isEmpty() && !order.waitsFor(names.getFirst())) {
        names.removeFirst();
      }
      return pids.isEmpty() && names.isEmpty();
    }
  }

  private final Router router;
  private final Sender sender;
  private final SendOrder order;
  private final Map<NodeId, Audience> waiting = new LinkedHashMap<>(2);
  private final List<Runnable> afterAll = new ArrayList<>(1);

  DeathSignals(Router router, Sender sender, SendOrder order) {
    this.router = router;
    this.sender = sender;
    this.order = order;
  }

  void add(NodeId node, Reason reason, Consumer<Reason> fire) {
    Audience audience = waiting.computeIfAbsent(node, Audience::new);
    audience.signals.add(new Signals(reason, fire));
    if (audience.signals.size() == 1) {
      audience.names.forEach(name -> ask(audience, name));
    }
  }

  /** {@code then} waits for all sends, to whichever node. */
  void addLast(Runnable then) {
    afterAll.add(then);
  }

  boolean areWaiting() {
    return !waiting.isEmpty();
  }

  List<NodeId> otherNodesWaiting() {
    return waiting.keySet().stream().filter(this::isAnother).toList();
  }

  /** Call this after every change. {@code isOver} says that all sends have left or been dropped. */
  void advance(boolean isOver) {
    for (var audiences = waiting.values().iterator(); audiences.hasNext(); ) {
      Audience audience = audiences.next();
      if (isOver || audience.isClear()) {
        audiences.remove();
        audience.deadline.cancel();
        router.engine.execute(() -> audience.signals.forEach(it -> it.fire.accept(it.reason)));
      }
    }
    if (isOver) {
      afterAll.forEach(router.engine::execute);
      afterAll.clear();
    }
  }

  private void ask(Audience audience, String name) {
    if (waitsFor(audience, name)) {
      router.resolver.askIfHeldOn(
          audience.node, name, answer -> sender.step(() -> onAnswer(audience, name, answer)));
    }
  }

  private void onAnswer(Audience audience, String name, Presence answer) {
    if (answer == Presence.HOLDER && waitsFor(audience, name)) {
      order.routeOf(name).searchOn(audience.node);
    }
    if (answer == Presence.NO_HOLDER) {
      audience.names.remove(name);
    } else {
      router.after(HolderChecks.BETWEEN_QUESTIONS, () -> sender.step(() -> ask(audience, name)));
    }
  }

  private void giveUp(Audience audience) {
    if (waiting.remove(audience.node, audience)) {
      router.engine.execute(
          () -> audience.signals.forEach(it -> it.fire.accept(Reason.NO_CONNECTION)));
    }
  }

  private boolean waitsFor(Audience audience, String name) {
    return waiting.get(audience.node) == audience && order.waitsFor(name);
  }

  private boolean isAnother(NodeId node) {
    return !node.equals(router.engine.id());
  }
}
