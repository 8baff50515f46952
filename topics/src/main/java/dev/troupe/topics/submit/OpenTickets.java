package dev.troupe.topics.submit;

import dev.troupe.process.schedule.BriefLock;
import dev.troupe.topics.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that await their receipts, and the places that they take. Thread-safe.
 *
 * <p>Invariant: a request lies in the slot that the low bits of its number name, so a number whose
 * slot is in use is skipped. Requests that are open together thus share cache lines.
 */
final class OpenTickets {
  /** No request has this number. */
  static final long NONE = 0;

  private static final class Open {
    final long number;
    final long since;
    final Consumer<Receipt> then;
    int places = 1;

    Open(long number, long since, Consumer<Receipt> then) {
      this.number = number;
      this.since = since;
      this.then = then;
    }
  }

  private volatile int places;
  private final BriefLock lock = new BriefLock();
  private @Nullable Open[] slots = new Open[64];
  private long newest = NONE;
  private int count;
  private volatile int placesTaken;

  OpenTickets(int places) {
    this.places = places;
  }

  int places() {
    return places;
  }

  void setPlaces(int count) {
    places = count;
  }

  /** Gives a request one place. Returns its number, or {@link #NONE} if all places are taken. */
  long open(long now, Consumer<Receipt> then) {
    lock.lock();
    try {
      if (placesTaken >= places) {
        return NONE;
      }
      if (count >= slots.length / 2) {
        grow();
      }
      do {
        newest++;
      } while (slots[slotOf(newest)] != null);
      slots[slotOf(newest)] = new Open(newest, now, then);
      count++;
      placesTaken = placesTaken + 1;
      return newest;
    } finally {
      lock.unlock();
    }
  }

  /** Gives a request more places, unless it has ended. */
  void enlarge(long number, int more) {
    lock.run(
        () -> {
          if (find(number) instanceof Open request) {
            request.places += more;
            placesTaken = placesTaken + more;
          }
        });
  }

  /** Ends a request, and returns who awaits its receipt. Null if it had ended. */
  @Nullable Consumer<Receipt> close(long number) {
    lock.lock();
    try {
      return find(number) instanceof Open request ? remove(request) : null;
    } finally {
      lock.unlock();
    }
  }

  /**
   * Frees the places of requests that are {@code countsFor} old, and ends those that are {@code
   * patience} old. Returns who awaits the receipts of those.
   */
  List<Consumer<Receipt>> expire(long now, long countsFor, long patience) {
    var ended = new ArrayList<Consumer<Receipt>>();
    lock.run(
        () -> {
          for (int step = 1; step <= slots.length && count > 0; step++) {
            if (slots[slotOf(newest + step)] instanceof Open request) {
              if (now - request.since >= patience) {
                ended.add(remove(request));
              } else if (now - request.since >= countsFor) {
                placesTaken = placesTaken - request.places;
                request.places = 0;
              }
            }
          }
        });
    return ended;
  }

  /** Ends all requests, and returns who awaits their receipts. */
  List<Consumer<Receipt>> closeAll() {
    return expire(0, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  int placesTaken() {
    return placesTaken;
  }

  int count() {
    return lock.get(() -> count);
  }

  private @Nullable Open find(long number) {
    return slots[slotOf(number)] instanceof Open request && request.number == number
        ? request
        : null;
  }

  private Consumer<Receipt> remove(Open request) {
    slots[slotOf(request.number)] = null;
    count--;
    placesTaken = placesTaken - request.places;
    return request.then;
  }

  private int slotOf(long number) {
    return (int) number & (slots.length - 1);
  }

  private void grow() {
    @Nullable Open[] old = slots;
    slots = new Open[2 * old.length];
    for (Open request : old) {
      if (request != null) {
        slots[slotOf(request.number)] = request;
      }
    }
  }
}
