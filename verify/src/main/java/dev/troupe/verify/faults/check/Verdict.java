package dev.troupe.verify.faults.check;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a history shows of one promise: the cases that put it to the test, and the violations. */
public final class Verdict {
  private static final int SHOWN_OF_EACH = 2;

  private final String promise;
  private final Map<String, Long> cases = new TreeMap<>();
  private final Map<String, Integer> violations = new LinkedHashMap<>();
  private final List<String> evidence = new ArrayList<>();
  private boolean restsOnStarvation;

  Verdict(String promise) {
    this.promise = promise;
  }

  /** Such as {@code P1 order}. */
  public String promise() {
    return promise;
  }

  /** Whether nothing was found against it. */
  public boolean holds() {
    return violations.isEmpty();
  }

  /** False if it holds only because nodes lacked cores, which could also hide a bug. */
  public boolean isJudged() {
    return !holds() || !restsOnStarvation;
  }

  /** How often each kind of case came up. */
  public Map<String, Long> cases() {
    return cases;
  }

  void count(String kind, long more) {
    cases.merge(kind, more, Long::sum);
  }

  void count(String kind) {
    count(kind, 1);
  }

  void countIf(boolean cameUp, String kind) {
    count(kind, cameUp ? 1 : 0);
  }

  /** Counts a case that nothing but a want of cores explains. */
  void countStarvedIf(boolean cameUp, String kind) {
    countIf(cameUp, kind);
    restsOnStarvation |= cameUp;
  }

  /** Unless {@code fine}, notes a violation with the events that show it. */
  void demand(boolean fine, String violation, Object... events) {
    if (!fine && violations.merge(violation, 1, Integer::sum) <= SHOWN_OF_EACH) {
      evidence.add("  ! " + violation);
      Stream.of(events)
          .flatMap(
              event -> event instanceof List<?> some ? some.stream().limit(6) : Stream.of(event))
          .forEach(event -> evidence.add("      " + event));
    }
  }

  @Override
  public String toString() {
    boolean tested = cases.values().stream().anyMatch(count -> count > 0);
    String outcome =
        !holds() ? "VIOLATED" : !isJudged() ? "NOT JUDGED" : tested ? "holds" : "not tested";
    String counts =
        cases.entrySet().stream()
            .map(kind -> "%,d %s".formatted(kind.getValue(), kind.getKey()))
            .collect(Collectors.joining("; "));
    var lines = new ArrayList<>(List.of("%-14s %-10s %s".formatted(promise, outcome, counts)));
    violations.forEach((what, times) -> lines.add("  %,d times: %s".formatted(times, what)));
    lines.addAll(evidence);
    return String.join("\n", lines);
  }
}
