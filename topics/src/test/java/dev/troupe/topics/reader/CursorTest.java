package dev.troupe.topics.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update.Succession;
import dev.troupe.topics.wire.TopicMessage;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final Position HEAD = new Position(7, 3);

  @Test
  void aTopicOfWhichTheNextForwarderSaysNothingIsSuspendedUntilItDoes() {
    Cursor cursor = liveWithoutAFeed();

    assertThat(cursor.suspendIfBehind()).isTrue();
    cursor.onHead(HEAD, null);

    assertThat(cursor.<String>nextEvent()).isEqualTo(new Event.Live<String>("news", HEAD));
  }

  /** Its limit may fall before it has been told, and its next cursor then begins there. */
  @Test
  void aReaderHasNotReachedItsLimitBeforeItIsToldOfTheGap() {
    var brought = new Position(7, 1);
    var cursor = new Cursor("news", From.after(brought).notBefore(HEAD));

    assertThat(cursor.reached()).contains(brought);
    assertThat(cursor.<String>nextEvent()).isInstanceOf(Event.Gap.class);
    assertThat(cursor.reached()).contains(HEAD);
  }

  /** T811. That is an imported member whose client has never had the room. */
  @Test
  void aReaderThatBeginsAtALimitOfNoEpochGetsAllThatIsRetainedAndNoGap() {
    var longAgo = new Position(TopicMessage.Attach.NO_EPOCH, 0);
    Cursor cursor = afterAPageFrom(From.after(longAgo).notBefore(longAgo));

    assertThat(cursor.<String>nextEvent()).isNull();
    assertThat(cursor.advanceTo(HEAD)).isTrue();
    cursor.onPageEnd(HEAD.offset());
    assertThat(cursor.<String>nextEvent()).isEqualTo(new Event.Live<String>("news", HEAD));
  }

  @Test
  void anyOtherStartOutsideTheEpochIsAGap() {
    var longAgo = new Position(TopicMessage.Attach.NO_EPOCH, 0);
    Cursor forged = afterAPageFrom(From.after(longAgo));
    Cursor outdated = afterAPageFrom(From.after(new Position(6, 1)).notBefore(longAgo));

    assertThat(forged.<String>nextEvent()).isInstanceOf(Event.Gap.class);
    assertThat(outdated.<String>nextEvent()).isInstanceOf(Event.Gap.class);
  }

  @Test
  void aForwarderThatIsReplacedInTimeShowsNothing() {
    Cursor cursor = liveWithoutAFeed();

    cursor.onHead(HEAD, null);

    assertThat(cursor.suspendIfBehind()).isFalse();
    assertThat(cursor.<String>nextEvent()).isNull();
  }

  @Test
  void wordThatItsEpochHasEndedIsAGapAndNeedsNoFetch() {
    Cursor cursor = liveWithoutAFeed();
    var start = new Position(8, 20);

    cursor.onHead(start, new Succession(HEAD.epoch(), start.offset()));

    assertThat(cursor.<String>nextEvent())
        .isEqualTo(new Event.Gap<String>("news", start, Event.Cause.NEW_EPOCH));
    assertThat(cursor.<String>nextEvent()).isEqualTo(new Event.Live<String>("news", start));
    assertThat(cursor.beginFetch()).isNull();
  }

  @Test
  void aFeedThatIsAnEpochBehindTakesNobodyBack() {
    Cursor cursor = liveWithoutAFeed();

    cursor.onHead(new Position(6, 20), new Succession(5, 20));

    assertThat(cursor.<String>nextEvent()).isNull();
    assertThat(cursor.beginFetch()).isEqualTo(HEAD);
  }

  @Test
  void aPositionThatAClientMayHaveMadeUpIsLeftToTheOwner() {
    var cursor = new Cursor("news", From.after(HEAD).notBefore(new Position(9, 0)));

    cursor.onHead(new Position(8, 20), new Succession(HEAD.epoch(), 0));

    assertThat(cursor.<String>nextEvent()).isNull();
    assertThat(cursor.beginFetch()).isEqualTo(HEAD);
  }

  @Test
  void aReaderThatBeginsNowDoesNotTakeAFeedsWordForAnotherEpochThanItsLimits() {
    var cursor = new Cursor("news", From.now().notBefore(new Position(9, 0)));
    var next = new Position(HEAD.epoch(), HEAD.offset() + 1);

    cursor.onMessage(next);

    assertThat(cursor.<String>nextEvent()).isNull();
    assertThat(cursor.advanceTo(next)).isFalse();
    assertThat(cursor.beginFetch()).isEqualTo(TopicMessage.Fetch.HEAD_ONLY);
    cursor.onPage(TopicMessage.Fetch.HEAD_ONLY, new Position(9, 0), 5, List.of());
    cursor.onPageEnd(5);
    assertThat(cursor.<String>nextEvent())
        .isEqualTo(new Event.Live<String>("news", new Position(9, 5)));
  }

  /** T34. The owner's answer comes while there is no feed, so it cannot turn live there. */
  @Test
  void aReaderThatBeginsNowGetsNoMessageBeforeItIsLive() {
    var cursor = new Cursor("news", From.now().notBefore(new Position(6, 0)));
    cursor.onHead(HEAD, null);
    assertThat(cursor.beginFetch()).isEqualTo(TopicMessage.Fetch.HEAD_ONLY);
    cursor.onSuspended();
    answerWithTheHead(cursor, 3);
    assertThat(cursor.<String>nextEvent()).isNull();
    assertThat(cursor.reached()).isEmpty();

    cursor.onHead(new Position(7, 5), null);

    assertThat(cursor.beginFetch()).isEqualTo(TopicMessage.Fetch.HEAD_ONLY);
    answerWithTheHead(cursor, 5);
    assertThat(cursor.<String>nextEvent())
        .isEqualTo(new Event.Live<String>("news", new Position(7, 5)));
  }

  /** T34. A frame has come during its fetch, so it fetches again while it is suspended. */
  @Test
  void norDoesItFetchAnyBeforeThen() {
    var cursor = new Cursor("news", From.now().notBefore(new Position(6, 0)));
    cursor.onHead(HEAD, null);
    assertThat(cursor.beginFetch()).isEqualTo(TopicMessage.Fetch.HEAD_ONLY);
    cursor.onMessage(new Position(7, 4));
    cursor.onSuspended();
    answerWithTheHead(cursor, 3);

    assertThat(cursor.isNext(new Position(7, 4))).isFalse();
    assertThat(cursor.beginFetch()).isEqualTo(TopicMessage.Fetch.HEAD_ONLY);
    answerWithTheHead(cursor, 4);
    assertThat(cursor.beginFetch()).isNull();
  }

  @Test
  void anothersPageIsEnoughOnlyIfItReachesTheFeed() {
    Cursor level = afterAnothersPageUpTo2(new Position(7, 2));
    assertThat(level.<String>nextEvent()).isInstanceOf(Event.Live.class);
    assertThat(level.beginFetch()).isNull();

    Cursor behind = afterAnothersPageUpTo2(new Position(7, 3));
    assertThat(behind.<String>nextEvent()).isNull();
    assertThat(behind.beginFetch()).isEqualTo(new Position(7, 2));
  }

  private static Cursor afterAPageFrom(From from) {
    var cursor = new Cursor("news", from);
    cursor.onHead(HEAD, null);
    Position asked = Objects.requireNonNull(cursor.beginFetch());
    assertThat(cursor.onPage(asked, new Position(7, HEAD.offset() - 1), HEAD.offset(), List.of()))
        .isTrue();
    return cursor;
  }

  private static Cursor afterAnothersPageUpTo2(Position feed) {
    var brought = new Position(7, 1);
    var cursor = new Cursor("news", From.after(brought));
    cursor.onHead(feed, null);
    assertThat(cursor.beginFetch()).isEqualTo(brought);
    assertThat(cursor.onPage(brought, brought, Long.MAX_VALUE, List.of())).isTrue();
    assertThat(cursor.advanceTo(new Position(7, 2))).isTrue();
    cursor.onPageEnd(Long.MAX_VALUE);
    return cursor;
  }

  private static void answerWithTheHead(Cursor cursor, long head) {
    assertThat(cursor.onPage(TopicMessage.Fetch.HEAD_ONLY, new Position(7, 0), head, List.of()))
        .isTrue();
    cursor.onPageEnd(head);
  }

  private static Cursor liveWithoutAFeed() {
    var cursor = new Cursor("news", From.now());
    cursor.onHead(HEAD, null);
    assertThat(cursor.<String>nextEvent()).isInstanceOf(Event.Live.class);
    cursor.onFeedLost();
    return cursor;
  }
}
