package dev.troupe.verify.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest {
  private static final String POST = "Post(text String, to Map<String, Long>)";
  private static final String LANE = "Lane(LIVE, BULK)";
  private static final String FRAME = "Frame writes 0000";
  private static final List<String> RELEASED =
      List.of("wire version 9, folder format 11", POST, LANE, FRAME);
  private static final RollingUpgrade SAME = new RollingUpgrade(9, 9, 11, 11);
  private static final RollingUpgrade NEXT = new RollingUpgrade(9, 10, 11, 12);

  @Test
  void aNewFieldNeedsNoNewVersion() {
    var built = List.of("Post(at long, text String, to Map<String, Long>)", LANE, FRAME);

    assertThat(SAME.faults(RELEASED, built, Set.of())).isEmpty();
  }

  @Test
  void anyOtherChangeNeedsOneAndMustWaitForIt() {
    for (List<String> built :
        List.of(
            List.of("Post(text String)", LANE, FRAME),
            List.of("Post(text String, to Map<String, Integer>)", LANE, FRAME),
            List.of(POST, "Lane(LIVE, BULK, SLOW)", FRAME),
            List.of(POST, LANE, "Frame writes 0001"),
            List.of(POST, LANE, FRAME, "Edit()"),
            List.of(LANE, FRAME))) {
      Set<String> all = Set.of("Post", "Lane", "Frame", "Edit");
      assertThat(SAME.faults(RELEASED, built, all)).as("%s", built).hasSize(1);
      assertThat(NEXT.faults(RELEASED, built, Set.of())).as("%s", built).hasSize(1);
      assertThat(NEXT.faults(RELEASED, built, all)).as("%s", built).isEmpty();
    }
  }

  @Test
  void noReleaseMayCeaseToSpeakTheLastOnesVersionOrToWriteItsFormat() {
    for (var build :
        List.of(
            new RollingUpgrade(10, 10, 11, 11),
            new RollingUpgrade(9, 11, 11, 11),
            new RollingUpgrade(9, 10, 12, 12),
            new RollingUpgrade(9, 9, 11, 12),
            new RollingUpgrade(9, 9, 12, 12))) {
      assertThat(build.faults(RELEASED, List.of(POST, LANE, FRAME), Set.of()))
          .as("%s", build)
          .isNotEmpty();
    }
  }
}
