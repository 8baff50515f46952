package dev.troupe.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.SupervisorSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * D36. To delete a file takes a disk that works, and the stop of processes must not wait for it.
 */
class ClosingEndpointTest {
  private record AtStop(boolean isThere, boolean isRefused) {}

  @TempDir Path folder;

  @Test
  void theFileWithTheUrlIsVoidBeforeProcessesStopAndDeletedOnlyAfter() throws IOException {
    Path file = folder.resolve("data").resolve(Endpoint.URL_FILE);
    var seen = new CompletableFuture<AtStop>();
    Behavior<String> witness =
        new Behavior<>() {
          @Override
          public void onStart(Context<String> self) {
            self.trapExits(true);
          }

          @Override
          public void onMessage(Context<String> self, String message) {}

          @Override
          public void onStop(Context<String> self, Reason reason) {
            seen.complete(
                new AtStop(Files.exists(file), catchThrowable(() -> UrlFile.read(file)) != null));
          }
        };

    Path token = Files.writeString(folder.resolve("token"), "a".repeat(32));
    var builder = Node.builder().unsafeSingleCopy().dataFolder(folder.resolve("data"));
    try (Node node =
        builder.set("admin.token", token.toString()).start().awaitReady(Duration.ofMinutes(1))) {
      node.supervise(
          SupervisorSpec.of(
              "top", Strategy.ONE_FOR_ONE, ChildSpec.worker("witness", () -> witness)));
      assertThat(file).exists();
    }

    assertThat(seen).isCompletedWithValue(new AtStop(true, true));
    assertThat(file).doesNotExist();
  }
}
