package dev.troupe.tidewire.load;

import dev.troupe.state.SharedSet;
import dev.troupe.tidewire.ledger.Entry;

/**
 * Measures convergence from outside: all nodes add to a few sets, which lie on different shards,
 * and all subscribe to each. The ledger says when each write was acknowledged, and when each node
 * saw it.
 */
record Probes(Stage stage) {
  private static final int SETS = 32;
  private static final double WRITES_PER_SECOND = 50;

  void run(double from, double until) throws InterruptedException {
    for (int set = 0; set < SETS; set++) {
      set(set).subscribe(change -> change.added().forEach(probe -> enter(probe, false)));
    }
    int nodes = stage.workload().nodesEver();
    for (int probe = stage.index(); probe / WRITES_PER_SECOND < until; probe += nodes) {
      int number = probe;
      if (number / WRITES_PER_SECOND >= from) {
        stage.clock().sleepUntil(number / WRITES_PER_SECOND);
        set((number / nodes + stage.index()) % SETS).add(number).thenRun(() -> enter(number, true));
      }
    }
  }

  private SharedSet<Integer> set(int number) {
    return stage.node().state().set("probes/" + number, Integer.class);
  }

  private void enter(int probe, boolean acknowledged) {
    stage
        .ledger()
        .accept(new Entry.Probe(probe, stage.index(), stage.clock().micros(), acknowledged));
  }
}
