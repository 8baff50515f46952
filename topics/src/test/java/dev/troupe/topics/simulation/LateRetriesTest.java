package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Key;
import dev.troupe.topics.Numbering;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Retention;
import dev.troupe.topics.Topic;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** W663. Keys are tried again at any time, while nodes are killed. None gets two positions. */
class LateRetriesTest {
  private record Post(Key key, Position after) {}

  private final Map<Machine, Topic<String>> halls = new LinkedHashMap<>();
  private final Map<Key, Position> accepted = new HashMap<>();
  private final List<Post> posts = new ArrayList<>();

  /** Where messages expire, only a try with a position is safe. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void noKeyIsPublishedTwice(long seed, boolean expires) {
    var cluster = TopicCluster.startDurable(seed, 3, new Retention(1 << 20, ofSeconds(5)));
    var random = new Random(seed);
    var kept =
        Durability.DEFAULT
            .withAge(ofSeconds(expires ? 5 : 9999))
            .withNumbering(Numbering.FROM_TIME_OF_DAY);
    cluster.simulation().machines().forEach(it -> restart(it, kept));
    cluster.nodes.awaitReady();
    Position known = cluster.await(halls.values().iterator().next().head());
    int repeats = 0;
    int tooLate = 0;

    for (int second = 0; second < 400; second++) {
      if (random.nextInt(60) == 0) {
        restart(cluster.machine(random.nextInt(3)), kept);
      }
      boolean isNew = posts.isEmpty() || random.nextBoolean();
      if (isNew) {
        posts.add(new Post(new Key("ada", "" + second), known));
      }
      Post post = isNew ? posts.getLast() : posts.get(random.nextInt(posts.size()));
      Topic<String> hall = Objects.requireNonNull(halls.get(cluster.machine(random.nextInt(3))));
      Receipt receipt =
          cluster.await(
              expires || random.nextBoolean()
                  ? hall.publish(post.key(), post.after(), "hi")
                  : hall.publish(post.key(), "hi"));
      if (receipt instanceof Receipt.Accepted(var position, boolean repeat)) {
        assertThat(accepted.computeIfAbsent(post.key(), _ -> position)).isEqualTo(position);
        known = position.offset() > known.offset() ? position : known;
        repeats += repeat ? 1 : 0;
      } else if (receipt.equals(Receipt.TOO_LATE)) {
        assertThat(isNew).as("whether a first try was too late").isFalse();
        tooLate++;
      }
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(repeats).isGreaterThan(50);
    assertThat(tooLate > 0).isEqualTo(expires);
  }

  private void restart(Machine machine, Durability kept) {
    machine.kill();
    machine.start();
    halls.put(
        machine,
        TopicsNode.of(machine.node()).service.durableTopics("hall", String.class, kept).get("a"));
  }
}
