package dev.troupe.tidewire.chat;

import static dev.troupe.tidewire.chat.Person.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.node.Node;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.topics.Event;
import dev.troupe.topics.Position;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** W4 and P5. Sessions share no restart limit, and yet none is restarted without end. */
class CrashLoopTest implements Client {
  private static final int RESTARTS = 3;

  private final AtomicInteger starts = new AtomicInteger();
  private final CompletableFuture<Reason> givenUp = new CompletableFuture<>();
  private volatile boolean restartsFail;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSessionThatKeepsCrashingIsGivenUpAlone(boolean evenAsItStarts) {
    restartsFail = evenAsItStarts;
    Class<?>[] messages = Chat.MESSAGES.toArray(Class<?>[]::new);
    try (Node node = Node.builder().unsafeSingleCopy().messages(messages).start()) {
      var chat =
          new Chat(node.awaitReady(PATIENCE), new RestartLimit(RESTARTS, Duration.ofMinutes(1)));
      var bystander = new Person(chat, "bob", "hall");

      chat.open(this).join();

      assertThat(givenUp).succeedsWithin(PATIENCE);
      assertThat(bystander.say("hall", "still here")).isInstanceOf(Notice.Accepted.class);
      assertThat(starts).hasValue(1 + RESTARTS);
    }
  }

  @Override
  public String user() {
    return "ada";
  }

  @Override
  public Optional<Map<String, Position>> positions() {
    return Optional.empty();
  }

  @Override
  public void onStart(Pid<SessionMessage> session) {
    if (starts.incrementAndGet() > 1 && restartsFail) {
      throw new IllegalStateException("This client cannot start again");
    }
  }

  @Override
  public void onEvent(Event<Post> event) {}

  @Override
  public void onNotice(Notice notice) {
    throw new IllegalStateException("This client takes no notice");
  }

  @Override
  public void onDismissed() {}

  @Override
  public void onFailure(Reason reason, boolean restarting) {
    if (!restarting) {
      givenUp.complete(reason);
    }
  }
}
