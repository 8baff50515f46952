package dev.troupe.cluster.remote;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How many messages of each sender are in {@link HeldFrames}, and the steps that wait for there to
 * be none. The lock of those frames guards this.
 */
final class HeldSenders {
  private static final class Tally {
    int messages;
    final List<Runnable> waiting = new ArrayList<>(0);
  }

  private final Map<Long, Tally> tallies = new LinkedHashMap<>();
  private final List<Runnable> due = new ArrayList<>();

  void onHeld(long sender) {
    tallies.computeIfAbsent(sender, _ -> new Tally()).messages++;
  }

  void onGone(long sender) {
    if (tallies.get(sender) instanceof Tally tally && --tally.messages == 0) {
      tallies.remove(sender);
      due.addAll(tally.waiting);
    }
  }

  void onAllGone() {
    tallies.values().forEach(tally -> due.addAll(tally.waiting));
    tallies.clear();
  }

  /** Returns false if there is nothing to wait for, and the caller must run the step. */
  boolean await(long sender, Runnable step) {
    return tallies.get(sender) instanceof Tally tally && tally.waiting.add(step);
  }

  /** Call this once the messages that have gone are delivered, or their loss is signalled. */
  void runDueSteps() {
    if (!due.isEmpty()) {
      List<Runnable> steps = List.copyOf(due);
      due.clear();
      steps.forEach(Runnable::run);
    }
  }
}
