package dev.troupe.verify.faults.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** P4: an acknowledged write is on three nodes, is never lost, and is read once replicas meet. */
final class StateCheck {
  private static final int COPIES = 3;

  private final Verdict verdict = new Verdict("P4 state");
  private final History history;
  private final Circumstances circumstances;
  private final Weather weather;
  private final List<Attempt> attempts;
  private final Map<String, List<Attempt>> byKey;
  private final Map<String, Map<Long, List<Attempt>>> byElement = new HashMap<>();

  /** For an add without an answer, a read that showed it while the cluster was whole. */
  private final Map<Attempt, Reading> sightings = new HashMap<>();

  StateCheck(History history, Circumstances circumstances, Weather weather) {
    this.history = history;
    this.circumstances = circumstances;
    this.weather = weather;
    attempts = Attempt.allIn(history);
    byKey = attempts.stream().collect(groupingBy(it -> it.start().fact().key()));
    byKey.forEach(
        (key, writes) ->
            byElement.put(
                key, writes.stream().collect(groupingBy(it -> it.start().fact().element()))));
  }

  Verdict judge() {
    attempts.forEach(this::checkCopies);
    history.all(Fact.ReadSet.class).forEach(this::checkSet);
    history.all(Fact.ReadCounter.class).forEach(this::checkCounter);
    byElement.values().forEach(elements -> elements.values().forEach(this::countContests));
    verdict.count("disks lost", history.all(Fact.DiskLost.class).size());
    return verdict;
  }

  private void checkCopies(Attempt write) {
    verdict.countIf(write.isAcknowledged(), "writes acknowledged");
    verdict.countIf(write.isRefused(), "refused");
    verdict.countIf(!write.isAcknowledged() && !write.isRefused(), "unknown");
    verdict.countIf(write.isAcknowledged() && write.retries() > 0, "increments settled by a retry");
    // A remove that finds nothing to undo has nothing to store.
    if (write.isAcknowledged() && !write.is("remove") && !write.is("clear")) {
      List<String> disks =
          circumstances.inEarshot(write.machine(), write.span()).stream()
              .filter(machine -> !circumstances.storedNothing(machine, write.span()))
              .toList();
      verdict.demand(
          disks.size() >= COPIES,
          "a write was acknowledged with fewer than 3 disks in reach",
          write,
          "in reach: " + disks);
    }
  }

  private void checkSet(Entry<Fact.ReadSet> entry) {
    Fact.ReadSet fact = entry.fact();
    var read = new Reading(entry, fact.source(), fact.began(), weather, circumstances.clockError());
    Set<Long> seen =
        Circumstances.names(fact.elements()).stream().map(Long::valueOf).collect(toSet());
    Map<Long, List<Attempt>> elements = byElement.getOrDefault(fact.key(), Map.of());
    verdict.count(fact.source().equals("agreed") ? "agreed reads" : "reads");
    for (long element : seen) {
      checkPresent(read, element, elements.getOrDefault(element, List.of()));
    }
    elements.forEach(
        (element, writes) -> {
          if (!seen.contains(element)) {
            checkAbsent(read, writes);
          }
        });
  }

  private void checkPresent(Reading read, long element, List<Attempt> writes) {
    List<Attempt> adds =
        writes.stream().filter(it -> (it.is("add") || it.is("echo")) && read.maySee(it)).toList();
    verdict.demand(
        !adds.isEmpty(), "a read showed what was refused or never written", element, writes, read);
    verdict.demand(
        adds.isEmpty() || !adds.stream().allMatch(add -> isUndone(add, writes, read)),
        "a removed element was read",
        writes,
        read);
    if (writes.size() == 1 && !writes.getFirst().isAcknowledged()) {
      long now = read.entry().time();
      if (!read.source().equals("subscription")
          && weather.isWhole(new Span(read.began(), weather.settled(now)))) {
        sightings.putIfAbsent(writes.getFirst(), read);
      }
    }
  }

  private void checkAbsent(Reading read, List<Attempt> writes) {
    for (Attempt add : writes) {
      if (add.is("add") && writes.stream().noneMatch(it -> read.maySee(it) && mayUndo(it, add))) {
        verdict.demand(!read.mustSee(add), "an acknowledged add is missing", add, writes, read);
        Reading sighting = sightings.get(add);
        if (sighting != null && !read.source().equals("subscription")) {
          verdict.demand(
              read.began() < weather.settled(sighting.entry().time()),
              "connected replicas did not converge",
              add,
              sighting,
              read);
        }
      }
    }
  }

  /** A remove certainly undoes its own node's adds, and those that had reached every home. */
  private boolean isUndone(Attempt add, List<Attempt> writes, Reading read) {
    return add.isAcknowledged()
        && writes.stream()
            .filter(remove -> remove.is("remove"))
            .filter(
                remove ->
                    remove.start().time()
                        >= (remove.start().life() == add.start().life()
                            ? add.span().to()
                            : weather.settled(add.span().to())))
            .anyMatch(read::mustSee);
  }

  private boolean mayUndo(Attempt remove, Attempt add) {
    return remove.is("remove")
        && remove.span().to() >= add.start().time() - circumstances.clockError()
        && !remove.wasApart(add, circumstances);
  }

  private void countContests(List<Attempt> writes) {
    for (Attempt remove : writes) {
      if (remove.is("remove") && remove.isAcknowledged()) {
        verdict.countIf(
            writes.stream()
                .filter(add -> add.is("add") && add.isAcknowledged())
                .anyMatch(
                    add ->
                        add.start().time() < remove.span().to()
                            && remove.wasApart(add, circumstances)),
            "removes against an add across a cut");
      }
    }
  }

  private void checkCounter(Entry<Fact.ReadCounter> entry) {
    Fact.ReadCounter fact = entry.fact();
    var read = new Reading(entry, fact.source(), fact.began(), weather, circumstances.clockError());
    List<Attempt> increments = byKey.getOrDefault(fact.key(), List.of());
    long most = increments.stream().filter(read::maySee).count();
    verdict.count("reads");
    verdict.demand(fact.value() <= most, "an increment counted twice", read, "at most " + most);
    if (fact.value() < increments.stream().filter(Attempt::isAcknowledged).count()) {
      long least = increments.stream().filter(read::mustSee).count();
      verdict.demand(
          fact.value() >= least, "an acknowledged increment is missing", read, "at least " + least);
    }
  }
}
