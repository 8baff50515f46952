package dev.troupe.names.keeping;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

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

/**
 * A kept producer gives rows by name to a kept consumer on n0, which is behind but has room.
 * Nothing fails.
 */
class SlowConsumerTest {
  enum Ending {
    MOVE,
    PASSIVATION,
    /** The last row goes by pid. */
    PASSIVATION_WITH_A_PID,
    MOVE_OF_BOTH
  }

  record Row(int number, Bytes padding) {}

  record SendRows(int count, int bytes) {}

  record OfferRows(int count) {}

  record SendRowTo(Pid<Row> consumer) {}

  record Crash() {}

  record Quit() {}

  record Sleep() {}

  record Ping(Pid<Boolean> reply) {}

  private final List<Integer> handled = new ArrayList<>();
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, this::declare);
  private Duration perRow = ofMillis(200);
  private boolean callsBack;
  private boolean asksForMore;
  private String callee = "producer";
  private int sent;
  private int accepted;

  /** N41. The producer ends while its rows wait for the consumer. */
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

  /** N11, N41. Heavy rows keep no caller waiting for the successor. */
  @ParameterizedTest
  @ValueSource(strings = {"MOVE", "PASSIVATION_WITH_A_PID"})
  void norIfTheRowsAreHeavy(Ending ending) {
    perRow = ofMillis(500);
    start("n1");
    sendHeavyRows(ending);
    CompletableFuture<Boolean> answer = endAndCall(ending);
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(answer).isCompletedWithValue(true);

    cluster.simulation().runFor(ofSeconds(60));
    assertThat(handled).isEqualTo(numbersBelow(100));
    assertThat(answer).isCompletedWithValue(true);
  }

  /** N51. The consumer needs longer than the producer's stop timeout. */
  @ParameterizedTest
  @ValueSource(strings = {"MOVE", "PASSIVATION_WITH_A_PID"})
  void norIsItsOwnMailLostIfTheyWaitForLong(Ending ending) {
    perRow = ofMillis(1_500);
    start("n1");
    sendHeavyRows(ending);
    CompletableFuture<Boolean> answer = endAndCall(ending);
    cluster.simulation().runFor(ofSeconds(45));
    assertThat(answer).isCompletedWithValue(true);

    cluster.simulation().runFor(ofSeconds(110));
    assertThat(handled).isEqualTo(numbersBelow(100));
    assertThat(answer).isCompletedWithValue(true);
  }

  @Test
  void aConsumerMayCallAProducerThatStays() {
    assertThatCallingBackLosesNoRow(ofMillis(100));
  }

  /** N54. The consumer waits for the successor, which must not wait for the consumer. */
  @Test
  void andOneThatIsPassivatedBeforeTheFirstCall() {
    assertThatCallingBackLosesNoRow(ofMillis(500));
  }

  @Test
  void andOneThatIsPassivatedBetweenAllCalls() {
    perRow = ofSeconds(4);
    callsBack = true;
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    cluster.simulation().runFor(ofSeconds(600));

    assertThat(handled).isEqualTo(numbersBelow(100));
  }

  @Test
  void andOneThatHasCrashed() {
    assertThatCallingBackLosesNoRow(ofMillis(500), () -> producer().send(new Crash()));
  }

  @Test
  void andOneThatIsMoved() {
    assertThatCallingBackLosesNoRow(
        ofMillis(500),
        () -> {
          var _ = producer().moveTo("n2");
        });
  }

  @Test
  void andOneWhoseNodeIsDrainedOnceTheRowsHaveLeft() {
    List<CompletableFuture<?>> drain = new ArrayList<>();
    assertThatCallingBackLosesNoRow(ofMillis(500), () -> drain.add(cluster.node(1).drain()));

    assertThat(drain.getFirst()).isCompleted();
  }

  /** N54. Each new activation fills the backlog again. */
  @Test
  void aDrainEndsAlthoughTheConsumerAsksForMoreAllTheTime() {
    assertThatADrainEndsAndNoRowIsLost();
  }

  @Test
  void andAlsoCallsBack() {
    callsBack = true;
    assertThatADrainEndsAndNoRowIsLost();
  }

  private void assertThatADrainEndsAndNoRowIsLost() {
    asksForMore = true;
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    cluster.simulation().runFor(ofMillis(500));
    CompletableFuture<?> drain = cluster.node(1).drain();
    cluster.simulation().runFor(ofSeconds(60));
    assertThat(drain).isCompleted();
    asksForMore = false;
    cluster.simulation().runFor(ofSeconds(60));

    assertThat(handled).isEqualTo(numbersBelow(sent));
  }

  @Test
  void andOneThatIsStopped() {
    assertThatCallingBackLosesNoRow(
        ofMillis(500),
        () -> {
          var _ = producer().stop();
        });
  }

  @Test
  void andOneThatHasEndedByItsOwnWish() {
    assertThatCallingBackLosesNoRow(ofMillis(500), () -> producer().send(new Quit()));
  }

  @Test
  void alsoByWayOfAProcessOnAThirdNode() {
    callee = "agent";
    cluster.await(cluster.node(2).kept("agent", "main").start(Placement.on("n2")));
    andOneThatIsMoved();
  }

  /** The successor's own row by pid stays behind that of its predecessor. */
  @ParameterizedTest
  @ValueSource(strings = {"passivation", "crash", "move"})
  void alsoIfASendByPidIsQueuedBehindTheRows(String ending) {
    perRow = ofMillis(500);
    callsBack = true;
    start("n1");
    Pid<Row> pid = cluster.await(consumer().whereIs()).orElseThrow();
    sendHeavyRows(Ending.PASSIVATION_WITH_A_PID);
    cluster.simulation().runFor(ofMillis(500));
    if (ending.equals("crash")) {
      producer().send(new Crash());
    } else if (ending.equals("move")) {
      var _ = producer().moveTo("n2");
    }
    cluster.simulation().runFor(ofSeconds(10));
    producer().send(new SendRowTo(pid));
    cluster.simulation().runFor(ofSeconds(200));

    assertThat(handled).isEqualTo(numbersBelow(101));
  }

  @Test
  void andIfASuccessorIsKilledInItsMove() {
    perRow = ofSeconds(1);
    callsBack = true;
    killASuccessorThatIsBeingMoved();
    cluster.simulation().runFor(ofSeconds(260));

    assertThat(handled).isEqualTo(numbersBelow(100));
  }

  /** N54. It starts at once, and neither it nor its own successor overtakes a row. */
  @ParameterizedTest
  @CsvSource({"n0, false", "n1, false", "n1, true"})
  void aSuccessorOnTheSameNodeSendsBehindTheRows(String node, boolean moves) {
    perRow = ofMillis(500);
    start(node);
    producer().send(new SendRows(100, 1_000_000));
    CompletableFuture<Boolean> answer = endAndCall(Ending.PASSIVATION);
    cluster.simulation().runFor(ofSeconds(1));
    assertThat(answer).isCompletedWithValue(true);

    producer().send(new SendRows(10, 1_000_000));
    cluster.simulation().runFor(ofMillis(500));
    if (moves) {
      var _ = producer().moveTo("n2");
    }
    cluster.simulation().runFor(ofSeconds(5));
    producer().send(new SendRows(10, 0));
    cluster.simulation().runFor(ofSeconds(70));
    assertThat(handled).isEqualTo(numbersBelow(120));
  }

  @Test
  void aCallIsAnsweredAfterASuccessorWasKilledInItsMove() {
    perRow = ofMillis(2_500);
    killASuccessorThatIsBeingMoved();
    CompletableFuture<Boolean> answer = producer().ask(Ping::new, ofSeconds(300));
    cluster.simulation().runFor(ofSeconds(260));

    assertThat(handled).isEqualTo(numbersBelow(100));
    assertThat(answer).isCompletedWithValue(true);
  }

  private void killASuccessorThatIsBeingMoved() {
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    cluster.await(endAndCall(Ending.PASSIVATION));
    Pid<Object> successor = cluster.await(producer().whereIs()).orElseThrow();
    producer().send(new Sleep());
    cluster.simulation().runFor(ofMillis(100));
    var _ = producer().moveTo(successor.node().name().equals("n2") ? "n1" : "n2");
    cluster.simulation().runFor(ofMillis(100));
    cluster.node(1).processes().kill(successor);
  }

  private void assertThatCallingBackLosesNoRow(Duration perRow) {
    assertThatCallingBackLosesNoRow(perRow, () -> {});
  }

  private void assertThatCallingBackLosesNoRow(Duration perRow, Runnable afterTheRows) {
    this.perRow = perRow;
    callsBack = true;
    start("n1");
    producer().send(new SendRows(100, 1_000_000));
    cluster.simulation().runFor(ofMillis(500));
    afterTheRows.run();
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
    assertThat(accepted - handled.size())
        .as("rows in its mailbox and its successor's")
        .isLessThan(2 * 120);
    assertThat(handled).isEqualTo(numbersBelow(handled.size())).hasSizeGreaterThan(130);
    cluster.simulation().runFor(ofSeconds(200));
    assertThat(handled).isEqualTo(numbersBelow(accepted));
  }

  private void start(String producersNode) {
    cluster.await(consumer().start(Placement.on("n0")));
    cluster.await(producer().start(Placement.on(producersNode)));
  }

  private void sendHeavyRows(Ending ending) {
    if (ending == Ending.PASSIVATION_WITH_A_PID) {
      Pid<Row> pid = cluster.await(consumer().whereIs()).orElseThrow();
      producer().send(new SendRows(99, 1_000_000));
      producer().send(new SendRowTo(pid));
    } else {
      producer().send(new SendRows(100, 1_000_000));
    }
  }

  private CompletableFuture<Boolean> endAndCall(Ending ending) {
    cluster.simulation().runFor(ofMillis(500));
    boolean isMove = ending == Ending.MOVE || ending == Ending.MOVE_OF_BOTH;
    if (isMove) {
      var _ = producer().moveTo("n2");
    }
    if (ending == Ending.MOVE_OF_BOTH) {
      var _ = consumer().moveTo("n2");
    }
    cluster.simulation().runFor(ofMillis(isMove ? 200 : 5_000));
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
    List.of(
            Row.class,
            SendRows.class,
            SendRowTo.class,
            OfferRows.class,
            Crash.class,
            Quit.class,
            Sleep.class,
            Ping.class)
        .forEach(node.cluster()::register);
    var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
    node.names()
        .<Row>keepAlive(
            "consumer",
            _ ->
                (self, row) -> {
                  self.processes().sleep(perRow);
                  handled.add(row.number());
                  if (asksForMore) {
                    node.kept("producer", "main").send(new SendRows(1, 1_000_000));
                  }
                  if (callsBack && row.number() >= 8) {
                    node.<Object>kept(callee, "main").<Boolean>call(Ping::new, ofSeconds(60));
                  }
                },
            options.withMailbox(new MailboxLimit(200, 128 << 20)));
    node.names()
        .keepAlive(
            "producer",
            _ -> new Producer(node.kept("consumer", "main")),
            options.withIdleTimeout(ofSeconds(2)));
    node.names()
        .keepAlive("agent", _ -> (_, ping) -> node.kept("producer", "main").send(ping), options);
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
            numbersBelow(count).forEach(_ -> consumer.send(nextRow(bytes)));
        case SendRowTo(Pid<Row> pid) -> pid.send(nextRow(0));
        case Crash _ -> throw new IllegalStateException("It was told to crash");
        case Quit _ -> self.stop();
        case Sleep _ -> self.processes().sleep(ofSeconds(1));
        case OfferRows(int count) -> offerUpTo(self, count);
        case Ping(Pid<Boolean> reply) -> reply.send(true);
        default -> throw new AssertionError(message);
      }
    }

    private Row nextRow(int bytes) {
      return new Row(sent++, Bytes.copyOf(new byte[bytes]));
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
