package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.topics.Numbering;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** W13. The folder has been used under a clock that was an hour ahead. */
class NotedTimeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path path;

  @Test
  void offsetsRiseFromOneStartToTheNext() throws IOException {
    long ahead =
        TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) + TimeUnit.HOURS.toMicros(1);
    try (var folder = DataFolder.open(path)) {
      folder.noteTime(ahead);
    }

    long first = headAfterAStart();

    assertThat(first).isGreaterThan(ahead);
    try (var folder = DataFolder.open(path)) {
      assertThat(folder.notedTime()).isGreaterThan(ahead);
    }
    assertThat(headAfterAStart()).isGreaterThan(first);
  }

  private long headAfterAStart() {
    try (Node node = Node.builder().dataFolder(path).unsafeSingleCopy().start()) {
      return node.awaitReady(PATIENCE)
          .<String, String>entityTopics(
              "room",
              String.class,
              _ -> (_, _) -> {},
              KeepAliveOptions.DEFAULT,
              Numbering.FROM_TIME_OF_DAY)
          .get("hall")
          .head()
          .join()
          .offset();
    }
  }
}
