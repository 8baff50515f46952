package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.fixture.InJvmCluster;
import dev.troupe.process.Behavior;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** N66. */
class LostLastSendsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  @Test
  void aNodeThatEndsWithLastSendsLogsAnError(@TempDir Path folder) {
    var logger = (Logger) LoggerFactory.getLogger("dev.troupe.node.NodeDeparture");
    var log = new ListAppender<ILoggingEvent>();
    log.start();
    logger.addAppender(log);
    var cluster = new InJvmCluster().init(folder, 3);
    try (Node alone = cluster.builder("n0").start()) {
      Kept<String> room = alone.<String>keepAlive("room", _ -> (_, _) -> {}).get("main");
      alone
          .<String>spawn(
              (self, word) -> {
                room.send(word);
                self.sendAfter(Duration.ofSeconds(1), word);
              })
          .send("hello");
      room.send("leave");
    } finally {
      logger.detachAppender(log);
    }

    assertThat(log.list).anyMatch(line -> line.getMessage().startsWith("This node ends while"));
  }

  /**
   * N2601. Each word goes to a room that has yet to be started, so some are always on their way.
   */
  @Test
  void whatAProcessSendsByNameAsItsNodeClosesIsHandled(@TempDir Path folder) {
    Set<String> handled = ConcurrentHashMap.newKeySet();
    var sent = new AtomicInteger();
    try (var nodes = new InJvmCluster().init(folder, 4).startAll()) {
      nodes.awaitReady(PATIENCE);
      KeepAlive<String> rooms =
          nodes.stream()
              .map(it -> it.<String>keepAlive("room", id -> (_, _) -> handled.add(id)))
              .toList()
              .getFirst();
      Behavior<String> talker =
          (self, word) -> {
            rooms.get("" + sent.get()).send(word);
            sent.incrementAndGet();
            self.sendAfter(Duration.ofMillis(5), word);
          };
      nodes.getFirst().spawn(talker).send("hello");
      await().atMost(PATIENCE).until(() -> handled.size() > 100);

      nodes.getFirst().close();

      await().untilAsserted(() -> assertThat(handled.size()).isEqualTo(sent.get()));
    }
  }
}
