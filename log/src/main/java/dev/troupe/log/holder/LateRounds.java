package dev.troupe.log.holder;

import dev.troupe.log.time.LogTiming;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The rounds that have been late, each until its {@link QuorumRound#lookAt}. It is a timing wheel,
 * since a seat that is far behind keeps tens of thousands here.
 */
final class LateRounds {
  private final long tickNanos;
  private final List<Queue<QuorumRound>> slots;

  /** The first tick whose rounds have not been taken. */
  private long tick;

  private int size;

  LateRounds(long tickNanos, long now) {
    this.tickNanos = tickNanos;
    long count = LogTiming.SLOWEST_RETRY.toNanos() / tickNanos + 2;
    slots = Stream.<Queue<QuorumRound>>generate(ArrayDeque::new).limit(count).toList();
    tick = Math.floorDiv(now, tickNanos);
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Only in or after {@link #takeDue} of the same moment. */
  void add(QuorumRound round) {
    long due = Math.clamp(Math.floorDiv(round.lookAt, tickNanos), tick, tick + slots.size() - 2);
    slots.get(Math.floorMod(due, slots.size())).add(round);
    size++;
  }

  /** Takes out those that are due by the end of this tick. The action may add them again. */
  void takeDue(long now, Consumer<QuorumRound> action) {
    long next = Math.floorDiv(now, tickNanos) + 1;
    Queue<QuorumRound> due = new ArrayDeque<>();
    for (long at = Math.max(tick, next - slots.size()); at < next; at++) {
      Queue<QuorumRound> slot = slots.get(Math.floorMod(at, slots.size()));
      due.addAll(slot);
      slot.clear();
    }
    tick = Math.max(tick, next);
    size -= due.size();
    due.forEach(action);
  }

  void forEach(Consumer<QuorumRound> action) {
    slots.forEach(slot -> slot.forEach(action));
  }
}
