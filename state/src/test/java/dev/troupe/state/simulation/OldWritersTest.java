package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.state.State;
import dev.troupe.state.crdt.Delta;
import dev.troupe.state.crdt.Dots;
import dev.troupe.state.memory.Cells;
import dev.troupe.state.store.FactStore;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A cluster has been through a thousand deploys, each start of which has left two writers. */
class OldWritersTest {
  private static final int WRITERS = 10_000;

  private final Story story = new Story(1, 5, 1);

  /** S8. An outline of all writers takes 230 KB, and there was one in each pull. */
  @Test
  void aHealCostsWhatWasWrittenAndNotWhatWasWrittenLongAgo() {
    restartWithOldWriters();

    assertThatAHealIsCheap();
  }

  /** S8. To catch up it has had to outline every bucket, and it went on doing so in that view. */
  @Test
  void andSoItDoesForAHomeThatHasJustCaughtUpOnManyWriters() {
    restartWithOldWriters();
    restartWithOldWriters(2, story.homes("set").subList(1, 3));

    assertThatAHealIsCheap();
  }

  private void assertThatAHealIsCheap() {
    Machine away = story.homes("set").getFirst();
    State writer = story.on(story.others("set").getFirst());
    var set = writer.set("set", Integer.class);
    story.await(set.add(1));
    var cut = story.isolate(List.of(away));
    story.pass(4_000);
    story.await(set.add(2));
    story.await(set.remove(1));
    story.pass(3_000);
    long before = repairBytes();

    cut.heal();
    story.pass(3_000);

    assertThat(story.await(writer.replica(away.name()).set("set", Integer.class).read()))
        .containsExactly(2);
    assertThat(repairBytes() - before).isLessThan(50_000);
  }

  /** S8. */
  @Test
  void writersThatHaveLeftNoRowArePackedAtAStart() {
    restartWithOldWriters();

    assertThat(storeOf(story.homes("set").getFirst()).causalContext(0).packedWriterCount())
        .isGreaterThanOrEqualTo(WRITERS);
  }

  /** S8. Each still takes 12 bytes of heap on the homes of every shard that it wrote to. */
  @Test
  void writersThatHaveEndedAndLeftNoRowAreForgotten() {
    restartWithOldWriters();

    story.pass(120_000);

    assertThat(storeOf(story.homes("set").getFirst()).causalContext(0).writerCount())
        .isLessThan(WRITERS);
  }

  private void restartWithOldWriters() {
    restartWithOldWriters(1, story.homes("set"));
  }

  private void restartWithOldWriters(long seed, List<Machine> knowing) {
    var old = new Dots();
    new Random(seed).longs(WRITERS).sorted().forEach(id -> old.addAll(Dots.range(id, 0, 50)));
    List<Machine> homes = story.homes("set");
    homes.forEach(Machine::kill);
    for (Machine home : knowing) {
      FactStore store = storeOf(home);
      store.merge(new Delta(0, List.of(), old.encode()));
      store.commit();
    }
    homes.forEach(Machine::start);
    story.awaitRest();
  }

  private static FactStore storeOf(Machine machine) {
    SimulatedStorage storage = SimulatedStorage.of(machine);
    return new FactStore(storage, new Cells(storage.memoryBytes()), machine.index());
  }

  private long repairBytes() {
    return story.simulation.machines().stream()
        .mapToLong(machine -> story.on(machine).metrics().repairBytes())
        .sum();
  }
}
