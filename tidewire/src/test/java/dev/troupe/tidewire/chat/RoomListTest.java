package dev.troupe.tidewire.chat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Position;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** W43. A session is sent only what has changed in its user's rooms. */
class RoomListTest {
  private static final Position EARLY = new Position(1, 1);
  private static final Position LATE = new Position(1, 2);

  private final Map<String, Position> before = Map.of("a", EARLY, "b", EARLY, "c", EARLY);
  private final Map<String, Position> after = Map.of("a", EARLY, "b", LATE, "d", EARLY);
  private final FromUser.Changed change = RoomList.difference(before, after, List.of());

  @Test
  void aChangeHoldsOnlyTheRoomsThatDifferAndGivesTheWholeList() {
    assertThat(change.joinedAt()).isEqualTo(Map.of("b", LATE, "d", EARLY));
    assertThat(change.left()).isEqualTo(Set.of("c"));
    assertThat(RoomList.apply(before, change)).isEqualTo(after);
  }
}
