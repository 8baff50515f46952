package dev.troupe.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** D1300. Which starts may begin an epoch among the voters a to e. */
class SureVotersTest {
  private static final long VIEW = 7;
  private static final NodeLocation HERE = new NodeLocation(1, 1, 1, 1);
  private static final NodeLocation ELSEWHERE = new NodeLocation(2, 2, 2, 2);

  private final List<Member> present = new ArrayList<>();
  private final Map<NodeId, Evidence> shown = new HashMap<>();
  private int version = Versions.NEWEST;
  private long epoch = VIEW - 1;
  private long released = VIEW;
  private Map<String, Long> unconfirmed = Map.of();
  private List<NodeId> outgoing = List.of();

  @Test
  void twoThatRunAndOneThatIsContinuedDo() {
    running("a", "b");
    continued("c");

    assertThat(missing()).isEmpty();
  }

  @Test
  void theMarkOfAnOrderlyStopIsNoProof() {
    running("a", "b");
    add("c", new Evidence(HERE, Optional.of(1L), false, List.of()));

    assertThat(missing()).get().asString().contains("[d, e]");
  }

  @Test
  void twoThatAreContinuedCountAsOne() {
    running("a");
    continued("b");
    continued("c");

    assertThat(missing()).isPresent();
  }

  @Test
  void noneDoBeforeAnUpgradeIsFinalized() {
    version = 9;
    running("a", "b");
    continued("c");

    assertThat(missing()).isPresent();
  }

  @Test
  void norOnAProposalThatMayHaveFailed() {
    epoch = VIEW;
    running("a", "b", "c");
    assertThat(missing()).isEmpty();

    released = VIEW - 1;
    assertThat(missing()).isPresent();
  }

  @Test
  void twoThatMayRunOnAndOneThatHasMovedMustBeConfirmed() {
    running("d", "e");
    Stream.of("a", "b")
        .forEach(it -> add(it, new Evidence(ELSEWHERE, Optional.empty(), false, List.of())));
    add("c", new Evidence(ELSEWHERE, Optional.of(1L), false, List.of()));
    assertThat(missing()).get().asString().contains("[a, b]", "confirm");

    shown.put(new NodeId("c", 2), new Evidence(HERE, Optional.empty(), false, List.of()));
    assertThat(missing()).isEmpty();
  }

  /** C3120. The third's old machine may start again, and continue it beside the two. */
  @Test
  void itIsNotEnoughToConfirmTheThird() {
    running("d", "e");
    Stream.of("a", "b")
        .forEach(it -> add(it, new Evidence(ELSEWHERE, Optional.empty(), false, List.of())));
    add("c", new Evidence(ELSEWHERE, Optional.empty(), true, List.of()));

    assertThat(missing()).get().asString().contains("[a, b]", "confirm");
  }

  /** C3120. The three may know nothing of it, and begin an epoch by themselves. */
  @Test
  void aSealThatHasReplacedThreeVotersRulesThemOutOnlyOnceItIsReleased() {
    running("a", "b", "c", "d", "e");
    epoch = VIEW;
    outgoing =
        Stream.of(member("a", 9), member("b", 9), member("c", 9), member("d", 1), member("e", 1))
            .map(Member::id)
            .toList();
    Stream.of("a", "b", "c")
        .forEach(
            it ->
                shown.put(
                    new NodeId(it, 1), new Evidence(HERE, Optional.empty(), false, List.of())));
    assertThat(missing()).isEmpty();

    released = VIEW - 1;
    assertThat(missing()).get().asString().contains("[a, b, c]", "confirm");
  }

  /** C3120. That call may have been the one to replace b and c. */
  @Test
  void aCallThatMayHaveFailedRulesNobodyOut() {
    running("b", "c", "d", "e");
    Stream.of("b", "c")
        .forEach(
            it ->
                shown.put(
                    new NodeId(it, 1), new Evidence(HERE, Optional.empty(), false, List.of())));
    add("a", new Evidence(ELSEWHERE, Optional.empty(), false, List.of()));
    epoch = VIEW;
    unconfirmed = Map.of("b", VIEW, "c", VIEW);
    assertThat(missing()).isEmpty();

    released = VIEW - 1;
    assertThat(missing()).get().asString().contains("[a, b, c]", "confirm");
  }

  private void running(String... names) {
    Stream.of(names).forEach(name -> present.add(member(name, 1)));
  }

  private void continued(String name) {
    add(name, new Evidence(HERE, Optional.empty(), false, List.of(1L)));
  }

  private void add(String name, Evidence evidence) {
    present.add(member(name, 2));
    shown.put(present.getLast().id(), evidence);
  }

  private Optional<String> missing() {
    List<Member> all = Stream.of("a", "b", "c", "d", "e").map(name -> member(name, 1)).toList();
    Map<String, Member> members = all.stream().collect(Collectors.toMap(Member::name, it -> it));
    var base =
        new Agreement(
            1,
            epoch,
            all.stream().map(Member::id).toList(),
            outgoing,
            new View(1, members, Set.of(), List.of())
                .followedBy(VIEW, members, Set.of(), Set.of(), unconfirmed, List.of())
                .speaking(version),
            all.stream().collect(Collectors.toMap(Member::id, _ -> HERE)),
            List.of());
    return new Quorum(base, released, Set.of(), List.of(), 0).missing(present, shown);
  }

  private static Member member(String name, long start) {
    return new Member(new NodeId(name, start), new Address(name, 7400), "zone");
  }
}
