package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;

/** Nodes agree on each view, and stop by themselves if, and only if, the documents say so. */
final class NodeCheck {
  private final Verdict verdict = new Verdict("Nodes");
  private final History history;

  NodeCheck(History history) {
    this.history = history;
  }

  Verdict judge() {
    verdict.count("starts", history.nodes().size());
    var views = new HashMap<Long, Entry<Fact.SawView>>();
    for (Entry<Fact.SawView> view : history.all(Fact.SawView.class)) {
      Entry<Fact.SawView> first = views.computeIfAbsent(view.fact().number(), _ -> view);
      verdict.demand(first.fact().equals(view.fact()), "two views had one number", first, view);
    }
    verdict.count("views", views.size());
    history.all(Fact.NodeFailed.class).forEach(this::checkFailure);
    history.all(Fact.Exited.class).forEach(this::checkExit);
    for (Entry<Fact.ReplacedNodeWatched> watched : history.all(Fact.ReplacedNodeWatched.class)) {
      verdict.demand(watched.fact().stopped(), "a replaced node ran on after the heal", watched);
    }
    for (Entry<Fact.Surprise> surprise : history.all(Fact.Surprise.class)) {
      verdict.demand(
          surprise.life().ended() < surprise.time() + 5 * RunClock.SECOND,
          "a running node threw what no document allows",
          surprise);
    }
    return verdict;
  }

  private void checkFailure(Entry<Fact.NodeFailed> failure) {
    boolean removed = failure.fact().why().contains("removed");
    verdict.countIf(removed, "stopped on being removed");
    boolean replaced = failure.fact().why().contains("replaced") && wasReplaced(failure.life());
    verdict.countIf(replaced, "stopped on being replaced");
    verdict.demand(
        removed || replaced || hadFullDisk(failure.life().machine(), failure.time()),
        "a node failed",
        failure);
  }

  private void checkExit(Entry<Fact.Exited> exit) {
    verdict.demand(
        history.all(Fact.NodeFailed.class).stream()
            .filter(failure -> failure.life().machine().equals(exit.fact().machine()))
            .anyMatch(failure -> Math.abs(exit.time() - failure.time()) < 60 * RunClock.SECOND),
        "a node's JVM ended for no reason",
        exit);
  }

  private boolean wasReplaced(Life life) {
    return history
        .during(Circumstances.presence(life), Fact.Replaced.class)
        .anyMatch(entry -> entry.fact().machine().equals(life.machine()));
  }

  private boolean hadFullDisk(String machine, long time) {
    return history.all(Fact.DiskWasFull.class).stream()
        .filter(full -> full.fact().machine().equals(machine))
        .anyMatch(
            it -> new Span(it.fact().asked(), it.time() + 10 * RunClock.SECOND).contains(time));
  }
}
