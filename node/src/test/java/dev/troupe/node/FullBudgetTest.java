package dev.troupe.node;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.troupe.cluster.Factory;
import dev.troupe.knownbugs.KnownBug;
import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * R3: slow receivers that fill the mailbox budget die, and their node and its streams do not (F2).
 * The budget is the default one of a heap of 8 GiB.
 */
class FullBudgetTest {
  private static final int BUDGET_MB = 2048;
  private static final int CELLS = 400;

  record Cell(int x, int y) {}

  record Batch(List<Cell> cells, Bytes raw) {}

  private static final Factory<String, Batch> STUCK =
      new Factory<>("stuck", String.class, Batch.class);

  @TempDir Path temporary;
  private final List<Node> nodes = new ArrayList<>();
  private final CountDownLatch never = new CountDownLatch(1);

  @AfterEach
  void close() {
    never.countDown();
    nodes.forEach(Node::close);
  }

  @Test
  @KnownBug("R3")
  void messagesOfManySmallRecordsHarmNoBystander() throws Exception {
    floodWith(
        number ->
            new Batch(
                IntStream.range(0, CELLS).mapToObj(y -> new Cell(number, y)).toList(),
                Bytes.EMPTY));
  }

  /** The control: messages of the same weight, which are quick to walk. */
  @Test
  void messagesOfBytesHarmNoBystander() throws Exception {
    floodWith(_ -> new Batch(List.of(), Bytes.copyOf(new byte[28 * CELLS])));
  }

  private void floodWith(IntFunction<Batch> message) throws Exception {
    assumeTrue(Runtime.getRuntime().maxMemory() > 5L << 30, "It needs a heap of over 5 GiB");
    var plans = Plans.threeOnLoopback();
    var folder = ClusterFolder.init(temporary.resolve("cluster"), plans);
    for (var plan : plans) {
      nodes.add(
          Node.fromFile(folder.configuration(plan.name()))
              .set("mailbox-budget-mb", "" + BUDGET_MB)
              .messages(Batch.class)
              .start());
    }
    nodes.forEach(node -> node.awaitReady(ofMinutes(1)));
    Node sender = nodes.get(0);
    Node flooded = nodes.get(1);
    Node third = nodes.get(2);
    flooded.cluster().define(STUCK, _ -> (_, _) -> never.await());
    Pid<Object> holder = flooded.spawn((_, _) -> {});
    flooded.name("desk", Object.class).register(holder).join();
    var holdersEnd = flooded.whenDown(holder);
    var bystandersEnd = third.whenDown(third.cluster().start("n1", STUCK, "", ofSeconds(10)));
    List<Pid<Batch>> slow =
        Stream.generate(() -> sender.cluster().start("n1", STUCK, "", ofSeconds(10)))
            .limit(40)
            .toList();
    var firstEnd =
        CompletableFuture.anyOf(
            slow.stream().map(sender::whenDown).toArray(CompletableFuture<?>[]::new));

    for (int number = 0; number < 400_000 && !firstEnd.isDone(); number++) {
      slow.get(number % slow.size()).send(message.apply(number));
    }
    assertThat(firstEnd).succeedsWithin(ofSeconds(20));
    Thread.sleep(4_000);

    assertThat(
            "first slow receiver: %s; holder of a name: %s; third node's monitor of a bystander: %s"
                .formatted(firstEnd.get(), describe(holdersEnd), describe(bystandersEnd)))
        .isEqualTo(
            "first slow receiver: MAILBOX_OVERFLOW; holder of a name: lives;"
                + " third node's monitor of a bystander: lives");
  }

  private static String describe(CompletableFuture<Reason> end) {
    return end.isDone() ? end.join().toString() : "lives";
  }
}
