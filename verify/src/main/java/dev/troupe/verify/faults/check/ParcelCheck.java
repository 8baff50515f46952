package dev.troupe.verify.faults.check;

import static dev.troupe.verify.faults.history.RunClock.SECOND;
import static java.util.stream.Collectors.toSet;

import dev.troupe.names.Kept;
import dev.troupe.process.Reason;
import dev.troupe.verify.faults.history.Entry;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.History;
import dev.troupe.verify.faults.history.Span;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Without a fault no letter is lost, however large it is and however slow its receiver is to stop,
 * and a bystander is told the true reason of its sender's end. Its order, and the signal of a loss
 * in a fault, are the {@link LetterCheck}'s.
 */
final class ParcelCheck {
  /** A few stop hooks in a row. A fault within this time may have taken a letter that waited. */
  private static final long UNDER_WAY = 8 * SECOND;

  private final Verdict verdict = new Verdict("Parcels");
  private final History history;
  private final Circumstances circumstances;

  ParcelCheck(History history, Circumstances circumstances) {
    this.history = history;
    this.circumstances = circumstances;
  }

  Verdict judge() {
    Set<List<Long>> handled =
        history.all(Fact.Received.class).stream()
            .map(it -> List.of(it.fact().writer(), it.fact().number()))
            .collect(toSet());
    history.all(Fact.Shipping.class).forEach(parcel -> checkParcel(parcel, handled));
    Map<Long, Entry<?>> endings = new HashMap<>();
    history.all(Fact.CourierEnding.class).forEach(it -> endings.put(it.fact().courier(), it));
    for (Entry<Fact.CourierDown> down : history.all(Fact.CourierDown.class)) {
      if (endings.get(down.fact().courier()) instanceof Entry<?> ending) {
        checkReason(ending, down, handled.contains(List.of(down.fact().courier(), 1L)));
      }
    }
    return verdict;
  }

  private void checkParcel(Entry<Fact.Shipping> parcel, Set<List<Long>> handled) {
    if (handled.contains(List.of(parcel.fact().writer(), parcel.fact().number()))) {
      verdict.count(parcel.fact().kind() + " handled");
    } else {
      verdict.count("lost");
      verdict.demand(
          Stream.of(parcel.time(), parcel.time() + UNDER_WAY)
              .anyMatch(
                  time ->
                      circumstances.sawFault(time)
                          || (circumstances.wasTroubled(time) && !wasToldOnlyOfMoves(parcel))),
          "a parcel was lost with no fault near it",
          parcel);
    }
  }

  /** A want of cores can end a stream or a lease, but a writer's monitor then says so. */
  private boolean wasToldOnlyOfMoves(Entry<Fact.Shipping> parcel) {
    var afterwards = new Span(parcel.time(), parcel.time() + 2 * UNDER_WAY);
    List<Fact.Letter> told =
        history
            .during(afterwards, Fact.Letter.class)
            .map(Entry::fact)
            .filter(it -> it.writer() == parcel.fact().writer())
            .filter(it -> it instanceof Fact.ReaderDown || it instanceof Fact.Returned)
            .toList();
    var moved = new Fact.ReaderDown(parcel.fact().writer(), Kept.MOVED.toString());
    return !told.isEmpty() && told.stream().allMatch(moved::equals);
  }

  /** A courier has one parcel. Whether that may be lost is judged with the parcel. */
  private void checkReason(Entry<?> ending, Entry<Fact.CourierDown> down, boolean wasHandled) {
    verdict.count("ends of couriers");
    verdict.demand(
        down.fact().reason().equals(Reason.NORMAL.toString())
            || (!wasHandled && down.fact().reason().equals(Reason.SENDS_DROPPED.toString()))
            || circumstances.mayHaveParted(ending.life(), down.life(), down.time()),
        "a bystander was told a false reason for a normal end",
        ending,
        down);
  }
}
