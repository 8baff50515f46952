package dev.troupe.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.NodeId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RosterTest {
  /** Random faults seldom lose a disk just as a group shrinks, so the simulator can miss this. */
  @Test
  void aMergeMeetsEveryMajorityFromBeforeAndAfterTheLastStep() {
    for (int size = 1; size <= Group.SEATS + 1; size++) {
      for (int former = Math.max(1, size - 1); former <= size + 1; former++) {
        Roster now = roster(size, former);

        assertThat(now.mergeQuorum() + now.majority()).isGreaterThan(size);
        // A seat that the step has added votes only once it has merged itself.
        assertThat(now.mergeQuorum() + roster(former, former).majority())
            .as("from %d seats to %d", former, size)
            .isGreaterThan(former);
      }
    }
  }

  private static Roster roster(int size, int formerSize) {
    var seats =
        IntStream.range(0, size)
            .mapToObj(i -> new Roster.Seat(new NodeId("n" + i, 1), "z" + i % 3, 1, false, false))
            .toList();
    return new Roster(1, seats, size, formerSize, 0, 1, size);
  }
}
