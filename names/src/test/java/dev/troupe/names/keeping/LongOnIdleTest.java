package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** N73. A message by name comes while a kept process blocks for 13 s in {@code onIdle}. */
class LongOnIdleTest {
  private final List<String> heard = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private boolean stops;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void itIsNotDropped(boolean stops, boolean isMoved) {
    this.stops = stops;
    Kept<String> room = cluster.node(0).kept("room", "main");
    cluster.await(room.start(Placement.on("n1")));
    room.send("rest");
    cluster.simulation().runFor(ofMillis(1500));
    if (isMoved) {
      var _ = room.moveTo("n2");
    }
    cluster.simulation().runFor(ofMillis(300));
    room.send("hello");
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(heard).containsExactly("rest", "idle", "hello");
  }

  private void declare(WholeNode node) {
    node.names().keepAlive("room", _ -> new Room(), KeepAliveOptions.DEFAULT.withoutRebalancing());
  }

  private final class Room implements Behavior<String> {
    @Override
    public void onMessage(Context<String> self, String word) {
      heard.add(word);
      if (word.equals("rest")) {
        self.idleTimeout(ofSeconds(1));
      }
    }

    @Override
    public void onIdle(Context<String> self) {
      if (!heard.contains("idle")) {
        heard.add("idle");
        self.processes().sleep(ofSeconds(13));
        if (stops) {
          self.stop();
        }
      }
    }
  }
}
