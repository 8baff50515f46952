package dev.troupe.topics.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.simulation.LogDisk;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import dev.troupe.topics.runtime.TopicsService;
import dev.troupe.topics.submit.Limit;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** T1281. Many topics are offered more than the disks can write, and none is busy by itself. */
class SlowStoreTest {
  private static final int TOPICS = 100;
  private static final int DISK_BYTES_A_SECOND = 2_000_000;
  private static final String TEXT = "x".repeat(800);

  private record Answer(Receipt receipt, long millis) {
    boolean isAccepted() {
      return receipt instanceof Receipt.Accepted;
    }
  }

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private final Topics<String> topics =
      IntStream.range(0, 3)
          .mapToObj(it -> service(it).durableTopics("news", String.class, Durability.DEFAULT))
          .toList()
          .getFirst();
  private int made;

  @BeforeEach
  void openAll() {
    IntStream.range(0, TOPICS).forEach(id -> cluster.await(topics.get("" + id).publish("first")));
    cluster.simulation().machines().forEach(it -> LogDisk.limit(it, DISK_BYTES_A_SECOND));
  }

  /** The disks take about 1,400 a second. */
  @Test
  void theOwnerRefusesWhatTheDisksCannotTakeAndIsCalmSoonAfter() {
    List<Answer> calm = offer(500, 1);
    List<Answer> onset = offer(5000, 2);
    List<Answer> surge = offer(5000, 2);
    offer(500, 2);
    List<Answer> after = offer(500, 1);
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(calm).hasSize(500).allMatch(Answer::isAccepted);
    assertThat(onset).noneMatch(it -> it.receipt instanceof Receipt.Unconfirmed);
    assertThat(surge).hasSize(10_000).allMatch(it -> it.millis < 1500);
    assertThat(Stream.concat(onset.stream(), surge.stream()).filter(Answer::isAccepted).count())
        .as("nine tenths of what the disks take in 4 s")
        .isGreaterThan(5000);
    assertThat(after).hasSize(500).allMatch(it -> it.isAccepted() && it.millis < 100);
  }

  /** T2092. */
  @Test
  void mostOfWhatAFullOwnerWouldRefuseIsNotSentThere() {
    offer(500, 1);
    offer(5000, 2);
    long atOwners = refusedAtOwners();

    List<Answer> surge = offer(5000, 2);
    cluster.simulation().runFor(ofSeconds(2));

    long accepted = surge.stream().filter(Answer::isAccepted).count();
    assertThat(accepted).isGreaterThan(2500);
    assertThat(refusedAtOwners() - atOwners).isLessThan(accepted / 3);
  }

  private long refusedAtOwners() {
    return IntStream.range(0, 3)
        .mapToObj(this::service)
        .mapToLong(it -> it.refusedBy(Limit.FULL) + it.refusedBy(Limit.REPLICAS))
        .sum();
  }

  /** The list fills as the answers come. */
  private List<Answer> offer(int perSecond, int seconds) {
    var answers = new ArrayList<Answer>();
    for (int step = 0; step < 500 * seconds; step++) {
      IntStream.range(0, perSecond / 500).forEach(_ -> publish(answers));
      cluster.simulation().runFor(ofMillis(2));
    }
    return answers;
  }

  private void publish(List<Answer> answers) {
    long began = millis();
    var _ =
        topics
            .get("" + made++ % TOPICS)
            .publish(TEXT)
            .thenAccept(receipt -> answers.add(new Answer(receipt, millis() - began)));
  }

  private long millis() {
    return cluster.simulation().now() / 1_000_000;
  }

  private TopicsService service(int machine) {
    return TopicsNode.of(cluster.machine(machine).node()).service;
  }
}
