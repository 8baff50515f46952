package dev.troupe.topics.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.troupe.log.Saved;
import dev.troupe.log.simulation.LogDisk;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Placement;
import dev.troupe.process.Context;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.Script;
import dev.troupe.process.spi.StagedEffects;
import dev.troupe.state.disk.MemoryStorage.Condition;
import dev.troupe.topics.Durability;
import dev.troupe.topics.EntityTopics;
import dev.troupe.topics.Event;
import dev.troupe.topics.Publisher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one handler of an entity with a state and a durable topic may write, and when. */
class HandlerWritesTest {
  private static final String MEGABYTE = "x".repeat(1 << 20);

  private interface Deed {
    void run(Context<Integer> self, Saved<Long> saved, Publisher<String> topic);
  }

  private final TopicCluster cluster = TopicCluster.startDurable(1, 3, TopicCluster.AMPLE);
  private final List<Deed> deeds = new ArrayList<>();
  private final EntityTopics<Integer, String> ledgers =
      IntStream.range(0, 3).mapToObj(this::declare).toList().getFirst();

  /** T665. */
  @Test
  void oneThatPublishesTooMuchThrowsAndLeavesRoomForTheNext() {
    var thrown = new ArrayList<InvalidMessageException>();
    run(
        "ada",
        (_, _, topic) -> {
          try {
            IntStream.range(0, 90).forEach(_ -> topic.publish(MEGABYTE));
          } catch (InvalidMessageException tooMuch) {
            thrown.add(tooMuch);
            throw tooMuch;
          }
        });
    run("ada", (_, _, topic) -> List.of(MEGABYTE, "small").forEach(topic::publish));

    assertThat(thrown).hasSize(1);
    assertThat(cluster.await(ledgers.get("ada").head()).offset()).isEqualTo(2);
  }

  /** T666. */
  @Test
  void manyThatPublishInBulkWaitForTheNodesDisksTogether() {
    int entities = 40;
    var published = new AtomicInteger();
    int deed = add((_, _, topic) -> published.addAndGet((int) topic.publish(MEGABYTE).offset()));
    IntStream.range(0, entities).forEach(id -> start("" + id));
    setDisks(Condition.NOT_SYNCING);

    IntStream.range(0, entities).forEach(id -> send("" + id, deed));
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(published).hasValueBetween(1, 32);
    setDisks(Condition.SOUND);
    cluster.simulation().runUntil(ofSeconds(30), () -> published.get() == entities);
  }

  /** T680. Each waits for all the others, as a chain of calls does. */
  @ParameterizedTest
  @CsvSource({"false, 500", "true, 6000"})
  void largeOnesMayWaitForEachOther(boolean exceedTheBudget, int withinMillis) {
    long heap = Runtime.getRuntime().maxMemory();
    long allowances = Math.ceilDiv(heap, 2L << 30);
    long sharing = Math.min(heap / 128, 16 << 20) / 300_000;
    int entities = (int) (allowances + (exceedTheBudget ? sharing : 0) + 4);
    var staged = new AtomicInteger();
    int deed =
        add(
            (self, _, topic) -> {
              IntStream.range(0, 3).forEach(_ -> topic.publish("x".repeat(100_000)));
              staged.incrementAndGet();
              var _ = self.receive(ofSeconds(15));
            });
    IntStream.range(0, entities).forEach(id -> start("" + id));

    IntStream.range(0, entities).forEach(id -> send("" + id, deed));
    cluster.simulation().runFor(Duration.ofMillis(withinMillis));

    assertThat(staged).hasValue(entities);
  }

  /** S667. */
  @Test
  void aReceiveWritesNothing() {
    var balances = new ArrayList<Long>();
    run(
        "ada",
        (self, saved, topic) -> {
          var _ = saved.save(70L);
          topic.publish("booked");
          var _ = self.receive(Duration.ofMillis(100)).orElseThrow();
        });
    run("ada", (_, saved, _) -> balances.add(saved.get()));

    assertThat(balances).containsExactly(0L);
    assertThat(history("ada")).isEmpty();
  }

  /** S953. */
  @Test
  void butItDoesInAScriptThatAHandlerRuns() {
    run(
        "ada",
        (context, saved, topic) ->
            runAsScript(
                context,
                () -> {
                  var _ = saved.save(70L);
                  topic.publish("booked");
                }));

    assertThat(history("ada")).containsExactly("booked");
  }

  private static <M> void runAsScript(Context<M> context, Runnable step) {
    Script<M> script =
        self -> {
          step.run();
          var _ = self.receive(Duration.ofDays(1));
        };
    assertThatCode(() -> script.run(context)).doesNotThrowAnyException();
  }

  /** S671. */
  @Test
  void aReminderGoesWithTheMessageThatItsHandlerWaitsFor() {
    int stroke =
        add(
            (_, _, topic) -> {
              topic.publish("stroke");
              StagedEffects.flush(); // As the join of whenDurable() does.
              throw new IllegalStateException("a crash that the test has asked for");
            });
    run("ada", (self, saved, _) -> saved.remind(self, "tea", Duration.ZERO, stroke));

    cluster.simulation().runFor(ofSeconds(8));

    assertThat(history("ada")).containsExactly("stroke");
  }

  private EntityTopics<Integer, String> declare(int machine) {
    return TopicsNode.of(cluster.machine(machine).node())
        .service
        .durableTopics(
            "ledger",
            String.class,
            Long.class,
            0L,
            (saved, topic) -> (self, deed) -> deeds.get(deed).run(self, saved, topic),
            KeepAliveOptions.DEFAULT,
            Durability.DEFAULT);
  }

  private void run(String id, Deed deed) {
    start(id);
    send(id, add(deed));
    cluster.simulation().runFor(ofSeconds(2));
  }

  private int add(Deed deed) {
    deeds.add(deed);
    return deeds.size() - 1;
  }

  private void start(String id) {
    cluster.await(ledgers.get(id).entity().start(Placement.NEAR_CALLER));
  }

  private void send(String id, int deed) {
    cluster.machine(0).node().execute(() -> ledgers.get(id).entity().send(deed));
  }

  private void setDisks(Condition condition) {
    cluster.simulation().machines().forEach(it -> LogDisk.of(it).become(condition));
  }

  private List<String> history(String id) {
    return cluster.await(ledgers.get(id).history(null, 9, null)).messages().stream()
        .map(Event.Published::message)
        .toList();
  }
}
