package dev.troupe.topics.simulation;

import static dev.troupe.topics.simulation.BareTopics.padded;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Retention;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T7. Of a slow subscriber, "nobody else notices". */
class SlowNeighboursTest {
  private static final SpawnOptions SMALL =
      SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(100, 1 << 20));

  private final BareTopics cluster = new BareTopics(3, new Retention(128 << 20, ofMinutes(1)));

  @Test
  @KnownBug("T7")
  void aQuickSubscriberCatchesUpBetweenTenSlowOnes() {
    catchUpBetween(5);
  }

  @Test
  void control_withoutSlowOnes() {
    catchUpBetween(0);
  }

  private void catchUpBetween(int slowOnEachSide) {
    cluster.place("lobby", 0);
    long epoch = cluster.post(0, "lobby", "first").epoch();
    String text = padded("post", 500);
    for (int i = 1; i <= 60_000; i++) {
      var receipt = cluster.topic(0, "lobby").publish(text);
      if (i % 1000 == 0) {
        cluster.nodes.await(receipt);
      }
    }
    for (int i = 0; i < slowOnEachSide; i++) {
      addSlowSubscriber(new Position(epoch, 1 + i * 1500));
      addSlowSubscriber(new Position(epoch, 35_000 + i * 1500));
    }
    cluster.runFor(ofSeconds(1));

    List<String> quick = cluster.subscribe(1, "lobby", From.after(new Position(epoch, 30_000)));
    cluster.runFor(ofSeconds(20));

    assertThat(quick.stream().distinct())
        .as("the kinds of event that the quick subscriber has had after 20 s")
        .containsExactly("post", "Live");
  }

  private void addSlowSubscriber(Position after) {
    Pid<Event<String>> slow =
        cluster.processes(1).spawn((self, _) -> self.processes().sleep(ofMillis(10)), SMALL);
    cluster.topic(1, "lobby").subscribe(slow, From.after(after), event -> event);
  }
}
