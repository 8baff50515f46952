package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Logs;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SavedViewTest {
  private static final NodeId NODE = new NodeId("a", 1);
  private static final NodeLocation LOCATION = new NodeLocation(1, 2, 3, 4);
  private static final Member MEMBER = new Member(NODE, new Address("h", 80), "z");
  private static final View VIEW =
      new View(7, Map.of("a", MEMBER), Set.of(), List.of(new Group(List.of("a"), 6))).speaking(0);

  // The parts of that view as the earlier formats wrote them.
  private static final String ID = "000161" + number(1);
  private static final String NOTHING = "0000";
  private static final String NUMBERS = number(0) + number(7) + number(9) + number(5);
  private static final String VOTERS = "0001" + ID + NOTHING;
  private static final String MEMBERS = NOTHING + "0001" + ID + "000168" + "0050" + "00017a";
  private static final String START = NUMBERS + VOTERS + MEMBERS + NOTHING + NOTHING;
  private static final String LOCATED =
      NOTHING + "0001" + ID + number(1) + number(2) + number(3) + number(4);
  private static final String GROUPS = "0001" + "0000" + number(6) + "0001" + "0000";

  @Test
  void everyEarlierFormatIsStillRead() {
    assertThat(read("01" + START + GROUPS)).isEqualTo(agreement(VIEW, Map.of()));
    assertThat(read("02" + START + LOCATED + GROUPS))
        .isEqualTo(agreement(VIEW, Map.of(NODE, LOCATION)));
    assertThat(read("03" + START + LOCATED + NOTHING + GROUPS))
        .isEqualTo(agreement(VIEW, Map.of(NODE, LOCATION)));
    assertThat(read("04" + START + LOCATED + number(77) + NOTHING + GROUPS))
        .isEqualTo(agreement(VIEW, Map.of(NODE, LOCATION.with(77))));
  }

  @Test
  void everyPartIsKeptInAWholeAgreementAndInAChange() {
    var joiner = new Member(new NodeId("b", 2), new Address("i", 81), "y");
    List<Group> groups = List.of(VIEW.group(0).step(List.of("b", "a"), 8).dismissingLast());
    View next =
        VIEW.followedBy(8, Map.of("a", MEMBER, "b", joiner), Set.of("a"), groups)
            .speaking(33)
            .with(new Horizon(4, 2, 8, true, List.of(new NodeId("c", 3))))
            .with(new Loss(Map.of(0, 8L), Set.of("a")))
            .with(
                new Logs(
                    3, Map.of(0, 8L), 5, Set.of("room"), true, Map.of("c", Map.of("age", 9L))));
    Agreement before = agreement(VIEW, Map.of(NODE, LOCATION));
    Agreement after = agreement(next, Map.of(NODE, LOCATION.with(77)));

    assertThat(Change.whole(after).applyTo(Agreement.NONE)).isEqualTo(after);
    assertThat(Change.between(before, after).applyTo(before)).isEqualTo(after);
    Agreement ended = agreement(next.with(next.logs().withLimits(Map.of())), after.locations());
    assertThat(Change.between(after, ended).applyTo(after)).isEqualTo(ended);
  }

  @Test
  void soIsEachStageOfAVacancy() {
    var heir = new Member(new NodeId("b", 2), new Address("i", 81), "y");
    Group begun = VIEW.group(0).step(List.of("b", "a"), 8).withLeaver();

    for (Group group : List.of(begun, begun.seatingHeir(9))) {
      View view = VIEW.followedBy(9, Map.of("a", MEMBER, "b", heir), Set.of(), List.of(group));
      Agreement agreement = agreement(view, Map.of(NODE, LOCATION));
      assertThat(Change.whole(agreement).applyTo(Agreement.NONE)).isEqualTo(agreement);
    }
  }

  private static Agreement agreement(View view, Map<NodeId, NodeLocation> locations) {
    return new Agreement(9, 5, List.of(NODE), List.of(), view, locations, List.of());
  }

  private static Agreement read(String hex) {
    return new Change(Bytes.copyOf(HexFormat.of().parseHex(hex))).applyTo(Agreement.NONE);
  }

  private static String number(long value) {
    return HexFormat.of().toHexDigits(value);
  }
}
