package dev.troupe.cluster.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.membership.Report.Requests;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Loss;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Roster;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HorizonsTest {
  private final Map<String, Member> members = new HashMap<>();
  private final Map<NodeId, Custody> told = new HashMap<>();
  private View view;

  HorizonsTest() {
    List.of("a", "b", "c", "d").forEach(name -> start(name, 1));
    view = new View(1, members, Set.of(), List.of(new Group(List.of("a", "b", "c"), 1)));
  }

  @Test
  void itRisesOnceAllAreQuietAndHaveThenHandedOver() {
    start("d", 2);
    step();
    allTell(true, true);
    told.remove(id("a"));
    assertThat(step().horizon().quiet()).isFalse();

    allTell(true, true);
    assertThat(step().horizon().quiet()).isTrue();
    assertThat(step().horizon().passed()).as("on reports from before all were quiet").isZero();

    allTell(true, true);
    assertThat(step().horizon().passed()).isEqualTo(2);
    assertThat(view.horizon().isCurrent()).isTrue();
  }

  @Test
  void aStartThatComesOrGoesBeginsTheRoundAnew() {
    start("d", 2);
    step();
    allTell(true, false);
    step();
    allTell(true, true);
    members.remove("d");

    assertThat(step().horizon().due()).isEqualTo(4);
    assertThat(view.horizon().passed()).isZero();
    assertThat(step().horizon().quiet()).isFalse();
  }

  @Test
  void aLossStaysOnRecordUntilThatVeryLossIsAccepted() {
    told.put(id("a"), new Custody(1, false, false, false, true, 0, List.of(0)));
    var loss = new Loss(Map.of(0, 2L), Set.of("a", "b", "c"));
    assertThat(step().loss()).isEqualTo(loss);
    start("a", 2);
    assertThat(step().loss()).isEqualTo(loss);

    assertThat(Requests.NONE.acceptingLossThrough(1).grant(id("b"), view).loss()).isEqualTo(loss);
    assertThat(Requests.NONE.acceptingLossThrough(2).grant(id("b"), view).loss())
        .isEqualTo(Loss.NONE);
  }

  @Test
  void aRosterTellsSinceWhenEachStartAndStoreHasHadItsSeat() {
    start("b", 2);
    step();
    view =
        view.followedBy(
            3, members, Set.of(), List.of(view.group(0).step(List.of("d", "b", "c", "a"), 3)));
    told.put(id("c"), new Custody(3, false, false, false, true, 3, List.of()));
    step();
    start("e", 1);
    Roster roster = step().roster(0);

    assertThat(roster.seats()).map(Roster.Seat::since).containsExactly(3L, 2L, 4L, 1L);
    assertThat(roster.number()).isEqualTo(4);
    assertThat(roster.formerSize()).isEqualTo(3);
    assertThat(roster.seatOf(new NodeId("b", 1))).isEmpty();
  }

  private void start(String name, long incarnation) {
    members.put(name, new Member(new NodeId(name, incarnation), new Address(name, 1), "zone"));
  }

  private NodeId id(String name) {
    return requireNonNull(members.get(name)).id();
  }

  private void allTell(boolean quiet, boolean handedOver) {
    var custody = new Custody(view.number(), quiet, handedOver, false, false, 0, List.of());
    members.values().forEach(member -> told.put(member.id(), custody));
  }

  private View step() {
    View next = view.followedBy(view.number() + 1, members, Set.of(), view.groups());
    view = Horizons.advance(view, next, told, 0);
    return view;
  }
}
