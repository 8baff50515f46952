package dev.troupe.state.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.state.Kind;
import dev.troupe.state.Subscription;
import dev.troupe.suite.Deadlines;
import dev.troupe.suite.Suite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** S37. Each of many subscribers follows its own entry of one map. */
@Deadlines
class ManyFeedsTest {
  private static final int SUBSCRIBERS = 60_000;

  private final Simulation simulation = new Simulation(1);

  /** A simulation runs on one thread, so the time that passes here is the work that is done. */
  @Test
  void toEndTheirFeedsIsNotMuchMoreWorkThanToBeginThem() {
    new TimedCluster(simulation, StateCluster.SHARDS).start(3);
    var state = StateCluster.state(simulation.machine(0).node());
    var flags = state.map("muted", Integer.class, Kind.flag());
    var told = new AtomicInteger();
    var subscriptions = new ArrayList<Subscription>();
    long began = System.nanoTime();
    for (int number = 0; number < SUBSCRIBERS; number++) {
      subscriptions.add(flags.at(number).subscribe(_ -> told.incrementAndGet()));
    }
    simulation.runUntil(Duration.ofMinutes(1), () -> told.get() == SUBSCRIBERS);
    long opened = System.nanoTime();

    subscriptions.forEach(Subscription::close);
    simulation.runUntil(Duration.ofMinutes(2), () -> state.metrics().subscribedValues() == 0);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(Duration.ofNanos(System.nanoTime() - opened))
        .isLessThan(Suite.deadline(Duration.ofNanos(10 * (opened - began))));
  }
}
