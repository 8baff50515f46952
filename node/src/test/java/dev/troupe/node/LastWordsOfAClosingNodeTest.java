package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.names.Name;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** N45. Supervised sessions say goodbye, by names that are not cached, as their node closes. */
class LastWordsOfAClosingNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(40);
  private static final int SESSIONS = 50;

  @AutoClose private final InJvmCluster nodes = new InJvmCluster();
  private final List<String> heard = new CopyOnWriteArrayList<>();

  @TempDir Path folder;

  @Test
  void allGoodbyesArrive() {
    nodes.init(folder, 3).startAll().awaitReady(PATIENCE);
    Node closing = nodes.getFirst();
    Node staying = nodes.getLast();
    var sessions =
        closing.supervise(
            DynamicSupervisorSpec.<Integer, String>of(
                "sessions", id -> new Session(closing.name("room" + id, String.class))));
    for (int id = 0; id < SESSIONS; id++) {
      Pid<String> room = staying.spawn((_, word) -> heard.add(word));
      staying.name("room" + id, String.class).register(room).join();
      sessions.startChild(id).join();
    }

    closing.close();

    await().atMost(Duration.ofSeconds(10)).untilAsserted(() -> assertThat(heard).hasSize(SESSIONS));
  }

  private record Session(Name<String> room) implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      self.trapExits(true);
    }

    @Override
    public void onMessage(Context<String> self, String word) {}

    @Override
    public void onStop(Context<String> self, Reason reason) {
      room.send("goodbye");
    }
  }
}
