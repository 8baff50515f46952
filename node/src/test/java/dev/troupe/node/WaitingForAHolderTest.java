package dev.troupe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.troupe.names.Kept;
import dev.troupe.names.NameUnavailableException;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WaitingForAHolderTest {
  @Test
  void pastTheBoundsEverySenderIsTold() {
    try (Node node = Node.start().awaitReady(Duration.ofMinutes(1))) {
      Kept<Object> homeless = node.keepAlive("homeless", _ -> (_, _) -> {}).get("a");
      node.drain().join();

      CompletableFuture<Reason> monitor = node.whenDown(homeless);
      CompletableFuture<?> tracked = homeless.sendTracked("first");
      CompletableFuture<String> call = homeless.ask(replyTo -> replyTo, Duration.ofMinutes(1));
      long offered = IntStream.range(0, 20_000).filter(homeless::offer).count();
      assertThat(offered).isBetween(9_000L, 10_000L);
      assertThatThrownBy(() -> IntStream.range(0, 50_000).forEach(homeless::send))
          .isInstanceOf(NameUnavailableException.class)
          .hasMessageContaining("Too many messages are waiting for the holder of homeless 'a'");
      assertThatThrownBy(homeless.ask(replyTo -> replyTo, Duration.ofMinutes(1))::join)
          .hasCauseInstanceOf(CallFailedException.class)
          .hasMessageContaining("MAILBOX_OVERFLOW");

      assertThat(monitor).isCompletedWithValue(Reason.NO_CONNECTION);
      assertThatThrownBy(tracked::join).hasCauseInstanceOf(NameUnavailableException.class);
      assertThatThrownBy(call::join).hasCauseInstanceOf(CallFailedException.class);
    }
  }
}
