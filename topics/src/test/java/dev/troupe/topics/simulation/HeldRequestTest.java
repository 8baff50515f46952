package dev.troupe.topics.simulation;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.Key;
import org.junit.jupiter.api.Test;

/** W2498. An entity holds a request while its topic forgets older keys. */
class HeldRequestTest {
  private final RevisedCluster nodes = new RevisedCluster(1, ofHours(1));

  @Test
  void itIsPublishedOnceUnlessARetrysKeyCouldHaveBeenForgottenToo() {
    chatFor(200);

    hold("slow", 25);
    hold("slow", 30);
    hold("too slow", 70);
    chatFor(80);

    assertThat(nodes.history()).containsOnlyOnce("slow").doesNotContain("too slow");
  }

  private void hold(String text, int seconds) {
    var _ =
        nodes
            .topic(0)
            .submit(
                new Key("held", text), ticket -> new RevisedCluster.Hold(text, seconds, ticket));
  }

  private void chatFor(int seconds) {
    for (int left = seconds; left > 0; left -= 2) {
      nodes.say("at " + nodes.simulation.now());
      nodes.simulation.runFor(ofSeconds(2));
    }
  }
}
