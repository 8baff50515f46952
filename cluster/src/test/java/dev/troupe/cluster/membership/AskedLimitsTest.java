package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** S1054. When the limit of a node ends that was removed for its silence. */
class AskedLimitsTest {
  private static final long OF_THE_REMOVED = 86_400;

  @Test
  void itStandsWhileNoMemberAsksForAny() {
    assertThat(stands(Map.of(), Map.of())).isTrue();
  }

  @Test
  void andWhileTheMembersStillDiffer() {
    assertThat(stands(Map.of("a", 10L, "b", 20L), Map.of("a", 10L, "b", 15L))).isTrue();
  }

  /** S1110. */
  @Test
  void andWhileOneAsksForAsMuchAndAnotherForNone() {
    var onlyOne = Map.of("a", OF_THE_REMOVED);

    assertThat(stands(onlyOne, onlyOne)).isTrue();
  }

  @Test
  void itEndsWhenEachAsksForAsMuch() {
    var both = Map.of("a", OF_THE_REMOVED, "b", OF_THE_REMOVED);

    assertThat(stands(both, both)).isFalse();
  }

  @Test
  void itEndsWhenTheLastOfThemHasLoweredItsOwn() {
    assertThat(stands(Map.of("a", 10L, "b", 20L), Map.of("a", 10L, "b", 10L))).isFalse();
  }

  /** S2405. */
  @Test
  void butNotWhenOneThatAskedForAsMuchGoesBackToTheOthers() {
    assertThat(stands(Map.of("a", 10L, "b", OF_THE_REMOVED), Map.of("a", 10L, "b", 10L))).isTrue();
  }

  private static boolean stands(Map<String, Long> before, Map<String, Long> after) {
    return AskedLimits.stands("age", OF_THE_REMOVED, asking(before), asking(after));
  }

  private static View asking(Map<String, Long> ages) {
    List<String> names = List.of("a", "b");
    var members = new HashMap<String, Member>();
    names.forEach(it -> members.put(it, new Member(new NodeId(it, 1), new Address(it, 1), "z")));
    var limits = new HashMap<String, Map<String, Long>>();
    ages.forEach((name, age) -> limits.put(name, Map.of("age", age)));
    var view = new View(1, members, Set.of(), List.of(new Group(names, 1)));
    return view.with(view.logs().withLimits(limits));
  }
}
