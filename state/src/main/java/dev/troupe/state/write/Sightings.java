package dev.troupe.state.write;

import dev.troupe.process.Bytes;
import dev.troupe.state.crdt.Row;
import dev.troupe.state.message.QueryAnswer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What a removal or {@code set} has observed of its value, at each place where that is stored. The
 * rows of another value that shares such a place are left out.
 */
final class Sightings {
  private final SortedMap<Bytes, QueryAnswer> byPlace = new TreeMap<>();
  private final Set<Bytes> shared = new HashSet<>();
  private final Bytes own;
  private final Noted noted;
  private final Predicate<Row> isAnothers;
  private final Predicate<Bytes> mayBeShared;

  Sightings(
      Bytes own,
      QueryAnswer seen,
      Noted noted,
      Predicate<Row> isAnothers,
      Predicate<Bytes> mayBeShared) {
    this.own = own;
    this.noted = noted;
    this.isAnothers = isAnothers;
    this.mayBeShared = mayBeShared;
    add(own, seen);
  }

  void add(Bytes place, QueryAnswer seen) {
    List<Row> rows = seen.slice().rows();
    if (rows.stream().anyMatch(isAnothers) || noted.within(place).stream().anyMatch(isAnothers)) {
      shared.add(place);
      byPlace.put(place, seen.withRows(rows.stream().filter(isAnothers.negate()).toList()));
    } else {
      byPlace.put(place, seen);
    }
  }

  SortedMap<Bytes, QueryAnswer> byPlace() {
    return byPlace;
  }

  QueryAnswer at(Bytes place) {
    return Objects.requireNonNull(byPlace.get(place));
  }

  /** The answers for all places as one. */
  QueryAnswer joined() {
    return byPlace.keySet().stream()
        .filter(place -> !place.equals(own))
        .map(this::at)
        .reduce(at(own), QueryAnswer::join);
  }

  /** See {@link Noted#within}. */
  List<Row> notedWithin(Bytes place) {
    return noted.within(place).stream().filter(isAnothers.negate()).toList();
  }

  /**
   * Those of some places that may have a fence. At a shared one it would take the other value too,
   * so there the entity's late rows go only by its notes. One that may be shared gets a fence only
   * if a home was observed there, and nothing was written there meanwhile.
   */
  List<Bytes> toFence(Collection<Bytes> places, Trail meanwhile) {
    return places.stream()
        .filter(place -> !shared.contains(place))
        .filter(
            place -> !mayBeShared.test(place) || (sawAHomeAt(place) && !meanwhile.enters(place)))
        .toList();
  }

  private boolean sawAHomeAt(Bytes place) {
    return byPlace.get(place) instanceof QueryAnswer seen && seen.caughtUp();
  }
}
