package dev.troupe.tidewire.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.tidewire.audit.Findings.Count;
import dev.troupe.tidewire.audit.Story.Posted;
import dev.troupe.tidewire.audit.Story.Verdict;
import dev.troupe.tidewire.ledger.Cause;
import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Setback;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryCheckTest {
  private final Story story = new Story("");
  private final Path folder;

  DeliveryCheckTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "all is well,          01234,  0, 0, 0",
    "one dropped,          0134,   1, 0, 0",
    "the first dropped,    1234,   1, 0, 0",
    "the last dropped,     0123,   1, 0, 0",
    "all dropped,          '',     5, 0, 0",
    "one doubled,          011234, 0, 1, 0",
    "doubled later,        012341, 0, 1, 0",
    "the last doubled,     012344, 0, 1, 0",
    "two swapped,          01324,  0, 0, 1",
    "the first swapped,    10234,  0, 0, 1",
    "the last swapped,     01243,  0, 0, 1",
    "dropped and doubled,  01134,  1, 1, 0"
  })
  void whatArrivesIsSetAgainstWhatWasPosted(
      String name, String arrivals, int lost, int doubled, int swapped) throws IOException {
    List<Posted> posts = Stream.generate(story::post).limit(5).toList();
    arrivals.chars().forEach(digit -> story.deliver(posts.get(digit - '0')));
    Verdict verdict = story.verdict(folder);
    assertThat(verdict.lost()).isEqualTo(lost);
    assertThat(verdict.breaks().duplicated()).isEqualTo(doubled);
    assertThat(verdict.breaks().reordered()).isEqualTo(swapped);
    assertThat(verdict.complaints().isEmpty()).isEqualTo(lost + doubled + swapped == 0);
  }

  @Test
  void aChangedTextAuthorOrTagIsCaught() throws IOException {
    Posted text = story.post();
    Posted author = story.post();
    Posted tag = story.post();
    story.deliver(new Posted(text.position(), text.text().replace('x', 'y'), text.tag()));
    story.client.said(0, author.position(), "bob", author.text(), author.tag());
    story.deliver(new Posted(tag.position(), tag.text(), tag.tag() ^ 1L << 40));
    assertThat(story.verdict(folder).breaks().corrupted()).isEqualTo(3);
  }

  @Test
  void aPostThatItsRoomTookTwiceIsCaught() throws IOException {
    Posted post = story.post();
    story.deliver(post, story.publishUnconfirmed(post));
    assertThat(story.verdict(folder).findings().count(Count.DUPLICATED)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void aRetryIsPublishedAgainOnlyInANewEpoch(boolean newEpoch, int doubled) throws IOException {
    Story story = new Story("{'at_s': 0, 'kind': 'pause', 'nodes': [0], 'for_s': 9}");
    String text = "hello";
    long tag = story.witness.stamp(0, story.client, 0, "ada", text);
    story.deliver(story.publishUnconfirmed(new Posted(story.head, text, tag)));
    if (newEpoch) {
      story.newEpoch();
      story.client.gap(0, story.head, Cause.NEW_EPOCH);
      story.live();
    }
    var inDoubt = new Setback(true, true, Answer.UNCONFIRMED, Cause.TIMEOUT);
    story.deliver(story.post(Answer.ACCEPTED, inDoubt));

    assertThat(story.verdict(folder).findings().count(Count.DUPLICATED)).isEqualTo(doubled);
  }

  @Test
  void aRefusedPostThatIsDeliveredIsCaught() throws IOException {
    story.aboveCapacity = true;
    story.deliver(story.post(), story.fail(Answer.OVERLOADED, Cause.NONE));
    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("more posts than were made");
  }

  @Test
  void postsOfOneSessionThatReachTheRoomOutOfOrderAreCaught() throws IOException {
    story.at(2);
    Posted later = story.post();
    story.at(1);
    story.deliver(later, story.post());
    assertThat(story.verdict(folder).findings().count(Count.REORDERED)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5.9, 0", "6.1, 1"})
  void aPostIsOwedToAMemberWhoStaysFiveSecondsMore(double leaves, int lost) throws IOException {
    story.at(1);
    story.post();
    story.at(leaves);
    story.change(false, Answer.ACCEPTED);
    story.client.left(0);

    Verdict verdict = story.verdict(folder);
    assertThat(verdict.lost()).isEqualTo(lost);
    assertThat(verdict.complaints()).hasSize(lost);
  }

  @Test
  void aSystemThatRefusesEverythingFails() throws IOException {
    story.aboveCapacity = true;
    story.fail(Answer.OVERLOADED, Cause.NONE);
    assertThat(story.verdict(folder).complaints())
        .singleElement()
        .asString()
        .contains("No post was accepted");
  }
}
