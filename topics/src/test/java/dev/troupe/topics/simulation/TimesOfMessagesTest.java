package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Placement;
import dev.troupe.topics.Event;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message's time is that of most clocks, and never goes back within its topic. */
class TimesOfMessagesTest {
  private final TimedCluster nodes = new TimedCluster(Duration.ofDays(1));

  @ParameterizedTest
  @ValueSource(ints = {365, -365})
  void anOwnerWhoseClockJumpsGivesTheTimeOfTheOthers(int days) {
    place(1, true);
    nodes.ahead.put(1, Duration.ofDays(days));

    for (int step = 0; step < 18; step++) {
      say(true);
      assertThat(times(true).getLast()).isCloseTo(nodes.millis(), within(500L));
      nodes.simulation.runFor(Duration.ofMillis(700));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timesStandStillAcrossAMoveWhenAllClocksAreSetBack(boolean isDurable) {
    setAllClocks(Duration.ofHours(1));
    place(1, isDurable);
    say(isDurable);
    setAllClocks(Duration.ZERO);
    say(isDurable);
    var hall = nodes.rooms(0, isDurable).get("hall").entity();
    assertThat(nodes.cluster.await(hall.moveTo(nodes.cluster.machine(2).name()))).isTrue();
    say(isDurable);

    List<Long> times = times(isDurable);
    assertThat(times).hasSize(3).containsOnly(times.getFirst());
    assertThat(times.getFirst()).isGreaterThan(nodes.millis());
  }

  @Test
  void andAcrossADeathAndARestore() {
    setAllClocks(Duration.ofMinutes(1));
    place(1, true);
    say(true);
    setAllClocks(Duration.ZERO);
    nodes.cluster.machine(1).kill();
    nodes.simulation.runFor(Duration.ofSeconds(10));
    say(true);
    nodes.restartAs("restored");
    say(true);
    nodes.simulation.runFor(Duration.ofMinutes(1));
    say(true);

    List<Long> times = times(true);
    assertThat(times.subList(0, 3)).containsOnly(times.getFirst());
    assertThat(times.get(3)).isCloseTo(nodes.millis(), within(500L));
  }

  /** T2882. */
  @Test
  void andAcrossTheDeathOfATopicInMemory() {
    setAllClocks(Duration.ofMinutes(1));
    place(1, false);
    say(false);
    long first = times(false).getLast();
    setAllClocks(Duration.ZERO);
    nodes.cluster.machine(1).kill();
    nodes.simulation.runFor(Duration.ofSeconds(10));
    say(false);

    assertThat(times(false).getLast()).isGreaterThanOrEqualTo(first);
  }

  @Test
  void butANewTopicHasThePresentTime() {
    setAllClocks(Duration.ofMinutes(1));
    setAllClocks(Duration.ZERO);
    say(false);

    assertThat(times(false).getLast()).isCloseTo(nodes.millis(), within(500L));
  }

  @Test
  @KnownBug("T2882")
  void norDoTheyGoBackAcrossARestartOfAll() {
    setAllClocks(Duration.ofMinutes(1));
    say(false);
    long first = times(false).getLast();
    setAllClocks(Duration.ZERO);
    nodes.restartAs(nodes.cluster.name);
    say(false);

    assertThat(times(false).getLast()).isGreaterThanOrEqualTo(first);
  }

  private void setAllClocks(Duration ahead) {
    IntStream.range(0, 5).forEach(machine -> nodes.ahead.put(machine, ahead));
    nodes.simulation.runFor(Duration.ofSeconds(12));
  }

  private void place(int machine, boolean isDurable) {
    nodes.cluster.await(
        nodes.rooms(machine, isDurable).get("hall").entity().start(Placement.NEAR_CALLER));
  }

  private void say(boolean isDurable) {
    nodes.say(nodes.rooms(0, isDurable), "hall", "hello");
  }

  private List<Long> times(boolean isDurable) {
    var hall = nodes.rooms(0, isDurable).get("hall");
    var page = nodes.cluster.await(hall.history(null, 100, null));
    var times = page.messages().stream().map(Event.Published::timeMillis);
    if (page.more()) {
      var earlier = hall.history(page.messages().getFirst().position(), 100, null);
      return Stream.concat(
              nodes.cluster.await(earlier).messages().stream().map(Event.Published::timeMillis),
              times)
          .toList();
    }
    return times.toList();
  }
}
