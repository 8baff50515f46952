package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReconfigurerTest {
  @Test
  void aNodeWithoutSeatsLeavesOnlyOnceItHasSettledAViewInWhichItIsLeaving() {
    Map<String, Member> members =
        Stream.of("a", "b", "c", "leaver")
            .map(name -> new Member(new NodeId(name, 1), new Address(name, 1), "zone"))
            .collect(Collectors.toMap(Member::name, member -> member));
    var seatsSinceLongAgo = new Group(List.of("a", "b", "c"), 2);
    var view = new View(6, members, Set.of("leaver"), List.of(seatsSinceLongAgo));
    var agreement = new Agreement(1, 1, List.of(), List.of(), view, Map.of(), List.of());

    assertThat(Reconfigurer.departed(agreement, leaverHasSettled(5))).isEmpty();
    assertThat(Reconfigurer.departed(agreement, leaverHasSettled(6))).containsExactly("leaver");
  }

  private static Conditions leaverHasSettled(long view) {
    return new Conditions(Map.of("leaver", view), Set.of(), Set.of());
  }
}
