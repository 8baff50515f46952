package dev.troupe.verify.faults.check;

import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * All readers agree on edits and deletions. Each sees its room as it stood after some step, from
 * the last that was confirmed before it asked to the last that was begun. Nothing excuses another
 * sight.
 */
final class EditCheck {
  /** One room's steps by the times at which they began, and at which they were confirmed. */
  private static final class Steps {
    final TreeMap<Long, Fact.Correcting> begun = new TreeMap<>();
    final TreeMap<Long, Integer> confirmed = new TreeMap<>();
  }

  private final Verdict verdict = new Verdict("Edits");
  private final Map<String, Steps> rooms = new HashMap<>();

  Verdict judge(History history) {
    for (Entry<Fact.Correcting> entry : history.all(Fact.Correcting.class)) {
      stepsOf(entry.fact().room()).begun.put(entry.time(), entry.fact());
      verdict.count(entry.fact().action() + " requests");
    }
    for (Entry<Fact.Corrected> entry : history.all(Fact.Corrected.class)) {
      stepsOf(entry.fact().room()).confirmed.put(entry.time(), entry.fact().step());
      verdict.demand(
          Set.of("accepted", "done").contains(entry.fact().answer()),
          "an author was refused its own post",
          entry);
    }
    history.all(Fact.Proofread.class).forEach(this::check);
    return verdict;
  }

  private void check(Entry<Fact.Proofread> entry) {
    Fact.Proofread seen = entry.fact();
    Steps steps = stepsOf(seen.room());
    var confirmed = steps.confirmed.floorEntry(seen.askedAt());
    int least = confirmed == null ? 0 : confirmed.getValue();
    List<Fact.Correcting> possible =
        steps.begun.headMap(entry.time(), true).reversed().values().stream()
            .takeWhile(it -> it.step() >= least)
            .toList();
    verdict.count("sights of " + seen.source());
    verdict.demand(
        possible.stream().anyMatch(it -> shown(it.texts(), seen.source()).equals(seen.texts())),
        "a reader's " + seen.source() + " differed from the room",
        possible,
        entry);
  }

  private static String shown(String texts, String source) {
    List<String> all = List.of(texts.split(",", -1));
    return source.equals("conversation") ? all.size() + " " + all.getLast() : texts;
  }

  private Steps stepsOf(String room) {
    return rooms.computeIfAbsent(room, _ -> new Steps());
  }
}
