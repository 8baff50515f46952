package dev.troupe.tidewire.chat.session;

import dev.troupe.tidewire.chat.Client;
import dev.troupe.tidewire.chat.Cursor;
import dev.troupe.tidewire.stays.EndedStay;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a returning client brings, and which stays of a record it is owed for that. With a cursor
 * alone, those are the ones whose ends the cursor lacks. Without one, its two maps must do.
 *
 * @param mayPredateRecords whether it may have been away since a format that lost stays
 */
record Bookmark(
    Map<String, Position> positions,
    @Nullable Cursor cursor,
    @Nullable Map<String, Position> left,
    boolean mayPredateRecords) {
  /**
   * A client remembers {@code Chat.MAX_LEFT_ROOMS} in the order in which it was told, and would be
   * told of any others at each sign-in. This leaves slack for another order.
   */
  private static final int ROOMS_BY_LEFT = 600;

  /** Stands for a position that is not genuine. It gets a gap, and then all that is owed. */
  private static final Position OF_NO_ROOM = new Position(-1, 0);

  private static final Comparator<EndedStay> OLDEST_FIRST =
      Comparator.comparingLong(EndedStay::ended);

  /**
   * What it is owed.
   *
   * @param stays oldest first
   * @param positions where it stands, as far as that is known. The caller may change the map
   * @param hasForgotten whether it may also have missed stays that cannot be told
   */
  record Debt(List<EndedStay> stays, Map<String, Position> positions, boolean hasForgotten) {}

  /** Nothing if the client is new. */
  static Optional<Bookmark> of(Client client, boolean hasLostStays) {
    Optional<Map<String, Position>> positions = client.positions();
    Cursor cursor = client.cursor().orElse(null);
    return positions.isEmpty() && cursor == null
        ? Optional.empty()
        : Optional.of(
            new Bookmark(
                positions.orElse(Map.of()),
                cursor,
                client.left().orElse(null),
                hasLostStays && cursor == null));
  }

  Debt against(Stays stored) {
    Stays record = mayPredateRecords ? stored.havingForgotten() : stored;
    Cursor told = cursor != null ? cursor : new Cursor(record.era(), 0, List.of());
    var places = new HashMap<>(positions);
    Map<String, List<EndedStay>> byRoom = newestFirstByRoom(record);
    for (var place : places.entrySet()) {
      Position at = place.getValue();
      if (!Arrears.hasEpoch(at)
          || (byRoom.get(place.getKey()) instanceof List<EndedStay> ended
              && liesInAnotherEpoch(at, ended, record.open().get(place.getKey())))) {
        place.setValue(OF_NO_ROOM);
      }
    }
    if (told.era() != record.era()
        || told.through() > record.version()
        || (!told.later().isEmpty() && Collections.max(told.later()) > record.version())) {
      return new Debt(List.of(), places, true);
    }
    boolean hasForgotten = told.through() < record.forgotten();
    var owed = new ArrayList<EndedStay>();
    int rooms = 0;
    for (var room : byRoom.entrySet()) {
      List<EndedStay> stays = room.getValue();
      if (cursor != null && left == null && stays.getFirst().ended() <= told.through()) {
        continue;
      }
      Position openFrom = record.open().get(room.getKey()) instanceof Stay it ? it.from() : null;
      List<EndedStay> missed =
          missedOf(stays, openFrom, places.get(room.getKey()), record.forgotten() > 0).stream()
              .filter(it -> it.ended() > told.through() && !told.later().contains(it.ended()))
              .toList();
      if (++rooms > ROOMS_BY_LEFT && left != null && !positions.containsKey(room.getKey())) {
        hasForgotten |= !missed.isEmpty();
      } else {
        owed.addAll(missed);
        Position next = missed.isEmpty() ? openFrom : missed.getLast().from();
        if (next != null) {
          placeByLeft(places, room.getKey(), stays.getLast().from(), next);
        }
      }
    }
    for (var open : record.open().entrySet()) {
      placeByLeft(places, open.getKey(), open.getValue().from(), open.getValue().from());
    }
    owed.sort(OLDEST_FIRST);
    return new Debt(owed, places, hasForgotten);
  }

  /** Whether it lies between two known positions of one other epoch, and so is not genuine. */
  private static boolean liesInAnotherEpoch(
      Position at, List<EndedStay> ended, @Nullable Stay open) {
    List<Position> others =
        Stream.concat(
                ended.stream().flatMap(it -> Stream.of(it.from(), it.until())),
                Stream.ofNullable(open).map(Stay::from))
            .filter(it -> it != null && it.epoch() != at.epoch())
            .toList();
    Set<Long> before =
        others.stream()
            .filter(it -> it.offset() <= at.offset())
            .map(Position::epoch)
            .collect(Collectors.toSet());
    return others.stream().anyMatch(it -> it.offset() > at.offset() && before.contains(it.epoch()));
  }

  private static Map<String, List<EndedStay>> newestFirstByRoom(Stays record) {
    if (record.ended().isEmpty()) {
      return Map.of();
    }
    var byRoom = new LinkedHashMap<String, List<EndedStay>>();
    for (EndedStay stay : record.ended().reversed()) {
      byRoom.computeIfAbsent(stay.room(), _ -> new ArrayList<>(1)).add(stay);
    }
    return byRoom;
  }

  /** Those of one room's stays, newest first, that the two maps do not show to have been told. */
  private List<EndedStay> missedOf(
      List<EndedStay> stays,
      @Nullable Position openFrom,
      @Nullable Position at,
      boolean mayBeMore) {
    String room = stays.getFirst().room();
    if (at != null) {
      int count = 0;
      for (Position next = openFrom; count < stays.size() && !standsIn(next, at); count++) {
        next = stays.get(count).from();
      }
      return stays.subList(0, count);
    }
    if (left == null) {
      return cursor == null ? List.of() : stays;
    }
    return stays.stream()
        .filter(it -> hasPostsBeyond(left.get(room), it, mayBeMore || it != stays.getLast()))
        .toList();
  }

  /** At a stay's very start, only a cursor tells whether the end of the last has been told. */
  private boolean standsIn(@Nullable Position start, Position at) {
    return start != null
        && Arrears.hasEpoch(start)
        && at.offset() - start.offset() >= (cursor != null && left == null ? 1 : 0);
  }

  /**
   * The gap for a stay without a known end leaves the client at its start. But so may an earlier
   * stay, and then only a later position shows that it has been told.
   */
  private static boolean hasPostsBeyond(
      @Nullable Position last, EndedStay stay, boolean mayFollowAnother) {
    long reached = last == null ? -1 : last.offset();
    return stay.until() instanceof Position until
        ? until.offset() > Math.max(reached, stay.from().offset())
        : reached < stay.from().offset() + (mayFollowAnother ? 1 : 0);
  }

  /**
   * A client that had reached the room's first known stay has missed no forgotten one, and one with
   * neither a cursor nor the second map is promised nothing of them.
   */
  private void placeByLeft(
      Map<String, Position> places, String room, Position first, Position next) {
    if (left == null && cursor == null) {
      places.putIfAbsent(room, next);
    } else if (left != null
        && left.get(room) instanceof Position last
        && last.offset() >= first.offset()) {
      places.putIfAbsent(room, last.offset() > next.offset() ? last : next);
    }
  }
}
