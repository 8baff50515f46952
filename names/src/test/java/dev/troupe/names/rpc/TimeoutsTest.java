package dev.troupe.names.rpc;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.directory.Directory;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How the times of addressing depend on each other, and on the promises. */
class TimeoutsTest {
  private static final Duration SIGNAL_IS_DUE = ofSeconds(5);
  private static final Duration FATE_IS_DUE = ofSeconds(15);
  private static final Duration LEASE = ofSeconds(3);

  /** For round trips, and for a busy node. */
  private static final Duration SLACK = ofSeconds(1);

  @Test
  void nothingExpiresWhileItWaitsForATryAndThenForTheSuccessor() {
    Duration longest = Timeouts.LAST_TRY.plus(Timeouts.SUCCESSOR).plus(SLACK);

    assertThat(
            List.of(
                Timeouts.AFTER_THE_END,
                Timeouts.MONITOR_LOOK_UP,
                Timeouts.REGISTERED_LOOK_UP,
                Timeouts.ENTITY_LOOK_UP))
        .allSatisfy(deadline -> assertThat(deadline).isGreaterThan(longest));
  }

  @Test
  void aSenderInAHurryIsLetInLongBeforeTheOthers() {
    assertThat(Timeouts.HURRY.multipliedBy(10)).isLessThan(Timeouts.TRY);
    assertThat(Timeouts.TRY).isLessThan(Timeouts.LAST_TRY);
  }

  @Test
  void aSignalThatWaitsForALookUpIsStillInTime() {
    assertThat(Timeouts.AFTER_THE_END.plus(SLACK)).isLessThanOrEqualTo(SIGNAL_IS_DUE);
    assertThat(Timeouts.MONITOR_LOOK_UP.plus(SLACK)).isLessThanOrEqualTo(SIGNAL_IS_DUE);
  }

  @Test
  void aMessageThatLeavesAtItsDeadlineStillHasItsFateInTime() {
    assertThat(Timeouts.ENTITY_LOOK_UP.plus(SIGNAL_IS_DUE)).isLessThanOrEqualTo(FATE_IS_DUE);
    assertThat(Timeouts.FATE.plus(SLACK)).isBetween(Timeouts.ENTITY_LOOK_UP, FATE_IS_DUE);
  }

  @Test
  void aMessageOutwaitsTheLossOfItsHolderAndThenOfTheHeir() {
    assertThat(Timeouts.AFTER_THE_END).isGreaterThan(LEASE);
    assertThat(Timeouts.ENTITY_LOOK_UP).isGreaterThan(LEASE.plus(SLACK).multipliedBy(2));
  }

  @Test
  void aMessageOutwaitsARegistrationThatBeganBeforeIt() {
    assertThat(Timeouts.REGISTERED_LOOK_UP).isGreaterThanOrEqualTo(Directory.PATIENCE);
  }
}
