package dev.troupe.process.runtime;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.Pause;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A process that waits, between two handlers, for what the first has left to be done. */
class PauseTest {
  private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final List<CompletableFuture<String>> begun = new CopyOnWriteArrayList<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final Pid<String> saver = testbed.start(new Saver());
  private volatile boolean savesInStopHook;

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void mailWaitsAndTheCallbackRunsAheadOfIt() {
    send("save", "next");
    assertThat(events).containsExactly("save", "begin");

    finishSave();

    assertThat(events).containsExactly("save", "begin", "saved", "next");
  }

  @Test
  void nothingBeginsIfTheHandlerThrows() {
    send("save and throw");

    assertThat(events).containsExactly("save and throw", "cancel", "stop hook");
  }

  @Test
  void theStopHookWaits() {
    send("save and stop");
    assertThat(events).containsExactly("save and stop", "begin");

    finishSave();

    assertThat(events).endsWith("stop hook");
    assertThat(engine.isAlive(saver)).isFalse();
  }

  @Test
  void theDeathWaitsForWhatTheStopHookHasLeft() {
    savesInStopHook = true;
    send("stop", "too late");
    assertThat(engine.isAlive(saver)).isTrue();

    finishSave();

    assertThat(events).containsExactly("stop", "stop hook", "begin");
    assertThat(engine.isAlive(saver)).isFalse();
  }

  @Test
  void aRequestToStopWaitsForTheCallback() {
    send("save");
    engine.stopWhenFinished(saver, Reason.SHUTDOWN, _ -> {}).submit();
    testbed.advance(ofSeconds(5));

    finishSave();

    assertThat(events).containsExactly("save", "begin", "saved", "stop hook");
  }

  @Test
  void aKillDoesNotWait() {
    send("save", "next");
    var down = engine.whenDown(saver);
    engine.kill(saver);
    testbed.settle();
    assertThat(down).isCompletedWithValue(Reason.KILLED);

    finishSave();

    assertThat(events).containsExactly("save", "begin");
  }

  /** S667. */
  @Test
  void aBlockingReceiveBeginsNothing() {
    send("save and receive", "next", "last");
    assertThat(events).containsExactly("save and receive", "received next", "begin");

    finishSave();

    assertThat(events).endsWith("begin", "saved", "last");
  }

  /** S668. */
  @Test
  void theCallbackRunsAheadOfPostponedMessagesAndContinuations() {
    send("later", "save and become");

    finishSave();

    assertThat(events)
        .containsExactly("later", "save and become", "begin", "saved", "go on", "later");
  }

  /** S1030. */
  @Test
  void andAheadOfWhatAnotherCallbackPutsFirst() {
    send("save and branch");

    finishSave();

    assertThat(events).containsExactly("save and branch", "begin", "saved", "go on", "go on");
  }

  /** S1035. */
  @Test
  void aSaveThatACallbackMakesIsAnsweredBeforeTheNextCallbackStops() {
    send("save twice");

    finishSave();
    finishSave();

    assertThat(events)
        .containsExactly("save twice", "begin", "saved", "save", "begin", "saved", "stop hook");
  }

  /** S1134. */
  @Test
  void aReceiveAfterAJoinedSaveLetsNothingOvertakeItsCallback() {
    send("save, join and go on");

    finishSave();

    assertThat(events).containsExactly("save, join and go on", "begin", "saved", "go on");
  }

  private void send(String... messages) {
    List.of(messages).forEach(saver::send);
    testbed.settle();
  }

  private void finishSave() {
    begun.getLast().complete("");
    testbed.settle();
  }

  private final class Saver extends Pause implements Behavior<String> {
    private final CompletableFuture<String> savedBeside = new CompletableFuture<>();
    private CompletableFuture<String> saved = new CompletableFuture<>();

    @Override
    public void onMessage(Context<String> self, String message) {
      events.add(message);
      if (message.startsWith("save")) {
        saved = new CompletableFuture<>();
        request();
        if (message.endsWith("branch")) {
          self.onComplete(saved, _ -> self.continueWith("go on"));
        }
        self.onComplete(
            saved,
            result -> {
              events.add(result);
              if (message.endsWith("twice")) {
                onMessage(self, "save");
              }
            });
        if (message.endsWith("branch")) {
          self.onComplete(saved, _ -> self.continueWith("go on"));
        } else if (message.endsWith("twice")) {
          self.onComplete(savedBeside, _ -> self.stop());
        }
      }
      if (message.endsWith("throw")) {
        throw new IllegalStateException("on purpose");
      } else if (message.endsWith("stop")) {
        self.stop();
      } else if (message.equals("later")) {
        self.postpone();
      } else if (message.endsWith("become")) {
        self.continueWith("go on");
        self.become((_, next) -> events.add(next));
      } else if (message.endsWith("join and go on")) {
        takeNow();
        var _ = self.receive(Duration.ZERO);
        self.continueWith("go on");
      } else if (message.endsWith("receive")) {
        events.add("received " + self.receive(ofSeconds(1)).orElseThrow());
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      events.add("stop hook");
      if (savesInStopHook) {
        request();
      }
    }

    @Override
    public CompletionStage<?> begin() {
      events.add("begin");
      begun.add(new CompletableFuture<>());
      return begun.getLast();
    }

    @Override
    public void end() {
      saved.complete("saved");
      savedBeside.complete("saved");
    }

    @Override
    public void cancel() {
      events.add("cancel");
    }
  }
}
