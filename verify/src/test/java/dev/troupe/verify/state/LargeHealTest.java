package dev.troupe.verify.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.verify.simulation.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** During a cut every node keeps a copy of its own writes, so all have something to offer. */
class LargeHealTest {
  private static final String KEY = "everyone";

  @Test
  void aHomeThatWasCutOffHasTheWritesOfSixtyNodesWithinThreeSeconds() {
    var story = new Story(1, 60);
    Machine home = story.homes(KEY).getFirst();
    List<Machine> writers = story.others(KEY);
    var cut = story.isolate(List.of(home));
    story.pass(4_000);
    writers.forEach(node -> story.await(story.on(node).set(KEY, String.class).add(node.name())));

    story.simulation.network().delay(home, Duration.ofMillis(100));
    cut.heal();
    story.pass(2_700);

    var read = story.on(home).replica(home.name()).set(KEY, String.class).read();
    assertThat(story.await(read)).hasSameSizeAs(writers);
  }
}
