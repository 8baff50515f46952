package dev.troupe.process.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClosingTest {
  record Ping(Pid<String> replyTo) {}

  /** Closing waits for every call, so one that outlived its sweep held the node up for 10 s. */
  @Test
  void aCallThatIsMadeOnceTheNodeIsClosingFailsAtOnce() {
    Engine engine = Engine.start(EngineSettings.named("closing"));
    Pid<Ping> neverDiesOrAnswers = engine.endpoint(_ -> {});
    engine.close();

    CompletableFuture<String> reply = neverDiesOrAnswers.ask(Ping::new, Duration.ofHours(1));

    assertThat(reply).isCompletedExceptionally();
  }
}
