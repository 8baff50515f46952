package dev.troupe.topics.simulation;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.topics.Key;
import dev.troupe.topics.Receipt;
import java.time.Duration;
import java.util.List;

/**
 * The scenario's publishers. Some topics are busy and some nearly silent, since a later message
 * would hide that a subscriber has missed the last one.
 */
final class Publishing {
  private static final int MOST_TRIES = 5;
  private static final String HEAVY_TEXT = "x".repeat(17_000);

  private final TopicCluster cluster;
  private final Simulation simulation;
  private final Activity activity;
  private int keys;

  Publishing(TopicCluster cluster, Activity activity) {
    this.cluster = cluster;
    this.activity = activity;
    simulation = cluster.simulation();
  }

  void start(List<TopicName> topics) {
    for (TopicName topic : topics) {
      Duration gap = Duration.ofMillis(simulation.pick(List.of(100, 500, 3_000, 15_000)));
      activity.every(gap, node -> post(node, topic));
    }
    activity.every(Duration.ofSeconds(20), node -> burst(node, simulation.pick(topics)));
  }

  private void post(SimulatedNode node, TopicName topic) {
    int choice = simulation.random().nextInt(20);
    if (choice < 8) {
      // Both parts are shared with other keys, and only the two together are not.
      tryWithKey(node, topic, new Key("author " + keys % 3, "key " + keys++ / 3), 1);
    } else if (choice < 10 && topic.hasEntity()) {
      cluster.announce(node, topic, text());
    } else {
      var _ = cluster.submit(node, topic, null, choice == 10 ? Room.FORBIDDEN : text());
    }
  }

  /** A client also tries again when the receipt was lost on its way to it, and on any node. */
  private void tryWithKey(SimulatedNode node, TopicName topic, Key key, int tries) {
    simulation.then(
        cluster.submit(node, topic, key, text()),
        receipt -> {
          boolean again =
              !(receipt instanceof Receipt.Accepted) || simulation.random().nextBoolean();
          if (again && tries < MOST_TRIES) {
            long delay = simulation.between(Duration.ofMillis(1), Duration.ofSeconds(20));
            activity.after(
                Duration.ofNanos(delay), other -> tryWithKey(other, topic, key, tries + 1));
          }
        });
  }

  /**
   * A heavy one makes a log that takes long enough to copy for other things to happen meanwhile.
   */
  private void burst(SimulatedNode node, TopicName topic) {
    boolean heavy = simulation.random().nextInt(3) == 0;
    simulation.count(heavy ? "heavy bursts" : "bursts");
    for (int left = simulation.random().nextInt(50, 300); left > 0; left--) {
      var _ = cluster.submit(node, topic, null, heavy ? HEAVY_TEXT : text());
    }
  }

  private String text() {
    int length = simulation.random().nextInt(50) == 0 ? 20_000 : 200;
    char letter = (char) ('a' + simulation.random().nextInt(26));
    return String.valueOf(letter).repeat(simulation.random().nextInt(length));
  }
}
