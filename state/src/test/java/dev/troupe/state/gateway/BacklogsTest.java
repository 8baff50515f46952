package dev.troupe.state.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** S20. */
class BacklogsTest {
  private static final int MEGABYTE = 1 << 20;

  private final Backlogs backlogs = new Backlogs(100 * MEGABYTE);

  @Test
  void aChangeThatManyHoldCountsOnce() {
    var change = new Object();
    for (int subscriber = 0; subscriber < 1_000; subscriber++) {
      backlogs.shared(change, MEGABYTE).hold();
    }

    assertThat(backlogs.letsGrow(90 * MEGABYTE)).isTrue();
    Reference.reachabilityFence(change);
  }

  @Test
  void theLargestIsRefusedFirstAndAllTogetherStayWithinTheBound() {
    List<Backlogs.Charge> largest = fill();
    assertThat(largest).hasSize(75);
    assertThat(backlogs.letsGrow(10 * MEGABYTE)).isTrue();

    int others = 0;
    for (int backlog = 0; backlog < 1_000; backlog++) {
      others += fill().size();
    }
    assertThat(largest.size() + others).isEqualTo(150);

    largest.forEach(Backlogs.Charge::release);
    assertThat(backlogs.letsGrow(10 * MEGABYTE)).isTrue();
  }

  private List<Backlogs.Charge> fill() {
    var held = new ArrayList<Backlogs.Charge>();
    while (backlogs.letsGrow((long) held.size() * MEGABYTE)) {
      held.add(backlogs.of(MEGABYTE));
      held.getLast().hold();
    }
    return held;
  }
}
