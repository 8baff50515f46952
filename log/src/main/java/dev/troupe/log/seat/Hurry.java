package dev.troupe.log.seat;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.time.LogTiming;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Whether merges and repairs have a deadline, and so give way to no live work. They have one while
 * the seats of one or two dead nodes are replaced, since a further loss would stop their groups.
 * Heirs and sources see that in the same view. With more dead, as after a zone, the survivors need
 * their cores for posts.
 */
public final class Hurry implements BooleanSupplier {
  private static final int MOST_LEAVERS = Group.SEATS / 2;

  private final LongSupplier nanoTime;
  private Set<String> leavers = Set.of();
  private long until;

  public Hurry(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
    until = nanoTime.getAsLong();
  }

  public void onView(View view) {
    Set<String> next =
        view.groups().stream()
            .filter(group -> group.vacancy().isPresent())
            .map(group -> group.places().getLast())
            .collect(Collectors.toSet());
    if (!leavers.containsAll(next)) {
      until = nanoTime.getAsLong() + LogTiming.HURRY.toNanos();
    }
    leavers = next;
  }

  @Override
  public boolean getAsBoolean() {
    return !leavers.isEmpty() && leavers.size() <= MOST_LEAVERS && nanoTime.getAsLong() - until < 0;
  }
}
