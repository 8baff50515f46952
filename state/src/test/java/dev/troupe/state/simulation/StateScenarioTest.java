package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Trial;
import dev.troupe.state.SharedFlag;
import dev.troupe.state.StateUnavailableException;
import dev.troupe.suite.Suite;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StateScenarioTest {
  @Test
  void thePromisesHoldUnderRandomFaults() {
    int seeds = Math.min(24, 3 * Suite.cores());
    IntStream.range(0, seeds)
        .parallel()
        .forEach(
            seed -> new Trial(StateScenario::new, 3 + seed % 7, Duration.ofSeconds(60)).run(seed));
  }

  @Test
  void acknowledgingAfterTwoCopiesIsCaught() {
    var trial =
        new Trial(simulation -> new StateScenario(simulation, 2), 5, Duration.ofSeconds(10));

    assertThatThrownBy(() -> trial.run(1)).hasMessageContaining("is only on");
  }

  @Test
  void aSeedReplaysExactly() {
    var trial = new Trial(StateScenario::new, 5, Duration.ofSeconds(20));

    assertThat(trial.run(7).digest()).isEqualTo(trial.run(7).digest());
  }

  @Test
  void homesWithEmptyDisksDoNotAnswerForAThirdThatIsAway() {
    var story = new Story(1, 5);
    story.await(story.on(0).flag("key").enable());
    List<Machine> homes = story.homes("key");
    SharedFlag flag = story.on(story.others("key").getFirst()).flag("key");
    homes.forEach(Machine::kill);
    for (Machine home : homes.subList(0, 2)) {
      home.emptyDisk();
      home.start();
    }

    // Long enough for the third to be given up, and for its seats to move if they could.
    story.pass(30_000);
    assertThatThrownBy(() -> story.await(flag.read()))
        .hasCauseInstanceOf(StateUnavailableException.class);
    homes.getLast().start();

    assertThat(story.await(flag.read())).isTrue();
  }
}
