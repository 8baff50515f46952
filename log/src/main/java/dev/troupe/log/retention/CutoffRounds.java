package dev.troupe.log.retention;

import dev.troupe.log.wire.Cutoff;
import dev.troupe.log.wire.LogMessage.Time;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The cutoffs for which this node has asked the members whether it has missed something.
 *
 * <p><b>Invariant:</b> a cutoff is confirmed only once most members have answered a question that
 * was asked after it was noted, none of them with a newer view, and its rules are still this
 * node's. So no limit was raised before its time in a view that most members had.
 */
final class CutoffRounds {
  private record Round(Cutoff noted, long askedAt, Set<String> heard, Consumer<Boolean> then) {}

  /** Bounded by {@link #giveUpThrough}. */
  private final List<Round> open = new ArrayList<>();

  private Set<String> members = Set.of();
  private long viewNumber;

  void onView(long number, Set<String> names) {
    viewNumber = number;
    members = names;
  }

  /** No earlier question may have that {@code askedAt}. */
  void begin(Cutoff noted, long askedAt, Consumer<Boolean> then) {
    assert open.isEmpty() || open.getLast().askedAt() < askedAt : "an earlier answer would count";
    open.add(new Round(noted, askedAt, new HashSet<>(), then));
  }

  /** {@code rules} are those that this node has now. */
  void onTime(String node, Time answer, List<Cutoff.Rule> rules) {
    end(false, round -> answer.view() > viewNumber || !round.noted().rules().equals(rules));
    for (Round round : open) {
      if (answer.askedAt() >= round.askedAt()) {
        round.heard().add(node);
      }
    }
    end(true, it -> 2 * it.heard().stream().filter(members::contains).count() > members.size());
  }

  void giveUpThrough(long askedAt) {
    end(false, round -> round.askedAt() <= askedAt);
  }

  private void end(boolean isConfirmed, Predicate<Round> which) {
    List<Round> ended = open.stream().filter(which).toList();
    open.removeIf(which);
    ended.forEach(round -> round.then().accept(isConfirmed));
  }
}
