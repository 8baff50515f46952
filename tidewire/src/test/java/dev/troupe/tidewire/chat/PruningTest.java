package dev.troupe.tidewire.chat;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.tidewire.chat.PastMemberships.Span;
import dev.troupe.topics.Position;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W1012. */
class PruningTest {
  @Test
  void theLastOverdueStayOfARoomBecomesItsMark() {
    var pruning = Pruning.of(stays(210, _ -> "attic"), 0);

    assertThat(pruning.overdue()).hasSize(10);
    assertThat(pruning.marks().values()).containsExactly(stay("attic", 10).asARemoval());
  }

  @Test
  void aMarkDoesNotExpireAndAStayWithoutPostsLeavesNone() {
    Span mark = stay("attic", 1).asARemoval();
    var empty = new Span("hall", mark.from(), mark.from(), 2, false, false);

    assertThat(Pruning.of(Set.of(mark, empty), 3).marks().values()).containsExactly(mark);
  }

  /** W1151. */
  @Test
  void staysWithoutPostsGetOnlyThePlacesThatMarksLeave() {
    var all = new HashSet<>(stays(599, i -> "room " + i));
    var start = new Position(1, 1);
    var newer = new Span("hall", start, start, 701, false, false);
    all.addAll(Set.of(newer, new Span("cellar", start, start, 700, false, false)));

    var pruning = Pruning.of(all, Long.MAX_VALUE);

    assertThat(pruning.marks()).hasSize(599);
    assertThat(pruning.forerunners().values()).containsExactly(newer);
  }

  @Test
  @KnownBug("W1012")
  void everyRoomKeepsItsMark() {
    var pruning = Pruning.of(stays(601, i -> "room " + i), Long.MAX_VALUE);

    assertThat(pruning.marks().get("room 1")).isNotNull();
  }

  @Test
  @KnownBug("W1015")
  void aClientThatHasReadEverythingRemembersEachRoomWithAMark() {
    Span read = stay("attic", 1);
    var all = new HashSet<>(Set.of(read));
    var left = LeftRooms.of(Optional.of(Map.of(read.room(), read.until())));
    for (int i = 0; i < Chat.MAX_LEFT_ROOMS; i++) {
      all.add(new Span("quiet " + i, read.from(), read.from(), 2 + i, false, false));
      left.note("quiet " + i, read.from());
    }

    assertThat(Pruning.of(all, 0).marks().values())
        .allMatch(mark -> left.hasReached(mark.room(), mark.until().offset()));
  }

  private static Set<Span> stays(int count, IntFunction<String> room) {
    return IntStream.rangeClosed(1, count).mapToObj(i -> stay(room.apply(i), i)).collect(toSet());
  }

  private static Span stay(String room, long time) {
    return new Span(
        room, new Position(1, 2 * time), new Position(1, 2 * time + 1), time, false, false);
  }
}
