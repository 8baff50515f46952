package dev.troupe.cluster.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.Shards;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlacementTest {
  private int homesMoved;
  private int steps;

  @ParameterizedTest
  @ValueSource(ints = {3, 6, 9, 30, 120, 999})
  void theFirstViewIsBalancedWithEachHomeInItsOwnZone(int nodes) {
    View view = cluster(nodes);

    assertThat(view.groups()).allMatch(group -> group.seats().size() == (nodes < 5 ? 3 : 5));
    assertThat(view.groups()).allMatch(group -> zonesOfHomes(view, group) == 3);
    IntSummaryStatistics homes =
        view.members().keySet().stream().mapToInt(name -> homes(view, name)).summaryStatistics();
    assertThat(homes.getMax() - homes.getMin()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 9, 30, 120})
  void aJoinMovesLittleMoreThanTheNewcomersShare(int nodes) {
    View view = rest(with(cluster(nodes), member(nodes)), Set.of());

    int share = homes(view, "n" + nodes);
    System.out.printf("join %d: share %d, moved %d, steps %d%n", nodes, share, homesMoved, steps);
    assertThat(share).isGreaterThanOrEqualTo(Shards.DEFAULT_COUNT / (nodes / 3 + 1));
    assertThat(homesMoved).isLessThanOrEqualTo(share + share / 10);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 9, 30, 120})
  void aLossMovesLittleMoreThanTheLostNodesShare(int nodes) {
    View before = cluster(nodes);
    View view = rest(before, Set.of("n0"));

    int share = homes(before, "n0");
    System.out.printf("loss %d: share %d, moved %d, steps %d%n", nodes, share, homesMoved, steps);
    assertThat(view.groups()).noneMatch(group -> group.places().contains("n0"));
    assertThat(homesMoved).isLessThanOrEqualTo(share + share / 10);
  }

  /** S1023. */
  @ParameterizedTest
  @CsvSource({
    "4, 1", "4, 3", "5, 1", "5, 3", "6, 1", "6, 2", "6, 3", "7, 3", "7, 4", "11, 4", "8, 4", "9, 3",
    "12, 1"
  })
  void eachShardHasAHomeThatHadItWhenTheNodesWereStoppedAndRemovedInTurn(int nodes, int zones) {
    for (int shards : List.of(16, 64, Shards.DEFAULT_COUNT)) {
      List<Member> members = IntStream.range(0, nodes).mapToObj(it -> member(it, zones)).toList();
      View view = ReplicaPlacement.first(members, shards);
      var whenStopped = new HashMap<String, View>();
      for (Member member : members) {
        whenStopped.put(member.name(), view);
        if (whenStopped.size() < nodes) {
          view = rest(with(removed(view, member.name()), member), Set.of());
        }
      }

      for (int shard = 0; shard < shards; shard++) {
        int it = shard;
        assertThat(view.group(shard).homes())
            .anyMatch(
                home -> requireNonNull(whenStopped.get(home)).group(it).homes().contains(home));
      }
    }
  }

  @Test
  void aNodeGetsItsHomesBackThoughItStoodInForOneThatNeverReturned() {
    View before = removed(cluster(9), "n0");

    View after = rest(with(removed(before, "n3"), member(3)), Set.of());

    for (int shard = 0; shard < Shards.DEFAULT_COUNT; shard++) {
      assertThat(after.group(shard).homes()).hasSameElementsAs(before.group(shard).homes());
    }
  }

  @Test
  void groupsGrowFromOneNodeAndShrinkBackToThreeOneSeatAtATime() {
    View view = cluster(1);
    for (int node = 1; node < 7; node++) {
      view = rest(with(view, member(node)), Set.of());
    }
    assertThat(view.groups()).allMatch(group -> group.seats().size() == 5);

    Set<String> leaving = Set.of("n0", "n1", "n2", "n3", "n4", "n5");
    view = rest(new View(view.number(), view.members(), leaving, view.groups()), Set.of());
    assertThat(view.groups())
        .as("those who leave keep the copies that nobody can take over")
        .allMatch(group -> group.seats().size() == 3 && group.seats().contains("n6"));
  }

  @Test
  void aSilentNodeKeepsItsSeatsWhenNobodyCanTakeThem() {
    View view = cluster(3);

    assertThat(rest(view, Set.of("n0"))).isEqualTo(view);
  }

  /** D1430. */
  @Test
  void aSickNodeIsNobodysHeirAndKeepsItsOwnSeats() {
    View view = cluster(9);
    Set<String> lost = Set.of("n8");
    Map<String, Long> settled = Conditions.allSettled(view, lost).settled();

    View next =
        after(view, new Conditions(settled, lost, Set.of(), settled, settled, Set.of("n5")));

    assertThat(next.groups()).noneMatch(group -> group.seats().contains("n8"));
    for (int shard = 0; shard < view.groups().size(); shard++) {
      assertThat(zonesOfHomes(next, next.group(shard))).isEqualTo(3);
      assertThat(next.group(shard).homes().contains("n5"))
          .isEqualTo(view.group(shard).homes().contains("n5"));
    }
  }

  @Test
  void aGroupWaitsUntilItsHomesHaveSettled() {
    View view = with(cluster(3), member(3));
    Map<String, Long> settled = Map.of("n0", 1L, "n1", 1L, "n2", 0L, "n3", 1L);

    assertThat(ReplicaPlacement.next(view, new Conditions(settled, Set.of(), Set.of())))
        .isEqualTo(view.groups());
  }

  @Test
  void aGroupWithoutItsMajorityWaitsForAnOperator() {
    View view = cluster(5);
    Set<String> lost = Set.of("n0", "n1", "n2");
    Map<String, Long> settled = Conditions.allSettled(view, lost).settled();

    assertThat(rest(view, lost)).isEqualTo(view);
    assertThat(ReplicaPlacement.next(view, new Conditions(settled, lost, lost)))
        .allMatch(group -> group.since() == 2);

    // One declaration restores every majority, but frees no group whose homes are all silent.
    List<Group> next = ReplicaPlacement.next(view, new Conditions(settled, lost, Set.of("n0")));
    for (int shard = 0; shard < next.size(); shard++) {
      boolean hasLiveHome = !lost.containsAll(view.group(shard).homes());
      assertThat(next.get(shard).since()).isEqualTo(hasLiveHome ? 2 : 1);
    }
    assertThat(next).anyMatch(group -> group.since() == 1);
  }

  @Test
  void aSilentHomeKeepsASeatUntilItsHeirHasSettled() {
    View view = withGroup(cluster(5), "n0", "n1", "n2", "n3", "n4");
    Conditions before = Conditions.allSettled(view, Set.of("n0"));

    View demoted = new View(2, view.members(), Set.of(), ReplicaPlacement.next(view, before));

    assertThat(demoted.group(0).homes()).doesNotContain("n0");
    assertThat(demoted.group(0).seats()).contains("n0");
    assertThat(ReplicaPlacement.next(demoted, before)).isEqualTo(demoted.groups());
    assertThat(rest(demoted, Set.of("n0")).group(0).seats()).doesNotContain("n0");
  }

  /** D601. A commit may be on that seat and two others, whose disks are then lost. */
  @Test
  void aSilentSpareOfFiveIsDroppedOnlyOnceTheHomesHaveMergedWhatItTook() {
    View view = withGroup(cluster(5), "n0", "n1", "n2", "n3", "n4");
    Conditions before = Conditions.allSettled(view, Set.of("n3"));

    View dismissed = after(view, before);
    assertThat(dismissed.group(0).seats()).containsExactly("n0", "n1", "n2", "n4", "n3");
    assertThat(dismissed.roster(0).counted()).isEqualTo(4);
    assertThat(ReplicaPlacement.next(dismissed, before)).isEqualTo(dismissed.groups());

    View dropped = after(dismissed, Conditions.allSettled(dismissed, Set.of("n3")));
    assertThat(dropped.group(0).seats()).containsExactly("n0", "n1", "n2", "n4");
    View back = after(dismissed, Conditions.allSettled(dismissed, Set.of()));
    assertThat(back.roster(0).counted()).as("if it comes back").isEqualTo(5);
  }

  @Test
  void aFormerHomeKeepsASeatWhenItsHeirFallsSilentToo() {
    View view = withGroup(cluster(8), "n5", "n1", "n2", "n3", "n4", "n0");

    Group next =
        ReplicaPlacement.next(view, Conditions.allSettled(view, Set.of("n0", "n5"))).getFirst();

    assertThat(next.homes()).doesNotContain("n0", "n5");
    assertThat(next.seats()).contains("n0");
  }

  /** N460. No home has settled, and the zone's last words were only on its leases. */
  @Test
  void aZoneThatDiesWhileALostNodesShareIsCopiedLeavesEveryGroupAMajority() {
    View before = cluster(30);
    Set<String> lost = Set.of("n17");
    Map<String, Long> last = Conditions.allSettled(before, lost).settled();
    View view = after(before, Conditions.allSettled(before, lost));
    Map<String, Long> leases = Conditions.allSettled(view, lost).settled();
    Map<String, Long> live = new HashMap<>(last);
    IntStream.range(0, 10).forEach(node -> live.remove("n" + 3 * node));

    View next = after(view, new Conditions(live, lost, Set.of(), last, leases, Set.of()));
    assertThat(next.groups()).allMatch(group -> isMajority(live.keySet(), group));
    for (int shard = 0; shard < Shards.DEFAULT_COUNT; shard++) {
      assertThat(next.group(shard).places()).isEqualTo(view.group(shard).places());
      assertThat(next.roster(shard)).as("so no merge begins anew").isEqualTo(view.roster(shard));
    }
    assertThat(after(view, new Conditions(live, lost, Set.of(), last, last, Set.of())).groups())
        .as("unless the leases had yet to settle")
        .isEqualTo(view.groups());
  }

  /** N460. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6, 9, 30})
  void anyMajorityOfTheSeatsThatAreLeftStaysOneWhileALostSeatIsReplaced(int nodes) {
    View before = cluster(nodes);
    Set<String> lost = Set.of("n0");

    for (View view = before; hasPlaces(view, "n0"); ) {
      view = after(view, Conditions.allSettled(view, lost));
      for (int shard = 0; shard < Shards.DEFAULT_COUNT; shard++) {
        Group old = before.group(shard);
        assertThat(view.group(shard).seats()).containsAll(added(List.of("n0"), old.seats()));
        assertThat(view.group(shard).majority()).isLessThanOrEqualTo(old.majority());
        assertThat(view.roster(shard).quorum()).isEqualTo(before.roster(shard).quorum());
      }
    }
  }

  @Test
  void aLeaverKeepsItsPlaceUntilASpareHasTakenThatOfAHomeThatIsLostToo() {
    View view = withGroup(cluster(8), "n0", "n1", "n2", "n3", "n4");
    view = after(view, Conditions.allSettled(view, Set.of("n0")));
    view = after(view, Conditions.allSettled(view, Set.of("n0")));
    Set<String> lost = Set.of("n0", "n1");

    View next = after(view, Conditions.allSettled(view, lost));

    assertThat(next.group(0).homes()).doesNotContainAnyElementsOf(lost);
    assertThat(next.group(0).seats()).hasSameElementsAs(view.group(0).seats());
    assertThat(next.group(0).places()).endsWith("n0");
    assertThat(rest(next, lost).group(0).places()).hasSize(5).doesNotContainAnyElementsOf(lost);
  }

  @Test
  void aLeaverThatIsNeededAfterAllTakesItsSeatAnew() {
    View view = withGroup(cluster(4), "n0", "n1", "n2");
    view = after(view, Conditions.allSettled(view, Set.of("n0")));
    view = after(view, Conditions.allSettled(view, Set.of("n0")));

    View next = after(view, Conditions.allSettled(view, Set.of("n3")));

    assertThat(next.group(0).seats()).contains("n0");
    assertThat(next.roster(0).seats().getLast().since()).isEqualTo(next.number());
    assertThat(rest(next, Set.of("n3")).group(0).places()).containsOnly("n0", "n1", "n2");
  }

  /** N461. */
  @Test
  void noGroupNeedsANewSeatForItsMajorityWhileALostZoneIsReplaced() {
    View view = cluster(30);
    Set<String> lost = new HashSet<>();
    IntStream.range(0, 10).forEach(node -> lost.add("n" + 3 * node));
    var _ = rest(view, lost);

    for (int step = 0; step < steps; step++) {
      View next = after(view, Conditions.allSettled(view, lost));
      for (int shard = 0; shard < Shards.DEFAULT_COUNT; shard++) {
        Set<String> voting = added(List.copyOf(lost), view.group(shard).seats());
        assertThat(next.group(shard)).matches(group -> isMajority(voting, group));
      }
      view = next;
    }
    assertThat(view.groups())
        .allMatch(group -> added(List.copyOf(lost), group.places()).size() == 5);
  }

  @Test
  void keysKeepTheirShardsAndAreSpreadEvenly() {
    int[] keys = new int[512];
    IntStream.range(0, 512_000).forEach(key -> keys[Shards.of("room/" + key, 512)]++);

    assertThat(IntStream.of(keys)).allMatch(count -> count > 850 && count < 1150);
    assertThat(Shards.of("lobby", 512)).isEqualTo(143);
  }

  /** Takes steps until there are none, and checks each. */
  private View rest(View view, Set<String> lost) {
    for (steps = 0; steps < 100; steps++) {
      List<Group> groups = ReplicaPlacement.next(view, Conditions.allSettled(view, lost));
      if (groups.equals(view.groups())) {
        return view;
      }
      for (int shard = 0; shard < groups.size(); shard++) {
        Group before = view.group(shard);
        Group after = groups.get(shard);
        int seats =
            added(before.seats(), after.seats()).size()
                + added(after.seats(), before.seats()).size();
        assertThat(seats).isLessThanOrEqualTo(1);
        assertThat(
                added(before.places(), after.places()).size()
                    + added(after.places(), before.places()).size())
            .isLessThanOrEqualTo(1);
        assertThat(added(before.homes(), after.homes())).hasSizeLessThan(2);
        homesMoved += added(before.homes(), after.homes()).size();
      }
      view = view.followedBy(view.number() + 1, view.members(), view.leaving(), groups);
    }
    throw new AssertionError("placement does not come to rest");
  }

  private View removed(View view, String name) {
    View repaired = rest(view, Set.of(name));
    var left = new HashMap<>(view.members());
    left.remove(name);
    return rest(
        repaired.followedBy(repaired.number() + 1, left, Set.of(), repaired.groups()), Set.of());
  }

  private static View after(View view, Conditions conditions) {
    List<Group> groups = ReplicaPlacement.next(view, conditions);
    return view.followedBy(view.number() + 1, view.members(), view.leaving(), groups);
  }

  private static boolean hasPlaces(View view, String name) {
    return view.groups().stream().anyMatch(group -> group.places().contains(name));
  }

  private static boolean isMajority(Set<String> nodes, Group group) {
    return group.seats().stream().filter(nodes::contains).count() >= group.majority();
  }

  private static Set<String> added(List<String> before, List<String> after) {
    Set<String> added = new HashSet<>(after);
    before.forEach(added::remove);
    return added;
  }

  private static int homes(View view, String name) {
    return (int) view.groups().stream().filter(group -> group.homes().contains(name)).count();
  }

  private static long zonesOfHomes(View view, Group group) {
    return group.homes().stream().map(view.members()::get).map(Member::zone).distinct().count();
  }

  private static View with(View view, Member member) {
    Map<String, Member> members = new HashMap<>(view.members());
    members.put(member.name(), member);
    return new View(view.number() + 1, members, view.leaving(), view.groups());
  }

  private static View withGroup(View view, String... seats) {
    return new View(1, view.members(), Set.of(), List.of(new Group(List.of(seats), 1)));
  }

  private static View cluster(int nodes) {
    return ReplicaPlacement.first(
        IntStream.range(0, nodes).mapToObj(ReplicaPlacementTest::member).toList(),
        Shards.DEFAULT_COUNT);
  }

  private static Member member(int node) {
    return member(node, 3);
  }

  private static Member member(int node, int zones) {
    return new Member(new NodeId("n" + node, 1), new Address("host" + node, 1), "z" + node % zones);
  }
}
