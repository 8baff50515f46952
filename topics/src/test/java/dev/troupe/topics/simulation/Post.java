package dev.troupe.topics.simulation;

/**
 * What the simulated topics publish.
 *
 * @param topic the kind and id of the topic that it was sent to
 * @param attempt different for each request to publish, also for a retry
 * @param text gives it a size
 */
public record Post(String topic, int attempt, String text) {
  @Override
  public String toString() {
    return "post " + attempt + " to " + topic;
  }
}
