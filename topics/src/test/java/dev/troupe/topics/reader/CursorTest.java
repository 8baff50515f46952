package dev.troupe.topics.reader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import org.junit.jupiter.api.Test;

class CursorTest {
  private static final Position HEAD = new Position(7, 3);

  @Test
  void aTopicOfWhichTheNextForwarderSaysNothingIsSuspendedUntilItDoes() {
    Cursor cursor = liveWithoutAFeed();

    assertThat(cursor.suspendIfBehind()).isTrue();
    cursor.onHead(HEAD);

    assertThat(cursor.<String>nextEvent()).isEqualTo(new Event.Live<String>("news", HEAD));
  }

  @Test
  void aForwarderThatIsReplacedInTimeShowsNothing() {
    Cursor cursor = liveWithoutAFeed();

    cursor.onHead(HEAD);

    assertThat(cursor.suspendIfBehind()).isFalse();
    assertThat(cursor.<String>nextEvent()).isNull();
  }

  private static Cursor liveWithoutAFeed() {
    var cursor = new Cursor("news", From.now());
    cursor.onHead(HEAD);
    assertThat(cursor.<String>nextEvent()).isInstanceOf(Event.Live.class);
    cursor.onFeedLost();
    return cursor;
  }
}
