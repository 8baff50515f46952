package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.Shards;
import dev.troupe.state.Kind;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** D48. A home has missed much in each of many shards, and an answer has room for few of them. */
class SpreadBacklogTest {
  private static final int SHARDS = 64;
  private static final int KEYS = 24;

  private final Story story = new Story(1, 5, SHARDS);
  private final Machine home = story.simulation.machine(0);
  private final StateService service = home.node().part(StateService.class);
  private final Map<Integer, String> keys = new TreeMap<>();

  @Test
  void aHomeLagsAlsoIfEachShardThatAnAnswerHasIsComplete() {
    miss(1, 900_000);

    awaitLagInMostShards();

    assertEndsOnceItHasAll(1);
  }

  @Test
  void shardsLagBeforeTheirTurnHasCome() {
    miss(25, 100_000);

    awaitLagInMostShards();

    assertEndsOnceItHasAll(25);
  }

  /** One key in each of several shards gets so many entries while the home is cut off. */
  private void miss(int entries, int length) {
    IntStream.range(0, 1_000)
        .mapToObj(number -> "key/" + number)
        .filter(key -> story.homes(key).contains(home))
        .takeWhile(_ -> keys.size() < KEYS)
        .forEach(key -> keys.putIfAbsent(Shards.of(key, SHARDS), key));
    var cut = story.isolate(List.of(home));
    story.pass(4_000);
    String large = "x".repeat(length);
    for (String key : keys.values()) {
      var map = story.on(1).map(key, Integer.class, Kind.register(String.class));
      IntStream.range(0, entries).forEach(entry -> story.await(map.at(entry).set(large)));
    }
    story.simulation.network().delay(home, Duration.ofMillis(100));
    cut.heal();
  }

  /** By then each other node has had time for one answer. */
  private void awaitLagInMostShards() {
    story.simulation.runUntil(
        Duration.ofSeconds(5), () -> service.shardsLagging().size() > KEYS / 2);
  }

  private void assertEndsOnceItHasAll(int entries) {
    story.simulation.runUntil(Duration.ofSeconds(60), () -> service.shardsLagging().isEmpty());
    story.simulation.machines().stream().filter(other -> other != home).forEach(Machine::crash);
    var own = story.on(home).replica(home.name());
    for (String key : keys.values()) {
      assertThat(story.await(own.map(key, Integer.class, Kind.register(String.class)).read()))
          .hasSize(entries);
    }
  }
}
