package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.simulation.node.SimulatedCluster;
import dev.troupe.names.simulation.node.WholeNode;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A kept producer gives rows by name to a kept consumer on n0, which is behind. Nothing fails. */
class SlowConsumerTest {
  enum Ending {
    MOVE,
    PASSIVATION,
    MOVE_OF_BOTH
  }

  record Row(int number, Bytes padding) {}

  record SendRows(int count, int bytes) {}

  record OfferRows(int count) {}

  record Ping(Pid<Boolean> reply) {}

  private final List<Integer> handled = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private Duration perRow = ofMillis(200);
  private boolean callsBack;
  private int accepted;

  /** N41. The rows that the lobby is pacing are the producer's last sends. */
  @ParameterizedTest
  @CsvSource({"MOVE, n0", "MOVE, n1", "PASSIVATION, n0", "PASSIVATION, n1", "MOVE_OF_BOTH, n1"})
  void theEndOfTheProducerLosesNoRow(Ending ending, String node) {
    // A consumer that is moved has 30 s for all of its rows.
    perRow = ofMillis(ending == Ending.MOVE_OF_BOTH ? 150 : 200);
    start(node);
    producer().send(new SendRows(180, 0));
    CompletableFuture<Boolean> answer = endAndCall(ending);
    cluster.simulation().runFor(ofSeconds(ending == Ending.MOVE_OF_BOTH ? 15 : 3));
    assertThat(answer).isCompletedWithValue(true);

    cluster.simulation().runFor(ofSeconds(60));
    assertThat(handled).isEqualTo(numbersBelow(180));
  }

  /** N41. They weigh more than a mailbox may be overdrawn by, so the caller waits. */
  @ParameterizedTest
  @ValueSource(strings = {"MOVE", "PASSIVATION"})
  void norIfTheRowsMustGoOnWaiting(Ending ending) {
    perRow = ofMillis(500);
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    CompletableFuture<Boolean> answer = endAndCall(ending);
    cluster.simulation().runFor(ofSeconds(10));
    assertThat(answer).isNotDone();

    cluster.simulation().runFor(ofSeconds(60));
    assertThat(handled).isEqualTo(numbersBelow(100));
    assertThat(answer).isCompletedWithValue(true);
  }

  /** N51. Those who wait for the successor are not turned away at the producer's stop timeout. */
  @ParameterizedTest
  @ValueSource(strings = {"MOVE", "PASSIVATION"})
  void norIsItsOwnMailLostIfTheyWaitForLong(Ending ending) {
    perRow = ofMillis(1_500);
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    CompletableFuture<Boolean> answer = endAndCall(ending);
    cluster.simulation().runFor(ofSeconds(45));
    assertThat(answer).isNotDone();

    cluster.simulation().runFor(ofSeconds(110));
    assertThat(handled).isEqualTo(numbersBelow(100));
    assertThat(answer).isCompletedWithValue(true);
  }

  @Test
  void aConsumerMayCallAProducerThatStays() {
    assertThatCallingBackLosesNoRow(ofMillis(100));
  }

  /** The rows wait for the consumer, which waits for the successor, which waits for the rows. */
  @Test
  @KnownBug("N54")
  void andOneThatIsPassivatedBeforeTheFirstCall() {
    assertThatCallingBackLosesNoRow(ofMillis(500));
  }

  private void assertThatCallingBackLosesNoRow(Duration perRow) {
    this.perRow = perRow;
    callsBack = true;
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    cluster.simulation().runFor(ofSeconds(200));

    assertThat(handled).isEqualTo(numbersBelow(100));
  }

  /** N42. The producer is finishing, so the consumer lets it in again and again. */
  @ParameterizedTest
  @ValueSource(strings = {"n0", "n1"})
  void offersDoNotOverflowAConsumerThatIsMovedWithItsProducer(String node) {
    start(node);
    producer().send(new OfferRows(400));
    cluster.simulation().runFor(ofSeconds(1));
    var _ = producer().moveTo("n2");
    var _ = consumer().moveTo("n2");
    cluster.simulation().runFor(ofSeconds(28));
    assertThat(accepted - handled.size()).as("rows in the mailbox").isLessThan(120);
    assertThat(handled).isEqualTo(numbersBelow(handled.size())).hasSizeGreaterThan(130);
  }

  private void start(String producersNode) {
    cluster.await(consumer().start(Placement.on("n0")));
    cluster.await(producer().start(Placement.on(producersNode)));
  }

  private CompletableFuture<Boolean> endAndCall(Ending ending) {
    cluster.simulation().runFor(ofMillis(500));
    if (ending != Ending.PASSIVATION) {
      var _ = producer().moveTo("n2");
    }
    if (ending == Ending.MOVE_OF_BOTH) {
      var _ = consumer().moveTo("n2");
    }
    cluster.simulation().runFor(ofMillis(ending == Ending.PASSIVATION ? 5_000 : 200));
    return producer().ask(Ping::new, ofSeconds(180));
  }

  private Kept<Object> producer() {
    return cluster.node(2).kept("producer", "main");
  }

  private Kept<Row> consumer() {
    return cluster.node(2).kept("consumer", "main");
  }

  private static List<Integer> numbersBelow(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private void declare(WholeNode node) {
    List.of(Row.class, SendRows.class, OfferRows.class, Ping.class)
        .forEach(node.cluster()::register);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .<Row>keepAlive(
            "consumer",
            _ ->
                (self, row) -> {
                  self.processes().sleep(perRow);
                  handled.add(row.number());
                  if (callsBack && row.number() >= 8) {
                    node.<Object>kept("producer", "main").<Boolean>call(Ping::new, ofSeconds(60));
                  }
                },
            options.withMailbox(new MailboxLimit(200, 8 << 20)));
    node.names()
        .keepAlive(
            "producer",
            _ -> new Producer(node.kept("consumer", "main")),
            options.withIdleTimeout(ofSeconds(2)));
  }

  private final class Producer implements Behavior<Object> {
    private final Kept<Row> consumer;

    Producer(Kept<Row> consumer) {
      this.consumer = consumer;
    }

    @Override
    public void onMessage(Context<Object> self, Object message) {
      switch (message) {
        case SendRows(int count, int bytes) ->
            numbersBelow(count)
                .forEach(it -> consumer.send(new Row(it, Bytes.copyOf(new byte[bytes]))));
        case OfferRows(int count) -> offerUpTo(self, count);
        case Ping(Pid<Boolean> reply) -> reply.send(true);
        default -> throw new AssertionError(message);
      }
    }

    /** It goes on in a callback, and so has work left while it is moved. */
    private void offerUpTo(Context<Object> self, int count) {
      if (consumer.offer(new Row(accepted, Bytes.copyOf(new byte[0])), ofSeconds(1))) {
        accepted++;
      }
      if (accepted < count) {
        self.onComplete(CompletableFuture.completedFuture(0), _ -> offerUpTo(self, count));
      }
    }
  }
}
