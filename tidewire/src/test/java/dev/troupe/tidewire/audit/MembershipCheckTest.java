package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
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
  @EnumSource(names = {"UNCONFIRMED", "NONE"})
  void aJoinThatAnEarlierLeaveUndoesIsCaught(Answer toTheLeave) throws IOException {
    story.change(LEAVE, toTheLeave);
    story.change(JOIN, Answer.ACCEPTED);
    story.session.left(0);

    assertThat(complaints()).singleElement().asString().contains("not all in its room");
  }

  @Test
  void aLeaveThatAnEarlierJoinUndoesIsCaught() throws IOException {
    story.change(JOIN, Answer.UNCONFIRMED);
    story.change(LEAVE, Answer.ACCEPTED);
    story.session.left(0);
    story.at(20);
    story.session.live(0);

    assertThat(complaints()).singleElement().asString().contains("a non-member is in a room");
  }

  @Test
  void anUndoneJoinIsCaughtAlthoughALaterJoinMendsIt() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.change(JOIN, Answer.ACCEPTED);
    story.at(20);
    story.session.left(0);
    story.at(30);
    story.change(JOIN, Answer.ACCEPTED);
    story.session.live(0);

    assertThat(complaints()).singleElement().asString().contains("told that it had left");
  }

  @Test
  void anUnconfirmedLeaveAfterTheLastJoinMayTakeEffectLate() throws IOException {
    story.change(JOIN, Answer.ACCEPTED);
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.at(40);
    story.session.left(0);

    assertThat(complaints()).isEmpty();
  }

  @Test
  void notInRoomForAMemberWhoNeverLeftIsCaught() throws IOException {
    story.post(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  @Test
  void notInRoomForAMemberWhoHasJoinedAgainIsCaught() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.change(JOIN, Answer.ACCEPTED);
    story.post(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  @Test
  void aLeaveThatComesAfterTheAnswerDoesNotExcuseNotInRoom() throws IOException {
    story.post(Answer.NOT_IN_ROOM, Cause.NONE);
    story.at(12);
    story.change(LEAVE, Answer.ACCEPTED);
    story.session.left(0);

    assertThat(complaints()).singleElement().asString().contains("told not_in_room");
  }

  @Test
  void notInRoomIsTrueAfterALeaveThatMayHaveTakenEffect() throws IOException {
    story.change(LEAVE, Answer.UNCONFIRMED);
    story.post(Answer.NOT_IN_ROOM, Cause.NONE);

    assertThat(complaints()).isEmpty();
  }

  private List<String> complaints() throws IOException {
    return story.verdict(folder).complaints();
  }
}
