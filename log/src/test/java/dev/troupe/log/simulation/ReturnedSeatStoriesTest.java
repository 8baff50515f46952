package dev.troupe.log.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.view.Versions;
import dev.troupe.cluster.view.View;
import dev.troupe.log.runtime.HeldLog;
import dev.troupe.log.runtime.LogService;
import dev.troupe.log.seat.LogSeats;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D2614. Two homes lose their disks, and the third is given up and then comes back with its own.
 */
class ReturnedSeatStoriesTest extends RecordsStories {
  private static final int POSTS = 400;

  /** If the spares know of the log, the new homes have given its gap up by then. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allItsPostsAreThereOnceTheLossIsAccepted(boolean doSparesKnowIt) {
    recordBytes = 1_000;
    start(9);
    List<Machine> seats = seats();
    Machine operator = seats.getLast();
    HeldLog log = open(operator, ID);
    post(log, POSTS - 10, 1);
    if (doSparesKnowIt) {
      operator.crash();
      operator.start();
      cluster.awaitReady();
      simulation.runFor(ofSeconds(5));
      log = open(operator, ID);
    }
    post(log, 10, 1);
    simulation.runFor(ofMinutes(2));

    Machine third = seats.getFirst();
    third.kill();
    for (Machine home : seats.subList(1, 3)) {
      home.kill();
      home.emptyDisk();
      home.start();
    }
    simulation.runFor(ofSeconds(15));
    cluster.declareDown(third, operator);
    simulation.runFor(ofSeconds(30));
    third.start();
    simulation.runUntil(ofSeconds(30), () -> isReturning(third));
    assertThat(mustReturnIn(Versions.NEWEST, third)).isTrue();
    assertThat(mustReturnIn(9, third)).as("so that it hands back as a spare then").isFalse();
    simulation.runUntil(ofSeconds(30), () -> !isReturning(third));
    SavingNode.acceptAnyLoss(simulation);
    simulation.runFor(ofSeconds(10));

    third.kill();
    assertThat(read(operator, open(operator, ID).tip())).isEqualTo(numbers(1, POSTS));
  }

  private static boolean mustReturnIn(int version, Machine machine) {
    View view = machine.node().view().orElseThrow();
    var seats = new LogSeats(machine.node().id(), () -> {});
    seats.onView(view.speaking(version));
    return seats.mustReturn(view.shardOf("room/" + ID));
  }

  private static boolean isReturning(Machine machine) {
    return machine.node().part(LogService.class).isReturningShards();
  }
}
