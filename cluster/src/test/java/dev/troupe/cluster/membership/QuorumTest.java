package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class QuorumTest {
  /** D891. */
  @Test
  void theAdviceToGiveUpAVoterExceptsOneOfAnotherRelease() {
    var view = new View(1, Map.of(), Set.of(), List.of());
    var base =
        new Agreement(1, 1, List.of(new NodeId("a", 1)), List.of(), view, Map.of(), List.of());

    assertThat(
            new Quorum(base, 1, Set.of(), List.of(), 0).missing(List.of(), Map.of()).orElseThrow())
        .contains("[a]", "troupe status", "another release")
        .doesNotContain("troupe down");
  }
}
