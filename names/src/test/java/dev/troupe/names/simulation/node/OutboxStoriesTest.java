package dev.troupe.names.simulation.node;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.names.protocol.NamesProtocol;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.MailboxLimit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a sender on n0 sees of its outbox: when it is held back, and when it dies. */
class OutboxStoriesTest {
  private static final Bytes ROW = Bytes.copyOf(new byte[64 << 10]);

  private final List<Object> heard = new ArrayList<>();
  private final SimulatedCluster cluster =
      SimulatedCluster.start(
          1,
          7,
          node -> {
            var options = KeepAliveOptions.DEFAULT.withoutRebalancing();
            node.names().keepAlive("room", _ -> new Room(), options);
            var small = options.withMailbox(new MailboxLimit(20, 1 << 20));
            node.names().keepAlive("small", _ -> new Room(), small);
          });
  private Duration perMessage = Duration.ZERO;
  private Duration toStop = Duration.ZERO;
  private int sent;

  @Test
  void aSenderIsHeldBackWhileALookUpIsSlow() {
    cluster.node(0).simulated().holdUp(NamesProtocol.NAME, ofSeconds(2));

    var _ = cluster.spawn(0, _ -> sendRows(room("a"), 100));

    cluster.simulation().runFor(ofSeconds(1));
    assertThat(sent).isEqualTo(4);
    cluster.simulation().runFor(ofSeconds(2));
    assertThat(heard).hasSize(100);
  }

  @Test
  void namesThatAreOutOfReachHoldNoRouterBack() {
    List<Kept<Object>> lost = IntStream.range(0, 50).mapToObj(id -> room("lost" + id)).toList();
    lost.forEach(room -> cluster.await(room.start(Placement.on("n1"))));
    cluster.await(room("near").start(Placement.on("n2")));
    cluster.machine(1).kill();
    cluster.simulation().runFor(ofMillis(1_000));

    var _ =
        cluster.spawn(
            0,
            self -> {
              lost.forEach(room -> sendRows(room, 4));
              room("near").send("news");
              self.processes().sleep(ofSeconds(10));
            });

    cluster.simulation().runFor(ofSeconds(1));
    assertThat(heard).containsExactly("news");
    cluster.simulation().runFor(ofSeconds(5));
    assertThat(heard).hasSize(1 + 200);
  }

  /** P2. The line of look-ups has 4,096 places, and a silent node frees few of them. */
  @Test
  void anEndIsSignalledInTimeAlthoughTheLineOfLookUpsIsFull() {
    Pid<Object> watcher = cluster.await(room("watcher").start(Placement.on("n0")));
    IntStream.range(1, 7).forEach(node -> holdUpNames(node, ofSeconds(2)));
    IntStream.range(0, 20_000).forEach(id -> room("crowd" + id).reach());
    var _ = cluster.simulation().network().delay(cluster.machine(0), ofMillis(400));
    List<Reason> downs = new ArrayList<>();

    var _ =
        cluster.<Object>spawn(
            0,
            self -> {
              var _ = self.processes().whenDown(self.pid()).thenAccept(downs::add);
              watcher.send(self.pid());
              room("last").send("goodbye");
            });
    cluster.simulation().runFor(ofMillis(3_600));

    assertThat(downs).containsExactly(Reason.SENDS_DROPPED);
    assertThat(heard).containsExactly(Reason.SENDS_DROPPED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowReceiverOverflowsOfSendsByNameButNotOfOffers(boolean offers) {
    perMessage = ofMillis(100);
    Kept<Object> small = cluster.node(0).kept("small", "a");
    var down = cluster.node(0).processes().whenDown(cluster.await(small.start(Placement.on("n1"))));

    cluster.run(
        0,
        _ -> {
          for (int row = 0; row < 100; row++) {
            if (offers) {
              assertThat(small.offer(ROW, ofSeconds(10))).isTrue();
            } else {
              small.send(ROW);
            }
          }
        });
    cluster.simulation().runFor(ofSeconds(5));

    if (offers) {
      assertThat(down).isNotDone();
      assertThat(heard).hasSize(100);
    } else {
      assertThat(down).isCompletedWithValue(Reason.MAILBOX_OVERFLOW);
    }
  }

  @Test
  void aMonitorOfTheNameFiresIfTheSuccessorIsLostWithItsMail() {
    toStop = ofSeconds(20);
    cluster.await(room("a").start(Placement.on("n1")));
    CompletableFuture<Reason> down = cluster.node(0).processes().whenDown(room("a"));
    cluster.simulation().runFor(ofMillis(100));
    var _ = room("a").moveTo("n2");
    cluster.simulation().runFor(ofMillis(500));
    assertThat(cluster.await(room("a").sendTracked("lost")).node().name()).isEqualTo("n2");

    cluster.machine(2).crash();
    cluster.simulation().runFor(ofSeconds(5));

    assertThat(down).isCompletedWithValue(Reason.NO_CONNECTION);
  }

  @Test
  void aPublishThatIsOutOfReachFailsAtOnceAndHoldsNothingBack() {
    Pid<Object> bystander = cluster.node(0).processes().spawn(new Room());
    var _ = cluster.simulation().network().isolate(cluster.machine(0));
    cluster.simulation().runFor(ofSeconds(5));
    List<CompletableFuture<Integer>> results = new ArrayList<>();

    var _ =
        cluster.spawn(
            0,
            _ -> {
              for (int id = 0; id < 20; id++) {
                results.add(cluster.node(0).state().group("g" + id, Object.class).publish("news"));
              }
              bystander.send("next");
            });
    cluster.simulation().runFor(ofMillis(500));

    assertThat(results).allMatch(CompletableFuture::isDone);
    assertThat(results).anyMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(heard).containsExactly("next");
  }

  private void holdUpNames(int node, Duration time) {
    cluster.node(node).simulated().holdUp(NamesProtocol.NAME, time);
  }

  private void sendRows(Kept<Object> room, int count) {
    for (int row = 0; row < count; row++) {
      room.send(ROW);
      sent++;
    }
  }

  private Kept<Object> room(String id) {
    return cluster.node(0).kept("room", id);
  }

  private final class Room implements Behavior<Object> {
    @Override
    public void onMessage(Context<Object> self, Object message) {
      if (message instanceof Pid<?> sender) {
        self.monitor(sender);
      } else {
        self.processes().sleep(perMessage);
        heard.add(message);
      }
    }

    @Override
    public void onDown(Context<Object> self, Down down) {
      heard.add(down.reason());
    }

    @Override
    public void onStop(Context<Object> self, Reason reason) {
      self.processes().sleep(toStop);
    }
  }
}
