package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.names.Name;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * N9. A node is paused for 4 s while the answer to its look-up waits for the thread of its names.
 * Meanwhile the name passes to another process. Long afterwards, messages must go to that one.
 */
class StaleCacheTest {
  private static final Duration PAUSE = ofSeconds(4);

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 5, _ -> {});

  @Test
  void aPausedSenderFindsTheNewHolder() {
    assertTheNewHolderGetsAll(Duration.ZERO);
  }

  @Test
  void alsoIfItsNamesWakeAMomentAfterItsNetwork() {
    assertTheNewHolderGetsAll(ofMillis(50));
  }

  /** The pause begins at each of several moments of the look-up. */
  private void assertTheNewHolderGetsAll(Duration lag) {
    List<String> receivers = new ArrayList<>();
    for (int micros = 0; micros < 2_000; micros += 200) {
      String text = "desk-" + micros;
      Pid<String> former = spawn(1, "the former holder", receivers);
      cluster.await(name(1, text).register(former));
      cluster.simulation().runFor(ofSeconds(1));

      name(0, text).send("early");
      cluster.simulation().runFor(ofNanos(1_000L * micros));
      SimulatedNode sender = cluster.node(0).simulated();
      if (lag.isPositive()) {
        sender.holdUp(NamesProtocol.NAME, PAUSE.plus(lag));
        cluster.simulation().runFor(ofMillis(2));
      }
      sender.pause(PAUSE);
      assertThat(cluster.await(name(1, text).unregister(former))).isTrue();
      cluster.await(name(2, text).register(spawn(2, "the holder", receivers)));
      cluster.simulation().runFor(ofSeconds(20));

      name(0, text).send("late");
      cluster.simulation().runFor(ofSeconds(1));
    }
    assertThat(receivers).hasSize(10).containsOnly("the holder");
  }

  private Pid<String> spawn(int node, String role, List<String> receivers) {
    return cluster
        .node(node)
        .processes()
        .spawn(
            (_, message) -> {
              if (message.equals("late")) {
                receivers.add(role);
              }
            });
  }

  private Name<String> name(int seenFrom, String text) {
    return cluster.node(seenFrom).names().name(text, String.class);
  }
}
