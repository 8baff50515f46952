package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.knownbugs.KnownBug;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.names.Placement;
import dev.troupe.node.ClusterFolder.Plan;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * C1: a move or a passivation loses nothing that was sent by name, also if a worker of the holder's
 * node is still decoding it.
 */
@Timeout(120)
class MovingWhileDecodingTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final int MOVES = 40;

  sealed interface Message {}

  /** It has no code of its own, so only its size decides where it is decoded. */
  record Batch(int number, List<Row> rows) implements Message {}

  record Row(long id, String text) {}

  /** Its constructor takes a fifth of a second on the receiving node. */
  record Slow(int number) implements Message {
    Slow {
      if (!Thread.currentThread().equals(tester)) {
        try {
          Thread.sleep(200);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        }
      }
    }
  }

  record Where(Pid<String> replyTo) implements Message {}

  private static volatile Thread tester = Thread.currentThread();
  private static List<Node> nodes = List.of();

  private final Queue<Integer> handled = new ConcurrentLinkedQueue<>();

  @BeforeAll
  static void start(@TempDir Path folder) {
    List<Plan> plans = Plans.threeOnLoopback();
    var cluster = ClusterFolder.init(folder, plans);
    nodes =
        plans.stream()
            .map(
                plan ->
                    Node.fromFile(cluster.configuration(plan.name()))
                        .messages(Message.class)
                        .start())
            .toList();
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  @AfterAll
  static void close() {
    nodes.forEach(Node::close);
  }

  /** The control. */
  @Test
  void aMoveLosesNoSmallMessage() {
    moveAfterEachBatch("small", 10);
  }

  @Test
  @KnownBug("C1")
  void aMoveLosesNoLargeMessage() {
    moveAfterEachBatch("large", 30_000);
  }

  @Test
  @KnownBug("C1")
  void aProcessThatEndsAsMovedHasHandledAMessageThatWasSlowToDecode() {
    tester = Thread.currentThread();
    Kept<Message> kept = declare("slow", KeepAliveOptions.DEFAULT);
    String home = kept.call(Where::new, PATIENCE);
    CompletableFuture<Reason> end = nodes.getFirst().whenDown(kept);

    kept.send(new Slow(1));
    assertThat(kept.moveTo(other(home)).join()).isTrue();

    assertThat(end.join()).isEqualTo(Kept.MOVED);
    kept.call(Where::new, PATIENCE);
    nodes.getFirst().sleep(Duration.ofSeconds(1));
    assertThat(handled).containsExactly(1);
  }

  @Test
  @KnownBug("C1")
  void aPassivationLosesNoMessageThatWasSlowToDecode() {
    tester = Thread.currentThread();
    Kept<Message> kept =
        declare("idle", KeepAliveOptions.DEFAULT.withIdleTimeout(Duration.ofMillis(100)));
    kept.call(Where::new, PATIENCE);

    kept.send(new Slow(1));

    nodes.getFirst().sleep(Duration.ofSeconds(2));
    assertThat(handled).containsExactly(1);
  }

  private void moveAfterEachBatch(String kind, int size) {
    List<Row> rows = IntStream.range(0, size).mapToObj(i -> new Row(i, "row " + i)).toList();
    Kept<Message> kept = declare(kind, KeepAliveOptions.DEFAULT);
    List<Reason> ends = new ArrayList<>();
    for (int number = 0; number < MOVES; number++) {
      String home = kept.call(Where::new, PATIENCE);
      CompletableFuture<Reason> end = nodes.getFirst().whenDown(kept);
      kept.send(new Batch(number, rows));
      assertThat(kept.moveTo(other(home)).join()).isTrue();
      ends.add(end.join());
    }
    kept.call(Where::new, PATIENCE);

    assertThat(ends).containsOnly(Kept.MOVED);
    assertThat(handled.size()).as("messages handled").isEqualTo(MOVES);
    assertThat(List.copyOf(handled)).isSorted().doesNotHaveDuplicates();
  }

  /** The process starts on n1, and n0 sends to it. */
  private Kept<Message> declare(String kind, KeepAliveOptions options) {
    List<KeepAlive<Message>> kinds =
        nodes.stream().map(node -> node.keepAlive(kind, _ -> new Holder(), options)).toList();
    nodes.getFirst().sleep(Duration.ofSeconds(1)); // Until the nodes know who hosts the kind.
    kinds.get(1).get("a").start(Placement.NEAR_CALLER).join();
    return kinds.getFirst().get("a");
  }

  private static String other(String home) {
    return home.equals("n1") ? "n2" : "n1";
  }

  private final class Holder implements Behavior<Message> {
    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Batch batch -> handled.add(batch.number());
        case Slow slow -> handled.add(slow.number());
        case Where(Pid<String> replyTo) -> replyTo.send(self.pid().node().name());
      }
    }
  }
}
