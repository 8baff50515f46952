package dev.troupe.tidewire.workload;

import static dev.troupe.tidewire.workload.WorkloadFileTest.parse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(parse("'presence_watched_share': 0.1"));

  @Test
  void membersAreDistinctAndAsRemoteAsAsked() {
    long members = 0;
    long remote = 0;
    for (int room = 0; room < world.roomsEver(); room++) {
      int home = world.home(room);
      int[] users = world.members(room);
      assertThat(IntStream.of(users).distinct().count())
          .isEqualTo(world.size(room))
          .isBetween(2L, 5000L);
      members += users.length;
      remote += IntStream.of(users).filter(user -> world.home(user) != home).count();
    }
    assertThat((double) remote / members).isCloseTo(0.43, within(0.01));
    assertThat((double) members / world.roomsEver()).isCloseTo(7.4, within(0.6));
  }

  @Test
  void theDefaultsMakeAQuarterOfAMillionProcessesANode() {
    long sessions = IntStream.range(0, world.workload().users()).map(world::sessions).sum();
    assertThat((sessions + world.workload().users() + world.roomsEver()) / 3)
        .isCloseTo(250_000, withinPercentage(0.5));
  }

  @Test
  void theNodesSharesAddUpToTheOfferedRate() {
    Popularity popularity = new Popularity(world);
    double posts =
        IntStream.range(0, 3)
            .mapToObj(
                node ->
                    new Share(
                        world, popularity, 0, world.roomsEver(), user -> world.home(user) == node))
            .mapToDouble(Share::postsPerSecond)
            .sum();
    assertThat(posts)
        .isCloseTo(
            IntStream.range(0, world.roomsEver()).mapToDouble(popularity::postsPerSecond).sum(),
            within(0.01));
    assertThat(messages(world, popularity)).isCloseTo(3 * 33_333, within(1.0));
  }

  @Test
  void aCappedRoomsExcessGoesToTheOthers() {
    World capped = new World(parse("'max_posts_per_room_s': 2"));
    Popularity popularity = new Popularity(capped);
    assertThat(IntStream.range(0, capped.roomsEver()).mapToDouble(popularity::postsPerSecond).max())
        .hasValue(2);
    assertThat(messages(capped, popularity)).isCloseTo(3 * 33_333, within(1.0));
    assertThatThrownBy(() -> new Popularity(new World(parse("'max_posts_per_room_s': 0.001"))))
        .hasMessageContaining("cannot carry");
  }

  @Test
  void rankedBySizeTheLargestRoomMakesTheMostMessages() {
    World bySize = new World(parse("'rank_by': 'size'"));
    Popularity popularity = new Popularity(bySize);
    List<Integer> rooms = IntStream.range(0, bySize.roomsEver()).boxed().toList();
    assertThat(rooms.stream().max(Comparator.comparing(room -> messages(bySize, popularity, room))))
        .isEqualTo(rooms.stream().max(Comparator.comparing(bySize::size)));
  }

  @Test
  void aTenthOfTheUsersHaveOneWatcherOnAnotherNode() {
    int[] watchers =
        IntStream.range(0, world.workload().users())
            .filter(user -> world.watchedBy(user).isPresent())
            .toArray();
    assertThat(
            IntStream.of(watchers)
                .filter(
                    user -> world.home(user) == world.home(world.watchedBy(user).orElseThrow())))
        .isEmpty();
    assertThat(
            IntStream.of(watchers)
                .map(user -> world.watchedBy(user).orElseThrow())
                .distinct()
                .count())
        .isEqualTo(watchers.length)
        .isCloseTo(20_000, withinPercentage(3));
  }

  @Test
  void aDeadNodesClientsSpreadOverTheSurvivorsAndStayThere() {
    Hosting hosting =
        new Hosting(
            new World(
                parse(
                    "'events': [{'at_s': 1, 'kind': 'kill', 'nodes': [1], 'restart_after_s': 1}]")));
    int[] hosted = new int[3];
    IntStream.range(0, 30_000).forEach(user -> hosted[hosting.host(user, hosting.movesBy(20))]++);
    assertThat(hosted[1]).isZero();
    assertThat(hosted[0]).isCloseTo(15_000, withinPercentage(2));
  }

  @Test
  void overlappingSurgesMultiply() {
    var surges =
        List.of(new Event.Surge(1, 3, 2), new Event.Surge(2, 2, 2), new Event.Surge(4, 0, 1));
    Arrivals arrivals = new Arrivals(new SplittableRandom(1), 10_000, 0, 6, surges);
    int[] counts = new int[6];
    DoubleStream.generate(arrivals::next)
        .takeWhile(Double::isFinite)
        .forEach(at -> counts[(int) at]++);
    assertThat(IntStream.of(counts).map(count -> Math.round(count / 10_000f)))
        .containsExactly(1, 3, 6, 2, 0, 1);
  }

  @Test
  void aRampRisesEvenlyToTheFullRate() {
    var arrivals = new Arrivals(new SplittableRandom(1), 80_000, 0, 6, List.of()).withRamp(0, 4);
    int[] counts = new int[6];
    DoubleStream.generate(arrivals::next)
        .takeWhile(Double::isFinite)
        .forEach(at -> counts[(int) at]++);
    assertThat(IntStream.of(counts).map(count -> Math.round(count / 10_000f)))
        .containsExactly(1, 3, 5, 7, 8, 8);
  }

  private static double messages(World world, Popularity popularity) {
    return IntStream.range(0, world.roomsEver())
        .mapToDouble(room -> messages(world, popularity, room))
        .sum();
  }

  private static double messages(World world, Popularity popularity, int room) {
    return popularity.postsPerSecond(room) * world.messagesPerPost(world.members(room));
  }
}
