package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.Kind;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D44. A home that was only out of reach counted as a copy, however much it had missed. */
class LaggingHomeTest {
  private static final String KEY = "key";
  private static final int ENTRIES = 200;

  private final Story story = new Story(1, 5);
  private final Machine home = story.homes(KEY).getFirst();
  private final StateService service = home.node().part(StateService.class);

  @Test
  void aHomeSaysThatItLagsUntilItHasAllThatItMissed() {
    var cut = story.isolate(List.of(home));
    story.pass(4_000);
    write();
    story.simulation.network().delay(home, Duration.ofMillis(100));
    cut.heal();

    story.simulation.runUntil(Duration.ofSeconds(3), () -> !service.shardsLagging().isEmpty());
    assertThat(service.shardsBehind()).isEmpty();
    assertThat(story.on(home).metrics().rows()).isLessThan(ENTRIES);
    story.simulation.runUntil(Duration.ofSeconds(60), () -> service.shardsLagging().isEmpty());
    story.simulation.machines().stream().filter(other -> other != home).forEach(Machine::crash);

    var own = story.on(home).replica(home.name());
    assertThat(story.await(own.map(KEY, Integer.class, Kind.register(String.class)).read()))
        .hasSize(ENTRIES);
  }

  @Test
  void control_oneThatMissesNothingNeverDoes() {
    story.simulation.every(
        Duration.ofMillis(20), () -> assertThat(service.shardsLagging()).isEmpty());

    write();
    story.pass(3_000);
  }

  private void write() {
    var writer = story.on(story.others(KEY).getFirst());
    var map = writer.map(KEY, Integer.class, Kind.register(String.class));
    String large = "x".repeat(100_000);
    IntStream.range(0, ENTRIES).forEach(entry -> story.await(map.at(entry).set(large)));
  }
}
