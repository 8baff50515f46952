package dev.troupe.node;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Pid;
import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saved state on three real nodes. */
@Cores(3)
class SavedStateInAClusterTest {
  private static final Duration PATIENCE = ofMinutes(2);
  private static final int IDS = 200;

  record Add(long sum, Pid<Long> reply) {}

  record Total(long sum) {}

  @TempDir Path folder;
  @TempDir Path backup;
  private String cluster = "first";
  private final int port = ThreadLocalRandom.current().nextInt(10_000, 30_000);
  private final List<Node> nodes = new ArrayList<>();
  private final List<KeepAlive<Add>> counters = new ArrayList<>();

  @AfterEach
  void close() {
    Theatre.close(nodes);
  }

  @Test
  void itFollowsItsProcessAndOutlivesARestartOfAllWithALostStore() throws IOException {
    startAll(3);
    addToAll(0, 1);
    for (int id = 0; id < IDS; id += 10) {
      counters.getFirst().get("" + id).moveTo("n1").join();
    }
    addToAll(1, 2);
    nodes.get(0).drain().join();
    addToAll(2, 3);

    Theatre.close(nodes);
    Files.move(folder.resolve("n1/logs"), folder.resolve("lost"));
    startAll(0);

    addToAll(1, 4);
    assertThat(shardsOnRecord()).isEmpty();

    // S221. Two of three is more than a commit on a majority can bear.
    Theatre.close(nodes);
    Files.move(folder.resolve("n0/logs"), folder.resolve("lost too"));
    Files.move(folder.resolve("n1/logs"), folder.resolve("newer"));
    Files.move(folder.resolve("lost"), folder.resolve("n1/logs"));
    startAll(0);

    await().atMost(PATIENCE).untilAsserted(() -> assertThat(shardsOnRecord()).hasSize(8));
    var counter = counters.getFirst().get("0");
    assertThatThrownBy(() -> counter.<Long>call(reply -> new Add(0, reply), PATIENCE))
        .isInstanceOf(CallFailedException.class);

    nodes.getFirst().acceptLoss();
    await().atMost(PATIENCE).until(() -> shardsOnRecord().isEmpty());
    addToAll(0, 5);
  }

  @Test
  void aRestoreBringsBackWhatWasSavedBeforeTheBackup() throws IOException {
    startAll(3);
    addToAll(0, 1);
    Theatre.close(nodes);
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path file : files.skip(1).toList()) {
        Files.copy(file, backup.resolve(folder.relativize(file)));
      }
    }
    startAll(0);
    addToAll(1, 2);
    Theatre.close(nodes);

    folder = backup;
    cluster = "restored";
    IntStream.range(0, 3).forEach(index -> builder(index).markRestored());
    startAll(0);

    addToAll(2, 2);
  }

  @Test
  void aKeptProcesssFirstWriteOfARecordSwitchesLogsOn() {
    IntStream.range(0, 3).forEach(index -> nodes.add(builder(index).founders(3).start()));
    nodes.forEach(node -> node.awaitReady(PATIENCE));
    var register = nodes.getFirst().state().register("total", Total.class);
    var writers =
        nodes
            .getFirst()
            .<Add>keepAlive(
                "writer",
                _ ->
                    (self, add) ->
                        self.onComplete(
                            register.set(new Total(add.sum)).retrying(PATIENCE),
                            _ -> add.reply.send(add.sum)));
    assertThat(folder.resolve("n0/logs")).doesNotExist();

    var _ = writers.get("one").<Long>call(reply -> new Add(7, reply), PATIENCE);

    assertThat(register.readAgreed().join().value()).containsOnly(new Total(7));
    await().atMost(PATIENCE).untilAsserted(() -> assertThat(folder.resolve("n0/logs")).exists());
  }

  private List<Integer> shardsOnRecord() {
    return nodes.getFirst().cluster().view().orElseThrow().logs().unaccepted();
  }

  private NodeBuilder builder(int index) {
    return Theatre.builder(folder, index, port).cluster(cluster).messages(Add.class);
  }

  private void startAll(int founders) {
    nodes.clear();
    counters.clear();
    for (int index = 0; index < 3; index++) {
      NodeBuilder builder = builder(index);
      Node node = (founders > 0 ? builder.founders(founders) : builder).start();
      nodes.add(node);
      counters.add(node.keepSaved("counter", Long.class, 0L, SavedStateInAClusterTest::counter));
    }
    nodes.forEach(node -> node.awaitReady(PATIENCE));
  }

  private static Behavior<Add> counter(Saved<Long> total) {
    return (self, add) -> self.onComplete(total.save(total.get() + add.sum()), add.reply()::send);
  }

  private void addToAll(int from, long expected) {
    for (int id = 0; id < IDS; id++) {
      Long total = counters.get(from).get("" + id).call(reply -> new Add(1, reply), PATIENCE);
      assertThat(total).as("counter " + id).isEqualTo(expected);
    }
  }
}
