package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T13. "Heavy topics lose their messages first, and cannot take the last third of the memory." */
class LightTopicTest {
  private final BareTopics cluster = new BareTopics(3, new Retention(128 << 20, ofMinutes(1)));

  @Test
  @KnownBug("T13")
  void aLightTopicWithOneLongerPostKeepsItsMessagesBesideAHeavyOne() {
    returnAfterAFloodOfTheNeighbour(16_000);
  }

  @Test
  void control_allPostsAreShort() {
    returnAfterAFloodOfTheNeighbour(50);
  }

  private void returnAfterAFloodOfTheNeighbour(int lastPostBytes) {
    cluster.place("light", 0);
    cluster.place("heavy", 0);
    Position had = cluster.post(0, "light", "first");
    for (int i = 0; i < 300; i++) { // With the last post that is 31 KB, of 128 MiB.
      cluster.post(0, "light", padded("short", 50));
    }
    cluster.post(0, "light", padded("last", lastPostBytes));

    String large = padded("large", 1 << 20);
    for (int i = 0; i < 140; i++) {
      cluster.post(0, "heavy", large);
    }
    cluster.runFor(ofSeconds(11));

    List<String> events = cluster.subscribeAndAwait(1, "light", From.after(had));
    assertThat(events.stream().distinct()).containsExactly("short", "last", "Live");
  }
}
