package dev.troupe.node;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.suite.Cores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Saved state on three real nodes. */
@Cores(3)
class SavedStateInAClusterTest {
  private static final Duration PATIENCE = ofMinutes(2);
  private static final int IDS = 200;

  record Add(long sum, Pid<Long> reply) {}

  @TempDir Path folder;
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
  }

  private void startAll(int founders) {
    nodes.clear();
    counters.clear();
    for (int index = 0; index < 3; index++) {
      NodeBuilder builder = Theatre.builder(folder, index, port).messages(Add.class);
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
