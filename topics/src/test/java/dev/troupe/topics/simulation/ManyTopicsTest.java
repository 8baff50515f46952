package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Script;
import dev.troupe.process.SpawnOptions;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Reader;
import dev.troupe.topics.Update;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One reader of many topics. */
class ManyTopicsTest {
  private static final int TOPICS = 40;
  private static final String TEXT = "x".repeat(50_000);

  /** For half of the topics' messages. */
  private static final MailboxLimit MAILBOX = new MailboxLimit(1000, TOPICS / 2 * TEXT.length());

  private final TopicCluster cluster = TopicCluster.start(1, 5, TopicCluster.AMPLE);
  private final Map<String, Position> heads = new LinkedHashMap<>();
  private final List<Event<Post>> events = new ArrayList<>();

  @Test
  void thePagesThatAllComeAfterAHealDoNotOverflowItsMailbox() {
    for (int i = 0; i < TOPICS; i++) {
      TopicName topic = TopicName.room("room " + i);
      cluster.place(topic, 0);
      heads.put(topic.id(), cluster.post(0, topic, TEXT));
    }
    var cut = cluster.simulation().network().isolate(cluster.machine(2));
    TopicsNode node = TopicsNode.of(cluster.machine(2).node());
    var reader =
        node.processes().spawn(readSlowly(node, 1), SpawnOptions.DEFAULT.withMailbox(MAILBOX));
    var end = node.processes().whenDown(reader);
    cluster.simulation().runUntil(ofSeconds(45), () -> count(Event.Suspended.class) == TOPICS);

    cut.heal();
    cluster
        .simulation()
        .runUntil(ofSeconds(30), () -> end.isDone() || count(Event.Live.class) == TOPICS);

    assertThat(end).isNotDone();
    assertThat(count(Event.Published.class)).isEqualTo(TOPICS);
    assertThat(count(Event.Gap.class)).isZero();
  }

  @Test
  void aPageIsCutDownToTheRoomInItsMailbox() {
    TopicName topic = TopicName.room("lobby");
    heads.put(topic.id(), cluster.post(0, topic, nCopies(10, TEXT).toArray(String[]::new)));
    TopicsNode node = TopicsNode.of(cluster.machine(2).node());
    var small = SpawnOptions.DEFAULT.withMailbox(new MailboxLimit(1000, 5 * TEXT.length()));
    var end = node.processes().whenDown(node.processes().spawn(readSlowly(node, 10), small));

    cluster.simulation().runUntil(ofSeconds(30), () -> end.isDone() || count(Event.Live.class) > 0);

    assertThat(end).isNotDone();
    assertThat(count(Event.Published.class)).isEqualTo(10);
  }

  private Script<Update<Post>> readSlowly(TopicsNode node, int behindBy) {
    return self -> {
      Reader<Post> reader = node.kind(TopicName.Kind.ROOM).reader(self.pid(), update -> update);
      for (var head : heads.entrySet()) {
        Position last = head.getValue();
        reader.add(head.getKey(), From.after(new Position(last.epoch(), last.offset() - behindBy)));
        reader.onUpdate(new Update.Head<>(head.getKey(), last), events::add);
      }
      while (true) {
        reader.onUpdate(self.receive(ofSeconds(60)).orElseThrow(), events::add);
        var _ = self.receive(_ -> false, ofMillis(100));
      }
    };
  }

  private long count(Class<?> type) {
    return events.stream().filter(type::isInstance).count();
  }
}
