package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Timing;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The room's node is killed at 10 s, another is paused at 15 s, and a signal comes at 17 s. */
class SecondFaultCheckTest {
  private static final String KILL = "{'at_s': 10, 'kind': 'kill', 'nodes': [0]}";
  private static final String BOTH =
      KILL + ", {'at_s': 15, 'kind': 'pause', 'nodes': [2], 'for_s': 3}";

  private final Path folder;

  SecondFaultCheckTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_CONNECTION", "TIMEOUT", "NAME_LOST"})
  void aClientThatWasFedAfterTheKillIsTimedFromThePause(Cause cause) throws IOException {
    Story story = fedAt(14, Story.withDurablePosts(BOTH));

    Verdict verdict = toldAt17(story, cause);

    assertThat(verdict.complaints()).isEmpty();
    var pause = story.world.workload().events().getLast();
    assertThat(verdict.findings().timing(pause, Timing.LAST_SIGNAL)).contains(2.0);
  }

  @Test
  void aKilledNodeCannotSayThatItHasLostAName() throws IOException {
    Story story = fedAt(9, Story.withDurablePosts(BOTH));

    assertThat(toldAt17(story, Cause.NAME_LOST).complaints()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_CONNECTION", "TIMEOUT", "NO_PROCESS", "MOVED"})
  void withoutProofOfAMoveTheSignalIsTheKills(Cause cause) throws IOException {
    assertLate(toldAt17(fedAt(9, Story.withDurablePosts(BOTH)), cause));
  }

  @Test
  void aPostInTheMomentOfTheKillProvesNothing() throws IOException {
    assertLate(toldAt17(fedAt(10.5, Story.withDurablePosts(BOTH)), Cause.TIMEOUT));
  }

  @Test
  void aRoomInMemoryDiesWithItsNode() throws IOException {
    assertLate(toldAt17(fedAt(9, new Story(BOTH)), Cause.NAME_LOST));
  }

  @Test
  void withoutASecondFaultTheSignalIsTheKills() throws IOException {
    assertLate(toldAt17(fedAt(14, Story.withDurablePosts(KILL)), Cause.NAME_LOST));
  }

  @Test
  void aPostThatIsMissedForFiveSecondsIsSignalledTooLateAllTheSame() throws IOException {
    Story story = fedAt(11.5, Story.withDurablePosts(BOTH));
    Posted held = story.post();

    assertLate(toldAt17(story, Cause.NAME_LOST, held));
  }

  private static Story fedAt(double time, Story story) {
    story.beginOnNode1();
    story.at(time);
    story.deliver(story.post());
    return story;
  }

  private Verdict toldAt17(Story story, Cause cause, Posted... replayed) throws IOException {
    story.at(17);
    story.client.suspended(0, cause);
    story.at(18);
    story.deliver(replayed);
    story.live();
    return story.verdict(folder);
  }

  private static void assertLate(Verdict verdict) {
    assertThat(verdict.complaints())
        .singleElement()
        .asString()
        .startsWith(DeliveryAudit.LATE_SIGNAL);
  }
}
