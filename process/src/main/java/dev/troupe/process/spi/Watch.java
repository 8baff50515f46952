package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interest in one process's death.
 *
 * <p>A watch is its own list node, so that keeping it costs the target nothing more. It is in at
 * most one list, which is known by its first watch and guarded by whoever keeps it.
 */
public abstract class Watch {
  private @Nullable Watch previous;
  private @Nullable Watch next;

  /** For subclasses. */
  protected Watch() {}

  /**
   * The process has died or is out of reach. Comes at most once, from any thread; must be brief.
   */
  public abstract void fire(Pid<?> pid, Reason reason);

  /** Whether this may be watching for the local pid with this number: true unless known not to. */
  public boolean mayBeFor(long number) {
    return true;
  }

  /**
   * The number of the local process or call that is told, and that sees the signal in order with
   * its messages. It is 0 if there is none.
   */
  public long owner() {
    return 0;
  }

  /** A message of the watched process for this name has been dropped. */
  public void onDropped(String name) {}

  /** The watched process has ended, and has used half of the time for its last sends. */
  public void onEnding() {}

  /** The watches of a list, which stays as it is. */
  public static List<Watch> listOf(@Nullable Watch first) {
    List<Watch> all = new ArrayList<>();
    for (Watch watch = first; watch != null; watch = watch.next) {
      all.add(watch);
    }
    return all;
  }

  /** Whether this fires before ordinary watches, as a cache must that their owners will consult. */
  protected boolean firesFirst() {
    return false;
  }

  /** Puts this watch into the list, and returns the list's new first. */
  public final Watch addTo(@Nullable Watch first) {
    if (first != null && first.firesFirst() && !firesFirst()) {
      Watch last = first;
      while (last.next != null && last.next.firesFirst()) {
        last = last.next;
      }
      last.next = addTo(last.next);
      previous = last;
      return first;
    }
    next = first;
    if (first != null) {
      first.previous = this;
    }
    return this;
  }

  /** Takes this watch out of the list, if it is in one, and returns the list's new first. */
  public final @Nullable Watch removeFrom(@Nullable Watch first) {
    Watch newFirst = first == this ? next : first;
    if (previous != null) {
      previous.next = next;
    }
    if (next != null) {
      next.previous = previous;
    }
    previous = null;
    next = null;
    return newFirst;
  }

  /** Fires and unlinks every watch of a list that nobody else will touch again. */
  public static void fireAll(@Nullable Watch first, Pid<?> pid, Reason reason) {
    while (first != null) {
      Watch watch = first;
      first = watch.removeFrom(watch);
      watch.fire(pid, reason);
    }
  }
}
