package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.Fact.Writing.EVERY_ENTRY;
import static dev.troupe.verify.faults.history.RunClock.SECOND;
import static java.util.stream.Collectors.groupingBy;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * P4 for registers, flags and maps: a value goes only by a write that may have seen it, stays away
 * after one that must have, and replicas end up alike. A register or flag is a map of one entry.
 */
final class ValueCheck {
  /** A whole stretch this long has room for replicas to converge. */
  private static final long CALM = 5 * SECOND;

  /**
   * A {@code set} or an {@code enable}.
   *
   * @param shown how a read shows it
   * @param mayUndo the writes that may have taken it away
   * @param mustUndo those of them that had to
   */
  private record Value(
      Attempt write, String shown, List<Attempt> mayUndo, List<Attempt> mustUndo) {}

  private final Verdict verdict = new Verdict("P4 values");
  private final History history;
  private final Circumstances circumstances;
  private final Weather weather;

  ValueCheck(History history, Circumstances circumstances, Weather weather) {
    this.history = history;
    this.circumstances = circumstances;
    this.weather = weather;
  }

  Verdict judge() {
    Map<String, List<Attempt>> writes =
        Attempt.allIn(history).stream()
            .filter(Attempt::isOfValue)
            .collect(groupingBy(it -> it.start().fact().key()));
    history.all(Fact.ReadValues.class).stream()
        .collect(groupingBy(it -> it.fact().key()))
        .forEach((key, reads) -> checkKey(writes.getOrDefault(key, List.of()), reads));
    return verdict;
  }

  private void checkKey(List<Attempt> writes, List<Entry<Fact.ReadValues>> reads) {
    verdict.count("writes acknowledged", writes.stream().filter(Attempt::isAcknowledged).count());
    List<Value> values =
        writes.stream().filter(it -> !it.is("clear")).map(it -> valueOf(it, writes)).toList();
    Map<String, List<Value>> byText = values.stream().collect(groupingBy(Value::shown));
    for (Entry<Fact.ReadValues> entry : reads) {
      Fact.ReadValues fact = entry.fact();
      var read =
          new Reading(entry, fact.source(), fact.began(), weather, circumstances.clockError());
      Set<String> seen = Circumstances.names(fact.values());
      verdict.count("reads");
      seen.forEach(text -> checkPresent(read, text, byText.getOrDefault(text, List.of())));
      checkAbsent(read, values.stream().filter(it -> !seen.contains(it.shown)).toList());
    }
    checkAgreement(writes, reads);
  }

  private Value valueOf(Attempt write, List<Attempt> writes) {
    List<Attempt> rivals =
        writes.stream()
            .filter(it -> !it.equals(write) && !it.is("enable") && !it.isRefused())
            .filter(it -> entryOf(it) == entryOf(write) || entryOf(it) == EVERY_ENTRY)
            .filter(it -> it.span().to() >= write.start().time() - circumstances.clockError())
            .toList();
    List<Attempt> mayUndo =
        rivals.stream().filter(it -> !it.wasApart(write, circumstances)).toList();
    List<Attempt> mustUndo = mayUndo.stream().filter(it -> mustUndo(it, write)).toList();
    verdict.countIf(!mustUndo.isEmpty(), "values that had to go");
    verdict.countIf(
        write.isAcknowledged() && mayUndo.isEmpty() && !rivals.isEmpty(),
        "that had to outlive a write across a cut");
    String shown =
        write.is("enable")
            ? Fact.ReadValues.ENABLED
            : entryOf(write) + "=" + write.start().fact().write();
    return new Value(write, shown, mayUndo, mustUndo);
  }

  /**
   * A write undoes its own node's earlier ones, and those that had reached every home. A {@code
   * set} is made even with no home in reach, so for it the cluster must have been whole.
   */
  private boolean mustUndo(Attempt later, Attempt write) {
    if (!write.isAcknowledged() || !later.isAcknowledged()) {
      return false;
    }
    long began = later.start().time();
    if (later.start().life() == write.start().life()) {
      return began > (entryOf(later) == EVERY_ENTRY ? write.span().to() : write.start().time());
    }
    return began >= weather.settled(write.span().to())
        && (later.is("clear") || weather.isWhole(later.span()));
  }

  private void checkPresent(Reading read, String text, List<Value> candidates) {
    List<Value> made = candidates.stream().filter(it -> read.maySee(it.write)).toList();
    verdict.demand(!made.isEmpty(), "a read showed what was refused or never written", text, read);
    if (!made.isEmpty()) {
      verdict.demand(
          made.stream().anyMatch(it -> it.mustUndo.stream().noneMatch(read::mustSee)),
          "an overwritten, disabled or removed value was read",
          made.getLast().write,
          made.getLast().mustUndo,
          read);
    }
  }

  /**
   * A value may be missing for a write that is itself accounted for: one that only removes, that is
   * shown, that need not be, or that is missing for such a write. So two cannot excuse each other.
   */
  private void checkAbsent(Reading read, List<Value> absent) {
    List<Value> due = absent.stream().filter(it -> read.mustSee(it.write)).toList();
    var unexplained = new HashSet<Long>();
    due.forEach(value -> unexplained.add(idOf(value.write)));
    for (int before = -1; before != unexplained.size(); ) {
      before = unexplained.size();
      for (Value value : due.reversed()) {
        if (value.mayUndo.stream()
            .anyMatch(it -> read.maySee(it) && !unexplained.contains(idOf(it)))) {
          unexplained.remove(idOf(value.write));
        }
      }
    }
    for (Value value : due) {
      verdict.demand(
          !unexplained.contains(idOf(value.write)),
          "an acknowledged value was dropped",
          value.write,
          value.mayUndo,
          read);
    }
  }

  /**
   * Once a key's last write has settled, all reads are alike for good. If any outcome is unknown, a
   * disk may still bring or take that write, so they are alike only while the cluster stays whole.
   */
  private void checkAgreement(List<Attempt> writes, List<Entry<Fact.ReadValues>> reads) {
    long quiet = writes.stream().mapToLong(Attempt::over).max().orElse(0);
    boolean decided = writes.stream().allMatch(it -> it.isAcknowledged() || it.isRefused());
    List<Entry<Fact.ReadValues>> late =
        reads.stream()
            .filter(it -> !it.fact().source().equals("subscription"))
            .filter(it -> it.fact().began() >= weather.settled(quiet))
            .toList();
    for (int index = 1; index < late.size(); index++) {
      Entry<Fact.ReadValues> one = late.get(index - 1);
      Entry<Fact.ReadValues> next = late.get(index);
      long began = Math.min(one.fact().began(), next.fact().began());
      if (decided
          || (weather.settled(began - CALM) <= began
              && weather.isWhole(new Span(began - CALM, next.time())))) {
        verdict.count("pairs of reads that had to agree");
        verdict.demand(
            one.fact().values().equals(next.fact().values()), "replicas disagree", one, next);
      }
    }
  }

  private static long entryOf(Attempt write) {
    return write.start().fact().element();
  }

  private static long idOf(Attempt write) {
    return write.start().fact().write();
  }
}
