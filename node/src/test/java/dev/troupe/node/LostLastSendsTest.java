package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.names.Kept;
import dev.troupe.node.fixture.InJvmCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** N66. */
class LostLastSendsTest {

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
}
