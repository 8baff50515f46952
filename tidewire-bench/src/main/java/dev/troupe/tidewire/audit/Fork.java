package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Stretch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a client was told on a killed node after the state that its next node got was saved. The
 * client has forgotten it, and is owed those posts again. But it did happen, so it is judged too.
 *
 * @param copy the stretch that the next node got as still open, and ended at the time of the kill
 * @param timeline the client's stretches as the killed node saw them
 * @param first where those begin that the client did not take along
 */
record Fork(Stretch copy, List<Stretch> timeline, int first) {
  /** Moves such stretches out of one client's timeline. */
  static List<Fork> splitOff(List<Stretch> timeline) {
    List<Fork> forks = new ArrayList<>(0);
    for (Stretch copy :
        timeline.stream().filter(it -> it.ended() == Cause.DISPLACED).toList().reversed()) {
      if (timeline.contains(copy)) {
        twinOf(copy, timeline).ifPresent(twin -> forks.add(splitOff(timeline, copy, twin)));
      }
    }
    return forks;
  }

  /** The stretches that only the killed node has entered. There is at least one. */
  List<Stretch> own() {
    return timeline.subList(first, timeline.size());
  }

  /** The stretch that was open at the kill. What the client got in it is not known. */
  Stretch openEnd() {
    Stretch last = timeline.getLast();
    return new Stretch(
        last.room(),
        last.user(),
        last.seat(),
        last.to(),
        Math.max(last.to(), copy.to()),
        last.epoch(),
        last.last(),
        last.last(),
        last.ended(),
        Cause.DISPLACED);
  }

  private static Optional<Stretch> twinOf(Stretch copy, List<Stretch> timeline) {
    return timeline.stream()
        .filter(it -> it.from() == copy.from() && it.seat().node() != copy.seat().node())
        .filter(it -> it.began() == copy.began())
        .findFirst();
  }

  private static Fork splitOff(List<Stretch> timeline, Stretch copy, Stretch twin) {
    List<Stretch> own =
        timeline.stream()
            .filter(it -> it.seat().equals(twin.seat()) && it.from() >= twin.from())
            .filter(it -> it.equals(twin) || it.from() < copy.to() + History.KILLED_WITHIN)
            .toList();
    timeline.removeAll(own);
    List<Stretch> there = new ArrayList<>(timeline.subList(0, timeline.indexOf(copy)));
    int first = there.size();
    there.addAll(own);
    return new Fork(copy, there, first);
  }
}
