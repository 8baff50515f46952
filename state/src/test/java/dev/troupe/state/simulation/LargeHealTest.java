package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

  @Test
  void everyReplicaAndSubscriberHasAllWithinThreeSecondsOverSlowLinks() {
    var story = new Story(2, 60, 128);
    List<Machine> machines = story.simulation.machines();
    List<String> keys = IntStream.range(0, 128).mapToObj(i -> "key" + i).toList();
    var missing = new AtomicInteger();
    for (String key : keys) {
      Stream<State> replicas =
          story.homes(key).stream().map(home -> story.on(home).replica(home.name()));
      for (State state : Stream.concat(replicas, Stream.of(story.on(0), story.on(1))).toList()) {
        missing.addAndGet(machines.size());
        state.set(key, Integer.class).subscribe(news -> missing.addAndGet(-news.added().size()));
      }
    }
    story.pass(1_000);
    var cut = story.isolate(machines.stream().filter(node -> node.index() % 5 == 0).toList());
    story.pass(4_000);
    for (String key : keys) {
      machines.forEach(node -> story.on(node).set(key, Integer.class).add(node.index()));
    }
    story.pass(2_000);
    assertThat(missing).hasPositiveValue();

    machines.forEach(node -> story.simulation.network().delay(node, Duration.ofMillis(125)));
    cut.heal();
    story.pass(3_000);

    assertThat(missing).hasValue(0);
  }
}
