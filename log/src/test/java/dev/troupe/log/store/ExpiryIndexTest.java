package dev.troupe.log.store;

import static dev.troupe.log.store.Histories.entry;
import static dev.troupe.log.store.Histories.name;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.KeptLimits;
import dev.troupe.state.disk.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpiryIndexTest {
  private static final int LOGS = 64;

  private final OpenStore store = new OpenStore(new MemoryStorage(), 1, 64 << 20, 0);

  /** D3180. Commits wait for the disk behind what a step writes. */
  @Test
  void newRulesSealBusyLogsInStepsNoLargerThanTheSealers() {
    commitToEach(1, 2);
    store.sealAll();
    commitToEach(3, 20);
    Entries entries = store.stripe(0);
    entries.advance();
    var rule = new Cutoff.Rule(name("room"), new KeptLimits(60_000, 1 << 30), true);
    var cutoff = new Cutoff(0, List.of(rule));

    List<Long> steps = new ArrayList<>();
    do {
      long before = entries.bytesTouched();
      var _ = entries.expiries().tidySome(cutoff, cutoff);
      entries.writeChanges();
      steps.add(entries.bytesTouched() - before);
    } while (entries.expiries().isStale() && steps.size() <= LOGS);

    assertThat(entries.expiries().isStale()).isFalse();
    assertThat(steps).hasSizeGreaterThan(4).allMatch(it -> it < 2 * Sealer.BYTES_AT_ONCE);
  }

  private void commitToEach(int first, int last) {
    for (int number = first; number <= last; number++) {
      for (int log = 0; log < LOGS; log++) {
        store.heads().put(0, entry(name("room/" + log), number));
      }
      store.heads().commit();
    }
  }
}
