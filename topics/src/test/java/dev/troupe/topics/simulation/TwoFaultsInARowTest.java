package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.topics.From;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The owner's node dies, and then the forwarder's, before that one has passed the news on. */
class TwoFaultsInARowTest {
  private static final TopicName LOBBY = TopicName.room("lobby");

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);

  @ParameterizedTest
  @ValueSource(ints = {500, 1200, 1500, 2000, 2400, 2700})
  void aReaderIsSuspendedWithinFiveSecondsOfTheFirst(int millisApart) {
    cluster.place(LOBBY, 0);
    cluster.forward(1, LOBBY);
    Subscriber reader = cluster.read(2, LOBBY, From.now());

    cluster.machine(0).crash();
    cluster.simulation().runFor(ofMillis(millisApart));
    cluster.machine(1).crash();
    cluster.simulation().runFor(ofSeconds(5).minusMillis(millisApart));

    assertThat(reader.transcript()).containsExactly("Live", "Suspended");
  }
}
