package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A fault does not let a client read from before its join. Each story happens during a cut. */
class JoinCheckTest {
  private static final String CUT =
      "{'at_s': 10, 'kind': 'partition', 'sides': [[0, 1], [2]], 'for_s': 20}";

  private Story story = Story.withMembershipChurn(CUT);
  private final Path folder;

  JoinCheckTest(@TempDir Path folder) {
    this.folder = folder;
    story.deliver(story.post());
    story.at(11);
  }

  @Test
  void aClientThatHasNotHeardOfTheLeaveMayReadOn() throws IOException {
    story.deliver(leaveAndJoinAgain());

    assertThat(complaints()).isEmpty();
  }

  @Test
  void oneThatWasToldMayNot() throws IOException {
    Posted secret = leaveAndJoinAgain();
    hearOfLeaveAndJoin();
    story.deliver(secret);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("before its join");
  }

  @Test
  void norMayOneThatHasSignedInSince() throws IOException {
    Posted owed = story.post();
    Posted secret = leaveAndJoinAgain();
    story.reconnect();
    story.deliver(owed, secret);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("before its join");
  }

  @Test
  void aReplayAfterAGapIsCheckedToo() throws IOException {
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);
    story.newEpoch();
    var start = story.head;
    Posted secret = story.post();
    story.at(12);
    story.change(true, Answer.ACCEPTED);
    story.client.gap(0, start, Cause.NEW_EPOCH);
    story.deliver(secret);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("before its join");
  }

  @Test
  void aClientMayHearOfOneMembershipOnlyWhenTheNextHasBegun() throws IOException {
    story.change(false, Answer.ACCEPTED);
    story.change(true, Answer.ACCEPTED);
    Posted afterTheSecondLeave = leaveAndJoinAgain();
    hearOfLeaveAndJoin();
    story.deliver(afterTheSecondLeave);
    hearOfLeaveAndJoin();
    story.live();

    assertThat(complaints()).isEmpty();
  }

  @Test
  void aUserWhoHasJoinedAgainIsDeniedItsOldPosition() throws IOException {
    leaveAndJoinAgain();
    denyPosition();

    assertThat(complaints()).isEmpty();
  }

  @Test
  void butOnlyOnce() throws IOException {
    leaveAndJoinAgain();
    denyPosition();
    denyPosition();

    assertThat(complaints()).singleElement().asString().contains("not joined again (1 ");
  }

  @Test
  void andOthersChurnIsNoReason() throws IOException {
    denyPosition();
    story.at(12);
    story.change(true, Answer.ACCEPTED);

    assertThat(complaints()).singleElement().asString().contains("not joined again");
  }

  @Test
  void withDurablePostsItIsToldOfTheJoinInstead() throws IOException {
    keepPosts();
    leaveAndJoinAgain();
    moveOn(Cause.REJOINED);

    assertThat(complaints()).isEmpty();
  }

  @Test
  void alsoIfASignInHasOmittedTheRoomButOnlyOnce() throws IOException {
    keepPosts();
    var kept = story.head;
    Posted owed = story.post();
    story.change(false, Answer.ACCEPTED);
    story.reconnect();
    story.client.signedIn(new int[0]);
    story.post();
    story.at(12);
    story.change(true, Answer.ACCEPTED);
    story.client.joined(0, kept);
    story.deliver(owed);
    story.client.gap(0, story.head, Cause.REJOINED);
    moveOn(Cause.REJOINED);

    assertThat(complaints()).singleElement().asString().contains("not joined again (1 ");
  }

  @Test
  void andOfNoGap() throws IOException {
    keepPosts();
    leaveAndJoinAgain();
    denyPosition();

    assertThat(complaints()).singleElement().asString().contains("told of a gap");
  }

  @Test
  void thatNoticeNeedsAJoinAndExcusesNoPost() throws IOException {
    keepPosts();
    story.post();
    moveOn(Cause.REJOINED);

    assertThat(complaints().toString()).contains("not joined again", "missed a durable post");
  }

  private void keepPosts() {
    story = Story.withDurablePostsAndMembershipChurn(CUT);
    story.deliver(story.post());
    story.at(11);
  }

  /** W1050. A room that has had posts since the join is live only after them. */
  @Test
  void postsThatComeBeforeANewRoomIsLiveAreNotMissed() throws IOException {
    leaveAndJoinAgain();
    story.client.left(0);
    story.deliver(story.post(), story.post());
    story.live();

    assertThat(story.verdict(folder))
        .satisfies(it -> assertThat(it.missed()).isZero())
        .satisfies(it -> assertThat(it.complaints()).isEmpty());
  }

  @Test
  void aHoleAmongThemIsALoss() throws IOException {
    leaveAndJoinAgain();
    story.client.left(0);
    story.deliver(story.post());
    story.post();
    story.deliver(story.post());
    story.live();

    assertThat(story.verdict(folder).lost()).isOne();
  }

  @Test
  void andNoneOfThemMayBeFromBeforeTheJoin() throws IOException {
    Posted secret = leaveAndJoinAgain();
    story.client.left(0);
    story.deliver(secret);
    story.live();

    assertThat(complaints()).singleElement().asString().contains("before its join");
  }

  /** Returns a post of the time between. The client hears nothing of it all. */
  private Posted leaveAndJoinAgain() {
    story.change(false, Answer.ACCEPTED);
    Posted between = story.post();
    story.at(story.now() / 1e6 + 1);
    story.change(true, Answer.ACCEPTED);
    return between;
  }

  private void hearOfLeaveAndJoin() {
    story.client.left(0);
    story.client.signedIn(new int[] {0});
  }

  private void denyPosition() {
    moveOn(Cause.INVALID_POSITION);
  }

  private void moveOn(Cause cause) {
    story.reconnect();
    story.client.gap(0, story.head, cause);
    story.live();
  }

  private List<String> complaints() throws IOException {
    return story.verdict(folder).complaints();
  }
}
