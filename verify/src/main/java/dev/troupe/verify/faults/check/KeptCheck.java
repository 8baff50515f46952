package dev.troupe.verify.faults.check;

import static java.util.stream.Collectors.groupingBy;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Life;
import dev.troupe.verify.faults.history.Span;
import java.util.List;
import java.util.Map;

/** A confirmed stop lasts until the next start, and a confirmed start until the next stop. */
final class KeptCheck {
  private final Verdict verdict = new Verdict("Kept");
  private final History history;
  private final long clockError;
  private final long end;

  KeptCheck(History history, Circumstances circumstances) {
    this.history = history;
    clockError = circumstances.clockError();
    end = history.nodes().stream().mapToLong(Life::ended).max().orElse(0);
  }

  Verdict judge() {
    Map<String, List<Entry<Fact.Holding>>> proofs =
        history.all(Fact.Holding.class).stream().collect(groupingBy(it -> it.fact().name()));
    history.all(Fact.Keeping.class).stream()
        .collect(groupingBy(it -> it.fact().name()))
        .forEach((name, steps) -> check(steps, proofs.getOrDefault(name, List.of())));
    return verdict;
  }

  private void check(List<Entry<Fact.Keeping>> steps, List<Entry<Fact.Holding>> proofs) {
    for (int index = 0; index < steps.size(); index++) {
      Entry<Fact.Keeping> step = steps.get(index);
      if (step.fact().step().equals("stopped")) {
        long next = index + 1 < steps.size() ? steps.get(index + 1).time() : Weather.NEVER;
        var stopped = new Span(step.time() + clockError, next - clockError);
        List<Entry<Fact.Holding>> within =
            proofs.stream()
                .filter(proof -> stopped.covers(new Span(proof.fact().since(), proof.time())))
                .toList();
        verdict.count("stops");
        verdict.demand(within.isEmpty(), "a stopped process ran", step, within, steps);
      }
    }
    Entry<Fact.Keeping> last = steps.getLast();
    if (last.fact().step().equals("started") && last.time() < end - ProgressCheck.FINALE) {
      verdict.count("left running");
      verdict.countIf(steps.size() > 2, "of them after a stop");
      verdict.demand(
          !proofs.isEmpty() && proofs.getLast().time() > end - ProgressCheck.FINALE / 2,
          "a started process was not running at the end",
          steps.reversed(),
          proofs.reversed());
    }
  }
}
