package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.StateMetrics;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What crosses the network when a node comes or goes, counted in the rows that replicas take in.
 */
class MovingSharesTest {
  private static final int SHARDS = 128;
  private static final int KEYS = 1_000;
  private static final int ELEMENTS = 10;

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 12})
  void aJoinMovesOnlyTheNewcomersShare(int nodes) {
    Story story = filled(nodes);
    long before = total(story, StateMetrics::repairedBytes);

    Machine newcomer = story.simulation.join();
    story.awaitRest();
    story.pass(1_000);

    assertMoved("join", story, before, story.on(newcomer).metrics().rows());
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 12})
  void aDrainMovesOnlyTheLeaversShare(int nodes) {
    Story story = filled(nodes);
    long before = total(story, StateMetrics::repairedBytes);
    long share = story.on(1).metrics().rows();

    story.seating.leave("n1");
    story.awaitRest();

    assertMoved("drain", story, before, share);
  }

  private static void assertMoved(String what, Story story, long before, long share) {
    long bytesPerRow = story.on(0).metrics().writtenBytes() / (KEYS * ELEMENTS);
    long moved = (total(story, StateMetrics::repairedBytes) - before) / bytesPerRow;
    System.out.printf(
        "%s, to %d nodes: share %d rows, moved %d%n",
        what, story.simulation.nodes().size(), share, moved);

    assertThat(moved).isBetween(share, share + share / 10);
    assertThat(total(story, StateMetrics::rows)).isEqualTo(3 * KEYS * ELEMENTS);
  }

  private static Story filled(int nodes) {
    var story = new Story(1, nodes, SHARDS);
    List<Integer> elements = IntStream.range(0, ELEMENTS).boxed().toList();
    story.await(
        Clients.all(
            IntStream.range(KEYS, 2 * KEYS)
                .mapToObj(key -> story.on(0).set("key/" + key, Integer.class).addAll(elements))
                .toList()));
    story.awaitRest();
    return story;
  }

  private static long total(Story story, ToLongFunction<StateMetrics> figure) {
    return story.simulation.machines().stream()
        .map(machine -> story.on(machine).metrics())
        .mapToLong(figure)
        .sum();
  }
}
