package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import dev.troupe.log.Saved;
import dev.troupe.log.SavedStateException;
import dev.troupe.log.runtime.LogService;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** W351. What a process with notes costs, and what it outlives. Each starts on the first node. */
class NotesStoriesTest {
  private static final String KIND = "clerk";

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, ofMinutes(10), this::declare);
  private final List<String> started = new ArrayList<>();

  NotesStoriesTest() {
    simulation.start(cluster, 5);
    cluster.awaitReady();
    simulation.runFor(ofSeconds(2));
  }

  @Test
  void neitherItsStartNorItsEndIsWritten() {
    tell("ada", "save", "clear", "stop");

    assertThat(started).containsExactly("ada");
    assertThat(cluster.node(0).localCount(KIND)).isZero();
    assertThat(cluster.node(0).state().metrics().writesAcknowledged()).isZero();
  }

  @Test
  void itOutlivesItsNode() {
    tell("ada", "save");

    cluster.machine(0).crash();
    simulation.runFor(ofSeconds(8));

    assertThat(started).containsExactly("ada", "ada");
  }

  @Test
  void onlyAReminderStartsItAfterAPowerCut() {
    tell("ada", "save", "remind");
    tell("bob", "save");

    simulation.machines().forEach(Machine::crash);
    simulation.machines().forEach(Machine::start);
    simulation.runFor(ofSeconds(30));

    assertThat(started).containsExactly("ada", "bob", "ada");
  }

  @Test
  void clearedNotesAreKnownToBeGoneAlthoughAHomeIsDead() {
    View view = cluster.machine(0).node().view().orElseThrow();
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(Integer::toString)
            .filter(id -> view.group(view.shardOf(KIND + "/" + id)).homes().contains("n4"))
            .toList();
    tell(ids.get(0), "save", "clear", "stop");
    tell(ids.get(1), "save", "stop");

    cluster.machine(4).crash();
    simulation.runFor(ofSeconds(5));

    LogService logs = cluster.machine(1).node().part(LogService.class);
    assertThat(cluster.await(logs.hasNoNotes(KIND, ids.get(0)))).isTrue();
    assertThat(cluster.await(logs.hasNoNotes(KIND, ids.get(1)))).isFalse();
  }

  /** D602. */
  @Test
  void aNodeThatIsAloneRefusesToSaveThem() {
    var alone = new Simulation(1);
    List<Throwable> thrown = new ArrayList<>();
    Function<Saved<Long>, Behavior<String>> clerk =
        saved -> (_, _) -> thrown.add(catchThrowable(() -> saved.save(1L).isDone()));
    var one =
        new SimulatedCluster(
            alone,
            ofMinutes(10),
            node ->
                SavingNode.install(alone, node)
                    .keepWithNotes(KIND, Long.class, 0L, clerk, KeepAliveOptions.DEFAULT));
    alone.start(one, 1);
    one.awaitReady();

    one.machine(0).node().execute(() -> one.node(0).kept(KIND, "ada").send("save"));
    alone.runFor(ofSeconds(5));

    assertThat(thrown).singleElement().isInstanceOf(SavedStateException.class);
  }

  private void tell(String id, String... orders) {
    for (String order : orders) {
      cluster.machine(0).node().execute(() -> cluster.node(0).kept(KIND, id).send(order));
      simulation.runFor(ofSeconds(1));
    }
  }

  private void declare(WholeNode node) {
    KeepAliveOptions options = KeepAliveOptions.DEFAULT.withPlacement(Placement.NEAR_CALLER);
    SavingNode.install(simulation, node).keepWithNotes(KIND, Long.class, 0L, this::clerk, options);
  }

  private Behavior<String> clerk(Saved<Long> saved) {
    started.add(saved.id());
    return (self, order) -> {
      switch (order) {
        case "save" -> self.onComplete(saved.save(1L), _ -> {});
        case "clear" -> self.onComplete(saved.clear(), _ -> {});
        case "remind" -> self.onComplete(saved.remind(self, "go", ofSeconds(15), "go"), _ -> {});
        case "stop" -> self.stop();
        default -> {}
      }
    };
  }
}
