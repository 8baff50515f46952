package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.log.protocol.LogSettings;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.log.simulation.SavingNode;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Pid;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.From;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topic;
import dev.troupe.topics.Topics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What becomes of a durable topic whose messages have passed their age. */
class DurableExpiryTest {
  private static final Duration AGE = ofSeconds(20);
  private static final Duration ABANDONED_AFTER = ofSeconds(45);
  private static final Duration LONG_ENOUGH = AGE.plus(ABANDONED_AFTER).plusSeconds(20);

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private Duration age = AGE;

  @Test
  void theExporterGetsAGapForWhatWasDeletedFirst() {
    List<Topics<String>> kinds = restart(Duration.ZERO);
    Topic<String> hall = kinds.getFirst().get("hall");
    publish(hall, "first");
    Position lastDeleted = publish(hall, "second");
    cluster.simulation().runFor(AGE.plusSeconds(5));
    Position kept = publish(hall, "kept");

    List<Event<String>> exported = new ArrayList<>();
    kinds = restart(Duration.ZERO);
    assertThat(cluster.await(kinds.getFirst().get("hall").history(null, 9, null)).messages())
        .hasSize(1);
    kinds.forEach(kind -> kind.export(exported::addAll));
    Position last = publish(kinds.getFirst().get("hall"), "new");
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(exported)
        .hasSize(3)
        .startsWith(new Event.Gap<>("hall", lastDeleted, Event.Cause.EVICTED));
    assertThat(exported.subList(1, 3))
        .map(it -> ((Event.Published<String>) it).position())
        .containsExactly(kept, last);
  }

  @Test
  void anAbandonedTopicLeavesTheDisksAndAnOldDiskDoesNotHarmItsSuccessor() {
    Topic<String> hall = restart(Duration.ZERO).getFirst().get("hall");
    List.of("a", "b", "c", "d").forEach(text -> publish(hall, text));
    cluster.name = "restored";
    Position old = publish(restart(Duration.ZERO).getFirst().get("hall"), "e");
    var _ = restart(Duration.ZERO);
    cluster.machine(0).backUpDisk();
    cluster.simulation().runFor(Duration.ofMinutes(3));
    assertThat(heads()).isZero();

    age = Duration.ofDays(1);
    Topic<String> next = restart(Duration.ZERO).getFirst().get("hall");
    assertThat(publish(next, "x").epoch()).isNotEqualTo(old.epoch());
    List.of("y", "z").forEach(text -> publish(next, text));
    cluster.machine(0).kill();
    cluster.machine(0).restoreOldDisk();
    var _ = restart(Duration.ZERO);
    for (int other = 1; other <= 2; other++) {
      cluster.machine(other).kill();
      cluster.machine(other).emptyDisk();
    }

    Topic<String> last = restart(Duration.ZERO).getFirst().get("hall");
    SavingNode.acceptAnyLoss(cluster.simulation());
    var history = last.history(null, 9, null);
    assertThat(cluster.await(history).messages())
        .map(Event.Published::message)
        .containsExactly("x", "y", "z");
  }

  @Test
  void aQuietTopicWithASubscriberKeepsItsEpoch() {
    Topic<String> hall = restart(Duration.ZERO).getFirst().get("hall");
    Position last = publish(hall, "hello");
    Pid<Event<String>> ada =
        TopicsNode.of(cluster.machine(0).node()).processes().spawn((_, _) -> {});
    hall.subscribe(ada, From.now(), event -> event);
    cluster.simulation().runFor(LONG_ENOUGH);

    assertThat(cluster.await(restart(Duration.ZERO).getFirst().get("hall").head())).isEqualTo(last);
  }

  @Test
  void oneClockThatIsFarAheadAbandonsNothing() {
    Position last = publish(restart(Duration.ZERO).getFirst().get("hall"), "hello");
    Topic<String> hall = restart(Duration.ofDays(365)).getFirst().get("hall");
    cluster.simulation().runFor(ofSeconds(20));

    assertThat(cluster.await(hall.head())).isEqualTo(last);
  }

  private Position publish(Topic<String> topic, String text) {
    return ((Receipt.Accepted) cluster.await(topic.publish(text))).position();
  }

  private long heads() {
    return cluster.simulation().machines().stream()
        .mapToLong(it -> LogDisk.of(it).entries().size())
        .sum();
  }

  /** Restarts all, the last with a clock that is so far ahead. */
  private List<Topics<String>> restart(Duration clockError) {
    var settings = new LogSettings(3, Long.MAX_VALUE, cluster.name, ofSeconds(8), ABANDONED_AFTER);
    cluster.installLogs =
        whole ->
            SavingNode.install(
                cluster.simulation(), whole, settings, isLast(whole) ? clockError : Duration.ZERO);
    cluster.simulation().machines().stream().filter(Machine::isRunning).forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    List<Topics<String>> kinds =
        cluster.simulation().nodes().stream()
            .map(node -> TopicsNode.of(node).service)
            .map(it -> it.durableTopics("brief", String.class, Durability.DEFAULT.withAge(age)))
            .toList();
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(ofSeconds(1));
    return kinds;
  }

  private boolean isLast(WholeNode whole) {
    return whole.simulated().machine() == cluster.machine(2);
  }
}
