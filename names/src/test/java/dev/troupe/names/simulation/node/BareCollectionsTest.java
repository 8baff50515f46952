package dev.troupe.names.simulation.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.Name;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The sender's version has narrower elements than the holder's. */
class BareCollectionsTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});

  @Test
  @KnownBug("C913")
  @SuppressWarnings("unchecked") // A name takes only a class, so any user of such a name must cast.
  void aHolderNeverGetsElementsOfAnotherType() {
    var received = new ArrayList<Object>();
    Behavior<Set<Long>> holder = (_, numbers) -> received.addAll(numbers);
    Pid<?> pid = cluster.node(1).processes().spawn(holder);
    cluster.await(name(1, "numbers").register((Pid<Object>) pid));

    name(0, "numbers").send(Set.of(7));
    cluster.simulation().runFor(ofSeconds(3));

    assertThat(received).isSubsetOf(7L);
  }

  private Name<Object> name(int node, String id) {
    return cluster.node(node).names().name(id, Object.class);
  }
}
