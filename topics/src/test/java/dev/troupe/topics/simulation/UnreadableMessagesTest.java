package dev.troupe.topics.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.Exporter;
import dev.troupe.topics.History;
import dev.troupe.topics.Position;
import dev.troupe.topics.Topic;
import dev.troupe.topics.TopicUnavailableException;
import dev.troupe.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A durable topic has a message that the running version of the application cannot decode. */
class UnreadableMessagesTest {
  private static final AtomicBoolean KNOWS_CARDS = new AtomicBoolean();

  record Payment(String way) {
    Payment {
      if (way.equals("card") && !KNOWS_CARDS.get()) {
        throw new IllegalArgumentException("an unknown way to pay");
      }
    }
  }

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private final List<Topics<Payment>> kinds =
      cluster.simulation().nodes().stream()
          .map(node -> TopicsNode.of(node).service)
          .map(it -> it.durableTopics("till", Payment.class, Durability.DEFAULT))
          .toList();
  private final Topic<Payment> till = kinds.getFirst().get("one");

  @BeforeEach
  void publishAndRollBack() {
    KNOWS_CARDS.set(true);
    cluster.simulation().runFor(Duration.ofSeconds(5));
    List.of("cash", "card", "cheque").forEach(way -> cluster.await(till.publish(new Payment(way))));
    KNOWS_CARDS.set(false);
  }

  /** T636. */
  @Test
  void itsExportWaitsForAVersionThatCanReadItWhileOtherTopicsGoOn() {
    List<String> exported = new ArrayList<>();
    Exporter<Payment> exporter =
        events ->
            events.forEach(
                it ->
                    exported.add(
                        it instanceof Event.Published<Payment> one ? one.message().way() : "gap"));
    kinds.forEach(kind -> kind.export(exporter));
    cluster.simulation().runFor(Duration.ofSeconds(25));
    for (int other = 0; other < 10; other++) {
      cluster.await(kinds.getFirst().get("other" + other).publish(new Payment("other")));
    }
    cluster.simulation().runFor(Duration.ofSeconds(1));
    assertThat(exported).hasSize(11).containsOnly("cash", "other");

    KNOWS_CARDS.set(true);
    cluster.simulation().runFor(Duration.ofSeconds(11));

    assertThat(exported).hasSize(13).endsWith("card", "cheque");
  }

  /** T637. */
  @Test
  void historyEndsThereAndThenFailsWithItsPosition() {
    History<Payment> newest = cluster.await(till.history(null, 9, null));
    assertThat(newest.messages()).map(it -> it.message().way()).containsExactly("cheque");
    assertThat(newest.more()).isTrue();
    Position cheque = newest.messages().getFirst().position();
    var card = new Position(cheque.epoch(), cheque.offset() - 1);

    assertThatThrownBy(() -> cluster.await(till.history(cheque, 9, null)))
        .hasCauseInstanceOf(TopicUnavailableException.class)
        .hasMessageContaining(card.toString());
    assertThat(cluster.await(till.history(card, 9, null)).messages())
        .map(it -> it.message().way())
        .containsExactly("cash");
  }
}
