package dev.troupe.topics.simulation;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.process.spi.Caller;
import dev.troupe.topics.Durability;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Topics;
import dev.troupe.topics.owner.StuckExport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T1320. An exporter that refuses some messages, or all. */
class FailingExportTest {
  private static final int ROOMS = 40;

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private final List<String> archive = new ArrayList<>();
  private Predicate<String> refuses = "poison"::equals;
  private List<Topics<String>> kinds = List.of();

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void aMessageThatIsRefusedHoldsUpOnlyItsOwnTopic(int poisoned) {
    restart(Durability.DEFAULT, false);
    IntStream.range(0, ROOMS).forEach(room -> publish(room, "a"));
    IntStream.range(0, poisoned).forEach(room -> publish(room, "poison"));
    IntStream.range(0, ROOMS).forEach(room -> publish(room, "b"));

    kinds.forEach(kind -> kind.export(this::export));
    cluster.simulation().runFor(ofSeconds(10));
    IntStream.range(0, ROOMS).forEach(room -> publish(room, "c"));
    cluster.simulation().runFor(ofSeconds(1));

    for (int room = 0; room < ROOMS; room++) {
      assertThat(archived(room)).isEqualTo(room < poisoned ? "a" : "a b c");
    }
    refuses = _ -> false;
    cluster.simulation().runFor(ofSeconds(20));
    for (int room = 0; room < poisoned; room++) {
      assertThat(archived(room)).isEqualTo("a poison b c");
    }
  }

  /** T2605. */
  @Test
  void soDoesOneOnWhichTheExporterHangs() {
    restart(Durability.DEFAULT, false);
    for (int node = 0; node < kinds.size(); node++) {
      var processes = cluster.nodes.node(node).processes();
      kinds
          .get(node)
          .export(
              events -> {
                if (events.stream().anyMatch(it -> it.topic().equals("0"))) {
                  processes.sleep(ofMinutes(60));
                }
                export(events);
              });
    }
    publish(0, "a");
    cluster.simulation().runFor(ofSeconds(5));
    IntStream.range(1, ROOMS).forEach(room -> publish(room, "b"));
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(IntStream.range(1, ROOMS).mapToObj(this::archived)).containsOnly("b");
  }

  @Test
  void theTopicsThatShareABatchWithOneThatHangsGetOnAndSoDoesThatInTheEnd() {
    restart(Durability.DEFAULT, false);
    IntStream.range(0, ROOMS).forEach(room -> publish(room, "a"));
    var hangs = new AtomicBoolean(true);
    exportAfter(topics -> hangs.get() && topics.contains("0") ? ofMinutes(60) : Duration.ZERO);
    cluster.simulation().runFor(ofMinutes(2));

    assertThat(IntStream.range(1, ROOMS).mapToObj(this::archived)).containsOnly("a");
    assertThat(stuck()).map(StuckExport::topic).containsExactly("rooms/0");
    hangs.set(false);
    IntStream.range(1, ROOMS).forEach(room -> publish(room, "b"));
    cluster.simulation().runUntil(ofMinutes(5), () -> archived(0).equals("a"));
  }

  @Test
  void anExporterThatIsOnlySlowGetsThroughWithOneCallAtATime() {
    restart(Durability.DEFAULT, false);
    IntStream.range(0, 9).forEach(room -> publish(room, "a"));
    exportAfter(_ -> ofSeconds(45));

    cluster.simulation().runUntil(ofMinutes(8), () -> archive.size() >= 9);

    assertThat(IntStream.range(0, 9).mapToObj(this::archived)).containsOnly("a");
  }

  /** So what it sends keeps its order from one batch to the next. */
  @Test
  void allCallsOfANodeRunInOneProcess() {
    restart(Durability.DEFAULT, false);
    var callers = new ArrayList<String>();
    kinds.forEach(kind -> kind.export(_ -> callers.add("" + Caller.currentProcess())));

    for (int batch = 0; batch < 3; batch++) {
      publish(0, "a");
      cluster.simulation().runFor(ofSeconds(1));
    }

    assertThat(callers).hasSize(3).containsOnly(callers.getFirst()).doesNotContain("null");
  }

