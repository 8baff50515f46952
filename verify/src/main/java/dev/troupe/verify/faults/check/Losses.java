package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.RunClock;
import dev.troupe.verify.faults.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * When a node or a lease may have been lost: while the cluster first started, from any unplanned
 * fault until after the recovery, and when a node stalled or lacked cores. A drain is no such time.
 */
final class Losses {
  private static final Set<String> HARMLESS = Set.of("DRAIN", "JOIN", "LEAVE", "RESETS");

  private final History history;
  private final List<Span> spans = new ArrayList<>();

  Losses(History history) {
    this.history = history;
    addUntilRecovered(0);
    for (Entry<Fact.Struck> struck : history.all(Fact.Struck.class)) {
      if (!HARMLESS.contains(struck.fact().fault())) {
        addUntilRecovered(struck.time());
      }
    }
    for (Life life : history.nodes()) {
      life.stalls().stream()
          .filter(stall -> stall.length() > Circumstances.HARMLESS_STALL)
          .forEach(
              stall -> spans.add(new Span(stall.from(), stall.to() + Circumstances.AFTERMATH)));
    }
  }

  boolean mayHaveHappenedIn(Span span) {
    return spans.stream().anyMatch(span::meets)
        || lackedCores(new Span(span.from() - Circumstances.AFTERMATH, span.to()));
  }

  /** Whether some node mostly waited for a core, for as long as a lease lasts. */
  private boolean lackedCores(Span span) {
    return history.nodes().stream().anyMatch(life -> life.starved(span) > 3 * RunClock.SECOND);
  }

  private void addUntilRecovered(long from) {
    long recovered =
        history.all(Fact.Recovery.class).stream()
            .filter(entry -> entry.time() > from && entry.fact().succeeded())
            .mapToLong(entry -> entry.time() + 5 * RunClock.SECOND)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    spans.add(new Span(from, recovered));
  }
}
