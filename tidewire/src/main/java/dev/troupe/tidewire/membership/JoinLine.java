package dev.troupe.tidewire.membership;

import dev.troupe.tidewire.membership.ClerkMessage.Amend;
import dev.troupe.tidewire.stays.Verdict.Denied;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Gives a clerk's joins their turns, as many at a time as are answered promptly. The rest wait
 * here, where they cost nothing and can still be refused. A join that outlasts its sender's
 * patience is repeated, and a crowd of those leaves no time for any that could succeed.
 */
final class JoinLine {
  /** A join weighs 1, and so much more unless it shares the write of its room's list. */
  private static final int WRITE_OF_A_LIST = 15;

  /**
   * In a cluster of three. A larger one's nodes have fewer clerks, and each of those as much more,
   * or one whose node is only slow would refuse its ordinary flow.
   */
  private static final int LEAST_WINDOW = 192;

  private static final int FIRST_WINDOW = 1024;
  private static final int MOST_WINDOW = 65_536;
  private static final int MOST_WAITING = 8192;

  /** Each join that is answered sooner makes room for more, while others wait. */
  private static final long PROMPT = Duration.ofMillis(300).toNanos();

  /** Each that takes longer leaves room for fewer. */
  private static final long SLOW = Duration.ofMillis(600).toNanos();

  /** By then it waits for a fault to pass, and must not keep others out. */
  private static final long STUCK = Duration.ofSeconds(2).toNanos();

  private record Waiter(Amend join, long until) {}

  private record Turn(List<String> rooms, long since) {}

  private final LongSupplier clock;
  private final IntSupplier members;

  /** By user, since those of one share a pass. */
  private final SequencedMap<String, List<Waiter>> waiting = new LinkedHashMap<>();

  /** By user, oldest first. */
  private final SequencedMap<String, Turn> turns = new LinkedHashMap<>();

  /** How many joins of each have their turn. */
  private final Map<String, Integer> rooms = new HashMap<>();

  private int waiters;
  private int openJoins;
  private double window = FIRST_WINDOW;

  JoinLine(LongSupplier clock, IntSupplier members) {
    this.members = members;
    this.clock = clock;
  }

  void add(Amend join) {
    if (waiters == MOST_WAITING) {
      join.reply().send(Denied.OVERLOADED);
      return;
    }
    waiters++;
    var waiter = new Waiter(join, clock.getAsLong() + join.patience() / 2);
    waiting.computeIfAbsent(join.user(), _ -> new ArrayList<>(2)).add(waiter);
  }

  /** The joins of the next user whose turn has come, or none. */
  List<Amend> next() {
    while (weight() < window
        && waiting.pollFirstEntry() instanceof Map.Entry<String, List<Waiter>> it) {
      long now = clock.getAsLong();
      List<Waiter> joins = it.getValue();
      refuseLate(joins, now);
      if (!joins.isEmpty()) {
        waiters -= joins.size();
        return beginTurn(it.getKey(), joins.stream().map(Waiter::join).toList(), now);
      }
    }
    return List.of();
  }

  /** The user has no errand without an answer. */
  void onAnswered(String user) {
    if (turns.get(user) instanceof Turn turn) {
      long time = clock.getAsLong() - turn.since();
      int sign = time > SLOW ? -1 : time < PROMPT && waiters > 0 ? 1 : 0;
      int least = LEAST_WINDOW * Math.clamp(members.getAsInt(), 3, Memberships.CLERKS) / 3;
      window = Math.clamp(window + sign * endTurn(user) / 2.0, least, MOST_WINDOW);
    }
  }

  /** Returns the weight that has gone. Unlike an answer, it says nothing of the pace. */
  int endTurn(String user) {
    int before = weight();
    if (turns.remove(user) instanceof Turn turn) {
      openJoins -= turn.rooms().size();
      turn.rooms().forEach(room -> rooms.compute(room, (_, n) -> n == 1 ? null : n - 1));
    }
    return before - weight();
  }

  /** Call it a few times a second. */
  void expire() {
    long now = clock.getAsLong();
    while (!turns.isEmpty() && now - turns.firstEntry().getValue().since() > STUCK) {
      onAnswered(turns.firstEntry().getKey());
    }
    waiting.values().forEach(joins -> refuseLate(joins, now));
    waiting.values().removeIf(List::isEmpty);
  }

  Optional<String> firstUser() {
    return waiting.isEmpty() ? Optional.empty() : Optional.of(waiting.firstEntry().getKey());
  }

  boolean isEmpty() {
    return waiters == 0;
  }

  private int weight() {
    return openJoins + WRITE_OF_A_LIST * rooms.size();
  }

  private List<Amend> beginTurn(String user, List<Amend> joins, long now) {
    Turn turn = turns.computeIfAbsent(user, _ -> new Turn(new ArrayList<>(joins.size()), now));
    for (Amend join : joins) {
      String room = join.intent().effect().room();
      turn.rooms().add(room);
      rooms.merge(room, 1, Integer::sum);
    }
    openJoins += joins.size();
    return joins;
  }

  private void refuseLate(List<Waiter> joins, long now) {
    for (int i = joins.size() - 1; i >= 0; i--) {
      if (now - joins.get(i).until() > 0) {
        waiters--;
        joins.remove(i).join().reply().send(Denied.OVERLOADED);
      }
    }
  }
}
