package dev.troupe.node.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** D18. A problem makes {@code status} fail, and so stops a rolling restart. */
class SurveyAilmentsTest {
  @Test
  void aCertificateIsAProblemOnceItHasEnded() {
    assertThat(ailmentsWith(Instant.now().plusSeconds(3_600))).isEmpty();
    assertThat(ailmentsWith(Instant.now().minusSeconds(1)))
        .singleElement()
        .asString()
        .contains("certificate");
  }

  /** D44. */
  @Test
  void soIsAHomeThatIsStillFetchingWhatItMissed() {
    assertThat(ailmentsWith(Instant.MAX, Set.of(3, 5)))
        .containsExactly(" is still fetching what it has missed of 2 shards");
  }

  /** T1320. */
  @Test
  void aStuckExportIsNamed() {
    assertThat(ailmentsWith(Instant.MAX, Set.of(), List.of("room/hall at 7")))
        .singleElement()
        .asString()
        .contains("cannot export 1 topics", "room/hall at 7");
  }

  private static List<String> ailmentsWith(Instant expiry) {
    return ailmentsWith(expiry, Set.of());
  }

  private static List<String> ailmentsWith(Instant expiry, Set<Integer> lagging) {
    return ailmentsWith(expiry, lagging, List.of());
  }

  private static List<String> ailmentsWith(
      Instant expiry, Set<Integer> lagging, List<String> stuck) {
    return ClusterSurvey.ailments(
        new Vitals(
            InspectedNode.Phase.UP,
            0,
            0,
            1,
            List.of(),
            List.of(),
            null,
            null,
            0,
            Set.of(),
            lagging,
            List.of(),
            0,
            0,
            List.of(),
            false,
            stuck.size(),
            stuck,
            true,
            false,
            false,
            List.of(),
            expiry,
            List.of(),
            false,
            false,
            false,
            Set.of(),
            0,
            List.of(),
            0L,
            false),
        Object::toString);
  }
}
