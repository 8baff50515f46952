package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A sender on n0 reaches the holder on n1, but for a while none of the name's replicas. It watches
 * the holder, so it must get a signal unless both of its messages arrive.
 */
class WatchingSenderTest {
  private final List<Integer> handled = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1, 9, node -> node.names().<Integer>keepAlive("room", _ -> (_, n) -> handled.add(n)));

  @Test
  void aLinkFires() {
    assertNoSilentLoss(Context::link);
  }

  /** N17. This is the monitor that docs/names.md advises after {@code reach()}. */
  @Test
  @KnownBug("N17")
  void aMonitorOfThePidFires() {
    assertNoSilentLoss(Context::monitor);
  }

  private void assertNoSilentLoss(BiConsumer<Context<?>, Pid<?>> watch) {
    Kept<Integer> room = aRoomWithNoSeatOnTheTwo();
    cluster.await(room.start(Placement.on("n1")));
    List<Machine> others = IntStream.range(2, 9).mapToObj(cluster::machine).toList();

    cluster.run(
        0,
        self -> {
          self.trapExits(true);
          watch.accept(self, cluster.join(self, room.reach()));
          var cut =
              cluster.simulation().network().cut(List.of(List.of(cluster.machine(0)), others));
          room.send(1);
          self.processes().sleep(ofSeconds(12));
          cut.heal();
          room.send(2);

          if (self.receiveSignal(_ -> true, ofSeconds(15)).isEmpty()) {
            assertThat(handled).as("with no signal").containsExactly(1, 2);
          }
        });
  }

  private Kept<Integer> aRoomWithNoSeatOnTheTwo() {
    return IntStream.range(0, 1000)
        .mapToObj(id -> cluster.node(0).<Integer>kept("room", "" + id))
        .filter(room -> room.replicaGroup().stream().noneMatch(List.of("n0", "n1")::contains))
        .findFirst()
        .orElseThrow();
  }
}
