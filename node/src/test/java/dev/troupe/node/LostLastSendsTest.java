package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Kept;
import dev.troupe.process.Pid;
import dev.troupe.process.supervision.Backoff;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

/** N66. */
class LostLastSendsTest {
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aNodeThatEndsWithLastSendsLogsAnError() {
    var logger = (Logger) LoggerFactory.getLogger("dev.troupe.names.route.Router");
    var log = new ListAppender<ILoggingEvent>();
    log.start();
    logger.addAppender(log);
    try (Node node = Node.builder().unsafeSingleCopy().start().awaitReady(LONG)) {
      var options = KeepAliveOptions.DEFAULT.withBackoff(new Backoff(LONG, LONG, 0));
      Kept<String> room = node.<String>keepAlive("room", _ -> (_, _) -> {}, options).get("main");
      Pid<String> first = room.start().join();
      var down = node.whenDown(first);
      node.kill(first);
      down.join();
      var sent = new CompletableFuture<Boolean>();
      node.<String>keepAlive(
              "user",
              _ ->
                  (_, word) -> {
                    room.send(word);
                    sent.complete(true);
                  })
          .get("main")
          .send("leave");
      sent.join();
    } finally {
      logger.detachAppender(log);
    }

    assertThat(log.list).anyMatch(line -> line.getMessage().startsWith("This node ends before"));
  }
}