  @Test
  void theTopicIsNamedWithThatMessageUntilItGetsOn() {
    restart(Durability.DEFAULT, true);
    publish(0, "a");
    Position poison = publish(1, "poison");
    publish(1, "b");
    cluster.simulation().runFor(ofSeconds(6));

    assertThat(stuck())
        .map(it -> it.topic() + " " + it.next())
        .containsExactly("rooms/1 " + poison);

    refuses = _ -> false;
    cluster.simulation().runFor(ofSeconds(15));
    assertThat(stuck()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsNotExportedOutlastsItsLimitsAndARestartAndGoesAfterwards(boolean isByAge) {
    var kept =
        isByAge ? Durability.DEFAULT.withAge(ofSeconds(5)) : Durability.DEFAULT.withBytes(1024);
    restart(kept, true);
    refuses = _ -> true;
    List<String> texts = IntStream.range(0, 10).mapToObj(it -> it + "x".repeat(600)).toList();
    texts.forEach(text -> publish(0, text));
    cluster.simulation().runFor(ofSeconds(70));

    restart(kept, false);
    cluster.simulation().runFor(ofSeconds(30));
    kinds.forEach(kind -> kind.export(this::export));
    cluster.simulation().runFor(ofSeconds(70));
    refuses = _ -> false;
    cluster.simulation().runUntil(ofMinutes(2), () -> archive.size() >= texts.size());

    assertThat(archived(0)).isEqualTo(String.join(" ", texts));
    cluster.simulation().runFor(ofSeconds(80));
    assertThat(cluster.await(kinds.getFirst().get("0").history(null, 99, null)).messages())
        .hasSizeLessThanOrEqualTo(isByAge ? 0 : 3);
  }

  private void exportAfter(Function<List<String>, Duration> delay) {
    for (int node = 0; node < kinds.size(); node++) {
      var processes = cluster.nodes.node(node).processes();
      var calls = new AtomicInteger();
      kinds
          .get(node)
          .export(
              events -> {
                try {
                  if (calls.incrementAndGet() > 1) {
                    archive.add("0 OVERLAP");
                  }
                  processes.sleep(delay.apply(events.stream().map(Event::topic).toList()));
                  export(events);
                } finally {
                  calls.decrementAndGet();
                }
              });
    }
  }

  private void export(List<Event<String>> events) throws IOException {
    var rows = new ArrayList<String>();
    for (Event<String> event : events) {
      String text = event instanceof Event.Published<String> it ? it.message() : "GAP";
      if (refuses.test(text)) {
        throw new IOException("a failure that the test has asked for");
      }
      rows.add(event.topic() + " " + text);
    }
    archive.addAll(rows);
  }

  private String archived(int room) {
    return String.join(
        " ",
        archive.stream()
            .filter(it -> it.startsWith(room + " "))
            .map(it -> it.split(" ", 2)[1])
            .toList());
  }

  private List<StuckExport> stuck() {
    return cluster.simulation().nodes().stream()
        .flatMap(node -> TopicsNode.of(node).service.stuckExports().stream())
        .toList();
  }

  private Position publish(int room, String text) {
    return ((Receipt.Accepted) cluster.await(kinds.getFirst().get("" + room).publish(text)))
        .position();
  }

  private void restart(Durability kept, boolean exports) {
    cluster.simulation().machines().forEach(Machine::kill);
    cluster.simulation().machines().forEach(Machine::start);
    kinds =
        cluster.simulation().nodes().stream()
            .map(node -> TopicsNode.of(node).service.durableTopics("rooms", String.class, kept))
            .toList();
    if (exports) {
      kinds.forEach(kind -> kind.export(this::export));
    }
    cluster.nodes.awaitReady();
    cluster.simulation().runFor(ofSeconds(1));
  }
}
