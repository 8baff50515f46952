package dev.troupe.topics.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Bytes;
import dev.troupe.topics.Position;
import dev.troupe.topics.wire.TopicMessage;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who is served by a page that was fetched for somebody else. */
@SuppressWarnings("NullAway") // Nothing is delivered here, so no waiter or relay is needed.
class FetchesTest {
  private final Fetches fetches = new Fetches();

  @Test
  void whoDoubtsItsEpochIsServedOnlyByAFetchThatHasLeftAfterItAsked() {
    fetches.add(at(0), null, true, false);
    fetches.add(at(1), null, true, true);
    fetches.openNext(0);
    fetches.add(at(2), null, true, true);
    fetches.add(at(3), null, true, false);
    List<Bytes> messages = Collections.nCopies(5, Bytes.copyOf(new byte[1]));
    var page = new TopicMessage.Page(1, at(0), 5, List.of(), messages);

    var served = fetches.takeServedBy(asked -> new FetchedPage(null, "news", null, asked, page));

    assertThat(served).extracting(it -> it.group().after).containsExactly(at(0), at(1), at(3));
  }

  /** T854. */
  @Test
  void aRequestForTheHeadWaitsForOnePageAtMostAndPagesStillGetTheirTurns() {
    for (int offset = 0; offset < 6; offset++) {
      fetches.add(at(offset), null, true, false);
    }
    var order = new StringBuilder();
    var page = new TopicMessage.Page(1, at(0), 9, List.of(), List.of());
    for (int turn = 0; turn < 12; turn++) {
      fetches.add(TopicMessage.Fetch.HEAD_ONLY, null, true, true);
      order.append(fetches.openNext(0).after.equals(TopicMessage.Fetch.HEAD_ONLY) ? 'h' : 'p');
      fetches.takeServedBy(asked -> new FetchedPage(null, "news", null, asked, page));
    }

    assertThat(order).startsWith("hp").doesNotContain("pp", "hhh");
  }

  private static Position at(long offset) {
    return new Position(7, offset);
  }
}
