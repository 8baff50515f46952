package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Listing;
import dev.troupe.tidewire.ledger.Entry.Setback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Wrong answers about membership are caught even during a fault, which explains failures. */
class MembershipCheckTest {
  private static final boolean JOIN = true;
  private static final boolean LEAVE = false;

  private final Story story = new Story("{'at_s': 10, 'kind': 'join', 'count': 1}");
  private final Path folder;

  MembershipCheckTest(@TempDir Path folder) {
    this.folder = folder;
    story.deliver(story.post());
    story.at(11);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNCONFIRMED", "CLOSED", "NONE"})
  void aJoinThatAnEarlierLeaveUndoesIsCaught(Answer toTheLeave) throws IOException {
    story.change(LEAVE, toTheLeave);
    story.change(JOIN, Answer.ACCEPTED);
    story.client.left(0);

    assertThat(complaints())
        .hasSize(toTheLeave == Answer.NONE ? 2 : 1)
        .filteredOn(complaint -> !complaint.contains("never answered"))
        .singleElement()
        .asString()
        .contains("not all in its room");
  }

  @Test
  void aLeaveThatAnEarlierJoinUndoesIsCaught() throws IOException {
    story.change(JOIN, Answer.UNCONFIRMED);
    story.change(LEAVE, Answer.ACCEPTED);
    story.client.left(0);
    story.at(20);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("a non-member is in a room");
  }

  @Test
  void anUndoneJoinIsCaughtAlthoughALaterJoinMendsIt() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.change(JOIN, Answer.ACCEPTED);
    story.at(20);
    story.client.left(0);
    story.at(30);
    story.change(JOIN, Answer.ACCEPTED);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("told that it had left");
  }

  @Test
  void anUnconfirmedLeaveAfterTheLastJoinMayTakeEffectLate() throws IOException {
    story.change(JOIN, Answer.ACCEPTED);
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.at(40);
    story.client.left(0);

    assertThat(complaints()).isEmpty();
  }

  @Test
  void notInRoomForAMemberWhoNeverLeftIsCaught() throws IOException {
    story.fail(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  @Test
  void notInRoomForAMemberWhoHasJoinedAgainIsCaught() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.change(JOIN, Answer.ACCEPTED);
    story.fail(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  @Test
  void aLeaveThatComesAfterTheAnswerDoesNotExcuseNotInRoom() throws IOException {
    story.fail(Answer.NOT_IN_ROOM, Cause.NONE);
    story.at(12);
    story.change(LEAVE, Answer.ACCEPTED);
    story.client.left(0);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  /** W852. Its client had changed nodes when it gave up. */
  @ParameterizedTest
  @CsvSource({"ACCEPTED, 0", "UNCONFIRMED, 1", "UNAVAILABLE, 1"})
  void aPostWithoutAnAnswerHasFailedUnlessItsAuthorHadSurelyLeft(Answer toLeave, int failed)
      throws IOException {
    story.change(LEAVE, toLeave);
    story.at(12);
    story.post(Answer.NONE, new Setback(true, true, Answer.NONE, Cause.NONE));

    assertThat(story.verdict(folder).findings().count(Findings.Count.FAILED)).isEqualTo(failed);
  }

  /** W1051. No node could have accepted it. */
  @ParameterizedTest
  @CsvSource({"ACCEPTED, 0", "UNCONFIRMED, 1", "UNAVAILABLE, 1"})
  void soHasOneThatWasFirstRefusedForOverload(Answer toLeave, int failed) throws IOException {
    story.change(LEAVE, toLeave);
    story.at(12);
    story.post(Answer.UNAVAILABLE, new Setback(true, false, Answer.OVERLOADED, Cause.NONE));

    Findings findings = story.verdict(folder).findings();
    assertThat(findings.count(Findings.Count.FAILED)).isEqualTo(failed);
    assertThat(findings.count(Findings.Count.REFUSED)).isOne();
  }

  @Test
  void notInRoomIsTrueAfterALeaveThatMayHaveTakenEffect() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.fail(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, ''",
    "'', 0, lacks someone",
    "0 1, 2, too many",
    "0 0, 2, too many",
    "0, 2, too many"
  })
  void aListOfMembersIsChecked(String listed, int total, String complaint) throws IOException {
    List<Integer> users =
        Stream.of(listed.split(" ")).filter(user -> !user.isEmpty()).map(Integer::valueOf).toList();
    story.ledger.add(new Listing(0, 0, 7_000_000, 7_001_000, total, false, users));

    assertThat(complaints())
        .hasSize(complaint.isEmpty() ? 0 : 1)
        .allSatisfy(each -> assertThat(each).contains(complaint));
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 1"})
  void duringAFaultOnlyAListThatIsCalledCompleteMustBeWhole(boolean complete, int complaints)
      throws IOException {
    var paused = new Story("{'at_s': 6, 'kind': 'pause', 'nodes': [1], 'for_s': 4}");
    paused.ledger.add(new Listing(0, 0, 7_000_000, 7_001_000, 0, complete, List.of()));

    assertThat(paused.verdict(folder).complaints())
        .filteredOn(each -> each.contains("lacks someone"))
        .hasSize(complaints);
  }

  @Test
  void aPostFromBeforeTheJoinIsCaught() throws IOException {
    story.at(1);
    story.change(LEAVE, Answer.ACCEPTED);
    story.client.left(0);
    Story.Posted secret = story.post();
    story.at(2);
    story.change(JOIN, Answer.ACCEPTED);
    story.client.signedIn(new int[] {0});
    story.deliver(secret);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("before its join");
  }

  private List<String> complaints() throws IOException {
    return story.verdict(folder).complaints();
  }
}
