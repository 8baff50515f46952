package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.Name;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.names.runtime.NamesService;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.Recipient;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The receivers are on n0, and get nothing but offers. Nothing fails. */
class OffersDoNotOverflowTest {
  private static final int BUSY = 300;
  private static final int HEAVY = 1_000_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, _ -> {});
  private final List<Reason> deaths = new ArrayList<>();
  private int accepted;
  private int handled;

  /** N32. Each offer waits in its sender, where the receiver's node does not see it. */
  @Test
  void ifEachOfACrowdHasJustSentToANameThatIsNotCached() {
    Pid<Object> receiver = start("slow", new MailboxLimit(20, 1 << 20), ofMillis(1), 1);
    cluster.node(1).simulated().holdUp(NamesProtocol.NAME, ofMillis(400));
    for (int sender = 0; sender < 300; sender++) {
      var _ =
          cluster.spawn(
              1,
              _ -> {
                for (int round = 0; round < 5; round++) {
                  name(1, "nobody").send("hello");
                  offer(receiver, 1, ofMillis(500));
                }
              });
    }
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(accepted).isGreaterThan(300);
  }

  /** N32. Each would fit alone, and the first leaves the mailbox below its high mark. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "0, true", "1, true"})
  void ifAHeavyOneFollowsAnother(int node, boolean byName) {
    Pid<Object> receiver = start("slow", new MailboxLimit(100, 1 << 20), ofSeconds(1), node);
    cluster.run(
        node,
        self -> {
          offer(receiver, 1, ofSeconds(5));
          self.processes().sleep(ofMillis(100));
          offer(receiver, 450_000, ofSeconds(5));
          offer(byName ? name(node, "slow") : receiver, 700_000, ofSeconds(5));
        });
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(deaths).isEmpty();
    assertThat(handled).isEqualTo(3);
  }

  /** N33. Each has room in its own mailbox, but together they would hold twice the budget. */
  @Test
  void ifTheyAreForManySlowProcessesOfAnotherNode() {
    List<Pid<Object>> receivers =
        IntStream.range(0, 64)
            .mapToObj(number -> start("slow" + number, MailboxLimit.DEFAULT, ofSeconds(60), 1))
            .toList();
    cluster.run(
        1,
        _ -> {
          for (int round = 0; round < 400; round++) {
            receivers.forEach(receiver -> offer(receiver, 20_000, ofMillis(2)));
          }
        });
    cluster.simulation().runFor(ofSeconds(1));

    assertThat(deaths).isEmpty();
    assertThat(accepted * 20_000L).as("bytes accepted").isBetween(100L << 20, 160L << 20);
  }

  /** N37. No mailbox holds anything yet, but together they would hold more than the budget. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void ifEachOfManyBusyProcessesGetsOne(int node) {
    List<Pid<Object>> receivers = startBusyReceivers(node);
    offerOneToEach(node, receivers);

    assertThat(deaths).isEmpty();
    assertThat((long) accepted * HEAVY).as("bytes accepted").isGreaterThan(128L << 20);
  }

  @Test
  void norIfItIsOfferedToANameThatIsNotCached() {
    var _ = startBusyReceivers(0);
    offerOneToEach(1, IntStream.range(0, BUSY).mapToObj(it -> name(1, "slow" + it)).toList());

    assertThat(deaths).isEmpty();
  }

  /** All ask for room before any has sent. */
  @Test
  void norIfAllAreOfferedAtOnce() {
    for (Pid<Object> receiver : startBusyReceivers(1)) {
      var _ = cluster.spawn(1, _ -> offer(receiver, HEAVY, ofSeconds(10)));
    }
    cluster.simulation().runFor(ofSeconds(15));

    assertThat(deaths).isEmpty();
    assertThat((long) accepted * HEAVY).as("bytes accepted").isGreaterThan(128L << 20);
  }

  /** The receivers are busy for 20 s or 60 s. */
  @ParameterizedTest
  @CsvSource({"0, 20", "1, 20", "0, 60", "1, 60"})
  void anOfferForAFullNodeIsRefusedOrDelivered(int node, int seconds) {
    var _ = startBusyReceivers(0, ofSeconds(seconds));
    offerOneToEach(node, IntStream.range(0, BUSY).mapToObj(it -> name(node, "slow" + it)).toList());
    cluster.simulation().runFor(ofSeconds(2L * seconds + 5));

    long dropped =
        cluster.await(((NamesService) cluster.node(node).names()).counts()).undelivered();
    assertThat(deaths).isEmpty();
    assertThat(dropped).isZero();
    assertThat(accepted).isBetween(128, BUSY - 1);
    assertThat(handled).isEqualTo(BUSY + accepted);
  }

  @Test
  void ifEachOfManyProcessesPostponesOne() {
    var processes = cluster.node(0).processes();
    Behavior<Object> postponing = (self, _) -> self.postpone();
    List<Pid<Object>> receivers =
        IntStream.range(0, BUSY).mapToObj(_ -> processes.spawn(postponing)).toList();
    for (Pid<Object> receiver : receivers) {
      var _ = processes.whenDown(receiver).thenAccept(deaths::add);
    }

    offerOneToEach(0, receivers);

    assertThat(deaths).isEmpty();
  }

  private List<Pid<Object>> startBusyReceivers(int seenFrom) {
    return startBusyReceivers(seenFrom, ofSeconds(60));
  }

  private List<Pid<Object>> startBusyReceivers(int seenFrom, Duration perMessage) {
    List<Pid<Object>> receivers =
        IntStream.range(0, BUSY)
            .mapToObj(it -> start("slow" + it, MailboxLimit.DEFAULT, perMessage, seenFrom))
            .toList();
    cluster.run(seenFrom, _ -> receivers.forEach(receiver -> receiver.send("work")));
    cluster.simulation().runFor(ofSeconds(1));
    return receivers;
  }

  private void offerOneToEach(int node, List<? extends Recipient<Object>> receivers) {
    cluster.run(
        node,
        self -> {
          for (Recipient<Object> receiver : receivers) {
            offer(receiver, HEAVY, ofMillis(2));
            self.processes().sleep(ofMillis(5));
          }
        });
    cluster.simulation().runFor(ofSeconds(2));
  }

  private void offer(Recipient<Object> receiver, int bytes, Duration patience) {
    if (receiver.offer(Bytes.copyOf(new byte[bytes]), patience)) {
      accepted++;
    }
  }

  /** Returns its pid as that node sees it. */
  private Pid<Object> start(String name, MailboxLimit limit, Duration perMessage, int seenFrom) {
    Behavior<Object> slow =
        (self, _) -> {
          self.processes().sleep(perMessage);
          handled++;
        };
    var processes = cluster.node(0).processes();
    Pid<Object> pid = processes.spawn(slow, SpawnOptions.DEFAULT.withMailbox(limit));
    var _ = processes.whenDown(pid).thenAccept(deaths::add);
    cluster.await(name(0, name).register(pid));
    return cluster.await(name(seenFrom, name).whereIs()).orElseThrow();
  }

  private Name<Object> name(int node, String id) {
    return cluster.node(node).names().name(id, Object.class);
  }
}
