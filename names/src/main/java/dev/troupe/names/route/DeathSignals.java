package dev.troupe.names.route;

import dev.troupe.names.route.Resolver.Presence;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The signals of a process that has died while sends of it were waiting. The sender's lock guards
 * this.
 *
 * <p>Invariant: a node is told of the death only when no waiting send is for one of its pids, or by
 * a name that one of its processes held at the death. So the news overtakes no message to a watcher.
 *
 * <p>It is not late either, however long a look-up takes. Each watching node is asked whether it
 * has the holder. If not, it is told at once. If so, the holder is found, and the messages go first.
 */
final class DeathSignals {
  /** One watching node. */
  private final class Audience {
    final NodeId node;
    final List<Runnable> signals = new ArrayList<>(1);

    /** Its processes that may have a send waiting. */
    final ArrayDeque<Pid<?>> pids;

    /** The names that may have a send waiting, and that it has not denied holding. */
    final SequencedSet<String> names = new LinkedHashSet<>(order.names());

    /** Those of the names about which a question is open or due. */
    final Set<String> asked = new HashSet<>(2);

    Audience(NodeId node) {
      this.node = node;
      pids = new ArrayDeque<>(order.pidsOn(node));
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

  /** The nodes whose signals are waiting. */
  private final Map<NodeId, Audience> waiting = new LinkedHashMap<>(2);

  private final List<Runnable> afterAll = new ArrayList<>(1);
  private boolean over;

  DeathSignals(Router router, Sender sender, SendOrder order) {
    this.router = router;
    this.sender = sender;
    this.order = order;
  }

  void add(NodeId node, Runnable signals) {
    Audience audience = waiting.computeIfAbsent(node, Audience::new);
    audience.signals.add(signals);
    for (String name : audience.names) {
      if (audience.asked.add(name)) {
        ask(audience, name);
      }
    }
  }

  /** {@code then} waits for all sends, to whichever node. */
  void addLast(Runnable then) {
    afterAll.add(then);
  }

  boolean areWaiting() {
    return !waiting.isEmpty();
  }

  /** Call this after every change. {@code isOver} says that all sends have left or been dropped. */
  void advance(boolean isOver) {
    over = isOver;
    for (var audiences = waiting.values().iterator(); audiences.hasNext(); ) {
      Audience audience = audiences.next();
      if (over || audience.isClear()) {
        audiences.remove();
        audience.signals.forEach(router.engine::execute);
      }
    }
    if (over) {
      afterAll.forEach(router.engine::execute);
      afterAll.clear();
    }
  }

  private void ask(Audience audience, String name) {
    if (!over && order.waitsFor(name)) {
      router.resolver.askIfHeldOn(
          audience.node, name, answer -> sender.step(() -> onAnswer(audience, name, answer)));
    }
  }

  private void onAnswer(Audience audience, String name, Presence answer) {
    if (answer == Presence.HOLDER && order.waitsFor(name)) {
      order.routeOf(name).searchOn(audience.node);
    }
    switch (answer) {
      case NO_HOLDER -> audience.names.remove(name);
      // The end of the stream has signalled its watchers. A new watch asks again.
      case OUT_OF_REACH -> audience.asked.remove(name);
      case HOLDER, UNSURE ->
          router.after(
              HolderChecks.BETWEEN_QUESTIONS, () -> sender.step(() -> ask(audience, name)));
    }
  }
}
