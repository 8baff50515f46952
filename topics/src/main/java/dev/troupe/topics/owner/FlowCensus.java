package dev.troupe.topics.owner;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/**
 * Works out a kind's {@link TopicFlow} from its topics' heads when somebody asks, so that it costs
 * a message nothing. Thread-safe.
 */
final class FlowCensus {
  /** One scrape asks for several figures. */
  private static final long FRESH_FOR = Duration.ofMillis(500).toNanos();

  /** With more, the lag of a topic that is catching up falls in larger steps. */
  private static final int MOST_SIGHTINGS = 8;

  /** A topic had come so far by then. */
  private record Sighting(long head, long at) {}

  /** Each topic adds what it has published since it last did, at a census and when it leaves. */
  final LongAdder published = new LongAdder();

  private Map<OwnedTopic, Deque<Sighting>> behind = Map.of();
  private TopicFlow last = TopicFlow.NONE;
  private long takenAt;

  synchronized TopicFlow take(Collection<OwnedTopic> topics, boolean isExported, long now) {
    if (!last.equals(TopicFlow.NONE) && now - takenAt < FRESH_FOR) {
      return last;
    }
    var stillBehind = new HashMap<OwnedTopic, Deque<Sighting>>();
    long unexported = 0;
    long lag = 0;
    for (OwnedTopic topic : topics) {
      topic.underLock(topic::countPublished);
      if (isExported && topic.unexported() instanceof OwnedTopic.Span span) {
        Deque<Sighting> seen = behind.getOrDefault(topic, new ArrayDeque<>(1));
        seen.removeIf(it -> it.head() <= span.after());
        if (seen.size() == MOST_SIGHTINGS) {
          seen.removeLast();
        }
        seen.add(new Sighting(span.head().offset(), now));
        stillBehind.put(topic, seen);
        unexported +=
            Objects.requireNonNull(span.tip()).countBetween(span.after(), span.head().offset());
        lag = Math.max(lag, now - seen.getFirst().at());
      }
    }
    behind = stillBehind;
    takenAt = now;
    last = new TopicFlow(published.sum(), unexported, Duration.ofNanos(lag));
    return last;
  }
}
