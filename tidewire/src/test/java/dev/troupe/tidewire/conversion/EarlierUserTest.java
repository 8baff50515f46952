package dev.troupe.tidewire.conversion;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.conversion.EarlierUser.Note;
import dev.troupe.tidewire.conversion.EarlierUser.Notes;
import dev.troupe.tidewire.conversion.EarlierUser.Span;
import dev.troupe.tidewire.stays.Stay;
import dev.troupe.tidewire.stays.Stays;
import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlierUserTest {
  @Test
  void theFirstOfSeveralJoinsCounts() {
    var joins = Map.of("hall", Set.of(at(7), at(3)), "attic", Set.of(at(5), Stay.LONG_AGO));

    Stays stays = new EarlierUser(joins, Set.of(), Notes.NONE).toStays(Origin.ONLY_8);

    assertThat(stays.open().get("hall")).extracting(Stay::from, Stay::history).containsOnly(at(3));
    assertThat(stays.open().get("attic")).extracting(Stay::from).isEqualTo(Stay.LONG_AGO);
    assertThat(stays.forgotten()).isZero();
  }

  @Test
  void notesOverruleTheKeysAndBringTheirSpans() {
    var notes =
        new Notes(
            Map.of(
                "hall", new Note(null, true, 1, leave("", 3, 9, 1)),
                "attic", new Note(at(4), true, 1, null)));

    Stays stays =
        new EarlierUser(Map.of("hall", Set.of(at(3))), Set.of(), notes).toStays(Origin.ONLY_8);

    assertThat(stays.open()).containsOnlyKeys("attic");
    assertThat(ended(stays)).containsExactly("hall 3-9");
  }

  @Test
  void aUserWhoseOnlyLeaveIsOnlyNotedHasARecord() {
    var notes = new Notes(Map.of("hall", new Note(null, true, 1, null)));

    Stays stays =
        new EarlierUser(Map.of("hall", Set.of(at(3))), Set.of(), notes).toStays(Origin.ONLY_8);

    assertThat(stays.open()).isEmpty();
    assertThat(stays.touchedAfter(0)).containsExactly("hall");
  }

  @Test
  void staysAreInTheOrderOfTheirEndsButWithinARoomOfTheirOffsets() {
    var spans = Set.of(leave("hall", 1, 2, 30), leave("attic", 1, 2, 20), leave("hall", 5, 6, 10));

    assertThat(ended(new EarlierUser(Map.of(), spans, Notes.NONE).toStays(Origin.ONLY_8)))
        .containsExactly("hall 1-2", "attic 1-2", "hall 5-6");
  }

  @Test
  void theTriesOfOneLeaveAreOneStayAndThoseOfAFailedLeaveNone() {
    var spans = Set.of(leave("hall", 1, 2, 1), leave("hall", 1, 4, 2), leave("hall", 6, 8, 3));

    Stays stays =
        new EarlierUser(Map.of("hall", Set.of(at(6))), spans, Notes.NONE).toStays(Origin.ONLY_8);

    assertThat(ended(stays)).containsExactly("hall 1-4");
    assertThat(stays.open().get("hall")).extracting(Stay::from).isEqualTo(at(6));
  }

  @Test
  void aRemovalKeepsItsMarkAndAnUnknownEndStaysUnknown() {
    var spans = Set.of(new Span("hall", at(1), at(1), 1, true, true));

    Stays stays = new EarlierUser(Map.of(), spans, Notes.NONE).toStays(Origin.ONLY_8);

    assertThat(ended(stays)).containsExactly("hall 1-? removal");
    assertThat(stays.removals()).extracting(Stays.Mark::room).containsExactly("hall");
  }

  /** W1221. */
  @Test
  void whereARemovalMayHaveLeftNoSpanOneIsAssumed() {
    var spans = Set.of(leave("hall", 1, 2, 1), leave("hall", 5, 6, 2));

    Stays stays =
        new EarlierUser(Map.of("hall", Set.of(at(9))), spans, Notes.NONE)
            .toStays(Origin.EARLIER_THEN_8);

    assertThat(ended(stays))
        .containsExactly("hall 1-2", "hall 2-5 removal", "hall 5-6", "hall 6-9 removal");
    assertThat(stays.forgotten()).isEqualTo(1);
    assertThat(stays.removals()).isEmpty();
  }

  /** W1221. */
  @Test
  void soIsOneAfterTheLastSpanIfNoLaterFormatHasRun() {
    var user = new EarlierUser(Map.of(), Set.of(leave("hall", 1, 2, 1)), Notes.NONE);

    assertThat(ended(user.toStays(Origin.ONLY_EARLIER))).containsExactly("hall 1-2", "hall 2-?");
    assertThat(user.toStays(Origin.ONLY_EARLIER).removals()).isEmpty();
    assertThat(ended(user.toStays(Origin.EARLIER_THEN_8))).containsExactly("hall 1-2");
  }

  @Test
  void spansOfAsManyRoomsAsWereKeptMayNotBeAll() {
    Set<Span> spans =
        IntStream.range(0, 600).mapToObj(i -> leave("r" + i, 1, 2, i)).collect(Collectors.toSet());

    assertThat(new EarlierUser(Map.of(), spans, Notes.NONE).toStays(Origin.ONLY_8).forgotten())
        .isEqualTo(1);
  }

  private static Position at(long offset) {
    return new Position(1, offset);
  }

  private static Span leave(String room, long from, long until, long millis) {
    return new Span(room, at(from), at(until), millis, false, false);
  }

  private static List<String> ended(Stays stays) {
    return stays.ended().stream()
        .map(
            it ->
                "%s %d-%s%s"
                    .formatted(
                        it.room(),
                        it.from().offset(),
                        it.until() instanceof Position until ? until.offset() : "?",
                        it.isRemoval() ? " removal" : ""))
        .toList();
  }
}
