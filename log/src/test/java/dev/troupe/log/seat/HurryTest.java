package dev.troupe.log.seat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.View;
import dev.troupe.log.time.LogTiming;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HurryTest {
  private long now;
  private final Hurry hurry = new Hurry(() -> now);

  @Test
  void oneOrTwoDeadNodesAreReplacedInAHurryAndAZoneIsNot() {
    assertThat(Stream.of("", "x", "x y", "x y z", "z", "").map(this::isHurriedBeside))
        .containsExactly(false, true, true, false, true, false);
  }

  @Test
  void aLongCopyGivesWayAgainUntilAnotherNodeDies() {
    assertThat(isHurriedBeside("x")).isTrue();
    now += LogTiming.HURRY.toNanos();

    assertThat(isHurriedBeside("x")).isFalse();
    assertThat(isHurriedBeside("x y")).isTrue();
  }

  private boolean isHurriedBeside(String leavers) {
    List<Group> groups =
        Stream.of(leavers.split(" "))
            .filter(name -> !name.isEmpty())
            .map(name -> new Group(List.of("a", "b", "c", "d", "e", name), 1).withLeaver())
            .toList();
    hurry.onView(new View(1, Map.of(), Set.of(), groups));
    return hurry.getAsBoolean();
  }
}
