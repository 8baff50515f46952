package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.SharedSet;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** F3. Six nodes are cut in halves for 30 s, and both halves add to the same sets and remove. */
class LongCutTest {
  private static final int SETS = 16;
  private static final int HALF = 3;

  private final Story story = new Story(1, 2 * HALF);
  private final List<Set<String>> expected = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();

  @Test
  void theMergeTakesThreeSecondsAndCarriesOnlyWhatDiffers() {
    fill();
    long old = writtenBytes();
    var cut = story.isolate(story.simulation.machines().subList(0, HALF));
    for (int step = 0; step < 300; step++) {
      change(step % HALF, step);
      change(HALF + step % HALF, step);
      story.pass(100);
    }
    assertThat(writes)
        .allMatch(it -> it.outcome().getNow(null) instanceof WriteOutcome.Acknowledged);
    long writtenInTheCut = writtenBytes() - old;
    long sentBefore = sentBytes();

    cut.heal();
    story.pass(3_000);

    assertThatEveryHomeHasAll();
    story.awaitRest();
    // As much as if each write had to reach every home, and far less than one copy of the sets.
    assertThat(sentBytes() - sentBefore)
        .isLessThan(Group.HOMES * writtenInTheCut)
        .isLessThan(old / 2);
  }

  private void fill() {
    for (int index = 0; index < SETS; index++) {
      List<String> old = IntStream.range(0, 4_000).mapToObj(it -> element("old", it)).toList();
      story.await(set(0, index).addAll(old));
      expected.add(new HashSet<>(old));
    }
    story.awaitRest();
  }

  /** It removes only where it reaches a home, since a removal takes only what it has seen. */
  private void change(int machine, int step) {
    int index = step % SETS;
    var added = IntStream.range(0, 10).mapToObj(it -> element(machine + "/" + step, it)).toList();
    writes.add(set(machine, index).addAll(added));
    expected.get(index).addAll(added);
    if (story.homes("set/" + index).stream().anyMatch(it -> it.index() / HALF == machine / HALF)) {
      String removed = element("old", step / SETS * 2 + machine / HALF);
      writes.add(set(machine, index).remove(removed));
      expected.get(index).remove(removed);
    }
  }

  private void assertThatEveryHomeHasAll() {
    List<CompletableFuture<Set<String>>> reads = new ArrayList<>();
    List<Set<String>> due = new ArrayList<>();
    for (int index = 0; index < SETS; index++) {
      for (Machine home : story.homes("set/" + index)) {
        reads.add(story.on(home).replica(home.name()).set("set/" + index, String.class).read());
        due.add(expected.get(index));
      }
    }
    for (int read = 0; read < reads.size(); read++) {
      assertThat(story.await(reads.get(read))).isEqualTo(due.get(read));
    }
  }

  private static String element(String origin, int number) {
    return "%-40s".formatted(origin + "/" + number);
  }

  private SharedSet<String> set(int machine, int index) {
    return story.on(machine).set("set/" + index, String.class);
  }

  private long writtenBytes() {
    return story.simulation.machines().stream()
        .mapToLong(machine -> story.on(machine).metrics().writtenBytes())
        .sum();
  }

  private long sentBytes() {
    return story.simulation.nodes().stream().mapToLong(SimulatedNode::bytesSent).sum();
  }
}
