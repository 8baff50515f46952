package dev.troupe.node.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.node.Node;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.topics.Durability;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** D2568. {@code troupe list} gives every id, or fails. */
class WholeListsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final List<String> IDS = IntStream.range(0, 20).mapToObj(id -> "a" + id).toList();

  record Open(Pid<String> reply) {}

  private final InJvmCluster nodes = new InJvmCluster();

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void aNodeThatHasNotJoinedListsNothingAndSaysSo(@TempDir Path folder) {
    Operator operator = saveAndStop(folder);

    startDurable("n0");

    var said = operator.run("list", "account");
    assertThat(said.status()).as("%s", said).isOne();
    assertThat(said.err()).contains("not in use yet");
  }

  @Test
  void aKindThatHasBecomeDurableListsTheStatesFromBefore(@TempDir Path folder) {
    Operator operator = saveAndStop(folder);

    nodes.names().forEach(this::startDurable);
    nodes.awaitReady(PATIENCE);

    var said =
        await()
            .atMost(PATIENCE)
            .until(() -> operator.run("list", "account"), it -> it.status() == 0);
    assertThat(said.lines()).containsExactlyInAnyOrderElementsOf(IDS);
  }

  private Operator saveAndStop(Path folder) {
    nodes.init(folder, 3).startAll(it -> it.messages(Open.class).set("shards", "4"));
    List<KeepAlive<Open>> kinds =
        nodes.stream()
            .map(node -> node.keepSaved("account", String.class, "", WholeListsTest::account))
            .toList();
    nodes.awaitReady(PATIENCE);
    for (String id : IDS) {
      var account = kinds.getFirst().get(id);
      await()
          .atMost(PATIENCE)
          .ignoreExceptions()
          .until(() -> account.<String>call(Open::new, PATIENCE).equals("open"));
      account.stop().join();
    }
    nodes.parallelStream().forEach(Node::close);
    nodes.clear();
    return new Operator(nodes.settingsOf("n0"));
  }

  private void startDurable(String name) {
    nodes.add(nodes.builder(name).messages(Open.class).set("shards", "4").start());
    var _ =
        nodes
            .getLast()
            .<Open, String, String>durableTopics(
                "account",
                String.class,
                String.class,
                "",
                (saved, _) -> account(saved),
                KeepAliveOptions.DEFAULT,
                Durability.DEFAULT);
  }

  private static Behavior<Open> account(Saved<String> saved) {
    return (self, open) -> self.onComplete(saved.save("open"), open.reply()::send);
  }
}
