package dev.troupe.names.keeping;

import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Site;
import dev.troupe.names.site.Timeouts;
import dev.troupe.names.wire.Question;
import dev.troupe.process.time.Clock;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks after the senders that wait while a kept process ends, in a move, a stop, a passivation or
 * a crash. If the application makes that slow, their messages would expire. So their nodes are told
 * at each look to keep them, for as long as the process may take to stop. The delays of a fault
 * earn no such reprieve, since a message must then still have its fate within 15 s.
 *
 * <p>Nor may they wait too long for the last sends of a process that is dead, which can be for a
 * name that is out of reach. Those are then dropped. Last sends that wait for a slow receiver are
 * not, and earn a reprieve for as long as they wait. So do those of a process that was slow to end,
 * until they have had a time of their own.
 */
final class Vigil {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);

  /** Senders may have waited 7 s when the hook begins, so one of under 2 s ends in time. */
  private static final int LOOKS_AT_A_HOOK = 5;

  private static final long LONGEST_WAIT = Seeker.PATIENCE.minusSeconds(3).toNanos();

  /** No fault holds a write or a message up for over 5 s, so after that it is slow to decode. */
  private static final int LOOKS_AT_TRANSIT = 11;

  /** Messages that were turned away expire 4.5 s after the death, before that is known. */
  private static final int LOOKS_AT_TRANSIT_IN_DOUBT = 7;

  private final Ward ward;
  private final Site site;

  /** The sender that has waited longest, and since when. */
  private @Nullable Asker first;

  private long since;
  private boolean wasDead;
  private int looksAtHook;
  private int looksAtTransit;

  Vigil(Ward ward) {
    this.ward = ward;
    site = ward.keeper.site;
  }

  void start() {
    ward.hasVigil = true;
    follow(ward.waitingSenders());
  }

  private void follow(List<Asker> senders) {
    if (!senders.getFirst().equals(first)) {
      first = senders.getFirst();
      since = site.now();
      wasDead = false;
    }
    site.after(BETWEEN_LOOKS, this::look);
  }

  private void look() {
    List<Asker> senders = ward.waitingSenders();
    if (senders.isEmpty() || !ward.isEnding()) {
      ward.hasVigil = false;
      return;
    }
    follow(senders);
    long waited = site.now() - since;
    looksAtHook = ward.worker() instanceof Worker it && it.isInStopHook() ? looksAtHook + 1 : 0;
    looksAtTransit = awaitsTransit() ? looksAtTransit + 1 : 0;
    boolean isPaced = ward.worker() instanceof Worker it && it.hasPacedLastSends();
    boolean awaitsRoom = isPaced || (awaitsTransit() && hasPacedPredecessor());
    boolean isSlow = looksAtHook >= LOOKS_AT_A_HOOK || looksAtTransit >= LOOKS_AT_TRANSIT;
    boolean hasTime =
        waited - Timeouts.STOP_HOOK.toNanos() < Clock.nanos(ward.kind.options.stopTimeout());
    boolean isFresh = ward.worker() instanceof Worker it && it.hasFreshLastSends();
    boolean hasDiedLate = isFresh && waited >= LONGEST_WAIT;
    boolean isEarned = awaitsRoom || isInLastTry() || ((isSlow || hasDiedLate) && hasTime);
    boolean mayBeSlow = looksAtTransit >= LOOKS_AT_TRANSIT_IN_DOUBT;
    boolean mayBeEarned = (isFresh || mayBeSlow) && hasTime;
    if ((isEarned || mayBeEarned) && ward.keeper.directory.holds(ward)) {
      var reprieve = new Question.Reprieve(ward.name(), !isEarned);
      senders.stream().map(Asker::node).distinct().forEach(node -> site.tell(node, reprieve));
    }
    if (ward.worker() instanceof Worker last) {
      if (wasDead && waited >= LONGEST_WAIT) {
        last.makeWay();
      }
      wasDead = !last.isAlive();
    }
  }

  private boolean isInLastTry() {
    return ward.isCommitted()
        && ward.worker() instanceof Worker it
        && it.isAlive()
        && !it.isInStopHook();
  }

  private boolean hasPacedPredecessor() {
    return ward.keeper.predecessors.of(ward.name()).stream().anyMatch(Worker::hasPacedLastSends);
  }

  /** Whether it waits for what the process has sent or written. */
  private boolean awaitsTransit() {
    return ward.phase instanceof Departure departure && departure.awaitsTransit();
  }
}
