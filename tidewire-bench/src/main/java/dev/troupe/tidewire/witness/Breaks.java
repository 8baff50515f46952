package dev.troupe.tidewire.witness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The deliveries on one node that broke their room's sequence or their tag. Not a hot path. */
public final class Breaks {
  private static final int MAX_EXAMPLES = 10;
  private static final int MAX_HOLES = 1000;

  /** A longer jump is a wrong position, and says nothing of how much is lost. */
  private static final int LONGEST_HOLE = 100_000;

  /** The totals so far, and the first few cases in words. */
  public record Totals(
      long lost, long duplicated, long reordered, long corrupted, List<String> examples) {}

  private record Hole(Tally tally, int room, long first, long last) {}

  private final Deque<Hole> holes = new ArrayDeque<>();
  private final List<String> examples = new ArrayList<>();
  private long lost;
  private long duplicated;
  private long reordered;
  private long corrupted;

  /** The totals so far. */
  public synchronized Totals totals() {
    return new Totals(lost, duplicated, reordered, corrupted, List.copyOf(examples));
  }

  /** The posts in between count as lost, unless they turn up later. */
  synchronized void skipped(Tally tally, int room, long last, long number) {
    lost += number - last > LONGEST_HOLE ? 1 : number - last - 1;
    remember(new Hole(tally, room, last + 1, number - 1));
    note(tally, room, "post %d follows %d".formatted(number, last));
  }

  synchronized void wentBack(Tally tally, int room, long last, long number) {
    note(tally, room, "post %d follows %d".formatted(number, last));
    for (Hole hole : holes) {
      if (hole.tally == tally && hole.room == room && hole.first <= number && number <= hole.last) {
        holes.remove(hole);
        remember(new Hole(tally, room, hole.first, number - 1));
        remember(new Hole(tally, room, number + 1, hole.last));
        lost = Math.max(0, lost - 1);
        reordered++;
        return;
      }
    }
    duplicated++;
  }

  /** Nobody can tell how much was lost, so it counts as one. */
  synchronized void changedEpoch(Tally tally, int room) {
    lost++;
    note(tally, room, "the epoch changed without a gap");
  }

  synchronized void corrupted(Tally tally, int room, long number) {
    corrupted++;
    note(tally, room, "post %d is not what was posted".formatted(number));
  }

  /** No client of a workload is away for a thousand of its user's leaves. */
  synchronized void forgotStays(Tally tally) {
    if (examples.size() < MAX_EXAMPLES) {
      examples.add("a client of user %d was told stays_forgotten".formatted(tally.userNumber()));
    }
  }

  private void remember(Hole hole) {
    if (hole.first <= hole.last) {
      if (holes.size() == MAX_HOLES) {
        holes.removeLast();
      }
      holes.addFirst(hole);
    }
  }

  private void note(Tally tally, int room, String what) {
    if (examples.size() < MAX_EXAMPLES) {
      examples.add(
          "at a client of user %d in room %d, %s".formatted(tally.userNumber(), room, what));
    }
  }
}
