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
            List.of(),
            new View(VIEW, members, Set.of(), List.of()).speaking(version),
            all.stream().collect(Collectors.toMap(Member::id, _ -> HERE)),
            List.of());
    return new Quorum(base, released, Set.of(), List.of(), 0).missing(present, shown);
  }

  private static Member member(String name, long start) {
    return new Member(new NodeId(name, start), new Address(name, 7400), "zone");
  }
}
