package dev.troupe.tidewire.stays;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaysTest {
  private static final Position HEAD = new Position(1, 10);

  /** The record is compared with a history that forgets nothing. */
  @ParameterizedTest
  @ValueSource(ints = {3, 50, 1500, 6000})
  void whatARecordForgetsNeverLetsAnOldRequestThrough(int rooms) {
    var random = new Random(rooms);
    var draft = new Draft(Stays.NONE);
    Map<String, Long> touched = new HashMap<>();
    Map<String, Position> open = new HashMap<>();
    List<EndedStay> ended = new ArrayList<>();
    for (long version = 1; version <= 20_000; version++) {
      String room = "room " + random.nextInt(rooms);
      var head = new Position(1, version);
      Effect opposite =
          open.containsKey(room) ? new Effect.Out(room, head, true) : new Effect.In(room, head);
      if (touched.get(room) instanceof Long last) {
        assertThat(draft.isStale(new Intent(opposite, new Version(0, last - 1), true))).isTrue();
      }
      assertThat(draft.isStale(new Intent(opposite, draft.touched(room), true))).isFalse();

      boolean isRemoval = random.nextBoolean();
      if (random.nextInt(5) < 2) {
        draft.apply(new Effect.In(room, head));
        open.putIfAbsent(room, head);
      } else {
        draft.apply(new Effect.Out(room, head, isRemoval));
        if (open.remove(room) instanceof Position from) {
          ended.add(new EndedStay(room, from, head, version, isRemoval));
        }
      }
      touched.put(room, version);
      draft = random.nextInt(200) == 0 ? new Draft(draft.toStays()) : draft;
    }

    Stays stays = draft.toStays();
    int dropped = ended.size() - Stays.MAX_ENDED;
    assertThat(stays.version()).isEqualTo(20_000);
    assertThat(stays.open().keySet()).isEqualTo(open.keySet());
    stays.open().forEach((room, stay) -> assertThat(stay.from()).isEqualTo(open.get(room)));
    assertThat(stays.ended()).isEqualTo(ended.subList(dropped, ended.size()));
    assertThat(stays.forgotten()).isEqualTo(ended.get(dropped - 1).ended());
    assertThat(List.of(stays.leaves(), stays.removals()))
        .allMatch(marks -> marks.size() <= Stays.MAX_MARKS);
    touched.values().removeIf(version -> version <= stays.floor());
    assertThat(stays.touchedAfter(stays.floor())).isEqualTo(touched.keySet());
  }

  @Test
  void aLeanCopyThatFollowsTheChangesHasTheSameStays() {
    var random = new Random(1);
    Stays whole = Stays.NONE;
    Stays copy = Stays.NONE;
    for (int version = 1; version <= 500; version++) {
      String room = "room " + random.nextInt(10);
      var head = new Position(1, version);
      List<Effect> effect =
          List.of(
              switch (random.nextInt(3)) {
                case 0 -> new Effect.In(room, head);
                case 1 -> new Effect.In(room, head, Stay.LONG_AGO);
                default -> new Effect.Out(room, head, random.nextBoolean());
              });
      whole = whole.after(effect);
      copy = copy.after(effect).lean();

      assertThat(copy).isEqualTo(whole.lean());
    }
  }

  @Test
  void aChangeThatAltersNothingIsNeverStaleButMakesOlderOnesSo() {
    var draft = new Draft(Stays.NONE);
    var leave = new Intent(new Effect.Out("hall", null, false), Version.NONE, true);
    draft.apply(leave.effect());

    assertThat(draft.isStale(leave)).isFalse();
    assertThat(draft.isStale(new Intent(new Effect.In("hall", HEAD), Version.NONE, true))).isTrue();
    assertThat(draft.isStale(new Intent(new Effect.In("den", HEAD), Version.NONE, true))).isFalse();
  }

  @Test
  void noLeaveClearsOrPushesOutTheMarkOfARemoval() {
    var draft = new Draft(Stays.NONE);
    draft.apply(new Effect.Out("hall", null, true));

    draft.apply(new Effect.Out("hall", null, false));
    IntStream.range(0, 2 * Stays.MAX_MARKS)
        .forEach(room -> draft.apply(new Effect.Out("room " + room, null, false)));

    assertThat(draft.isRemoved("hall")).isTrue();
    draft.apply(new Effect.In("hall", HEAD));
    assertThat(draft.isRemoved("hall")).isFalse();
  }

  @Test
  void aFullRecordRefusesOnlyAnotherRoom() {
    var draft = new Draft(Stays.NONE);
    IntStream.range(1, Stays.MAX_OPEN).forEach(it -> draft.apply(new Effect.In("r" + it, HEAD)));
    assertThat(draft.lacksRoomFor(new Effect.In("last", HEAD))).isFalse();
    draft.apply(new Effect.In("last", HEAD));

    assertThat(draft.lacksRoomFor(new Effect.In("another", HEAD))).isTrue();
    assertThat(draft.lacksRoomFor(new Effect.In("last", HEAD))).isFalse();
    assertThat(draft.lacksRoomFor(new Effect.Out("another", HEAD, false))).isFalse();
  }

  @Test
  void aStayNeverEndsBeforeItBegins() {
    assertThat(endAt(new Position(1, 11))).isEqualTo(new Position(1, 11));
    assertThat(endAt(new Position(2, 11))).isEqualTo(new Position(2, 11));
    assertThat(endAt(new Position(1, 9))).isEqualTo(HEAD);
    assertThat(endAt(new Position(2, 9))).as("the room's numbers have fallen").isNull();
    assertThat(endAt(null)).isNull();
  }

  private static @Nullable Position endAt(@Nullable Position head) {
    return Stays.NONE
        .after(List.of(new Effect.In("hall", HEAD), new Effect.Out("hall", head, false)))
        .ended()
        .getFirst()
        .until();
  }
}
