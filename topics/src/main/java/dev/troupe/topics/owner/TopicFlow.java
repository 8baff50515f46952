package dev.troupe.topics.owner;

import java.time.Duration;

/**
 * What has gone through the topics that a node owns.
 *
 * @param published since its start
 * @param unexported the messages that wait for an exporter
 * @param lag for how long the oldest of those has at least waited
 */
public record TopicFlow(long published, long unexported, Duration lag) {
  public static final TopicFlow NONE = new TopicFlow(0, 0, Duration.ZERO);

  public TopicFlow plus(TopicFlow other) {
    return new TopicFlow(
        published + other.published,
        unexported + other.unexported,
        lag.compareTo(other.lag) > 0 ? lag : other.lag);
  }
}
