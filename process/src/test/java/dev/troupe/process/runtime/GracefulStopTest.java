package dev.troupe.process.runtime;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.StopRequest;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A process that is asked to stop once it has finished its work. */
class GracefulStopTest {
  private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final Probe<Pid<String>> server = testbed.probe();
  private final List<CompletableFuture<String>> saves = new CopyOnWriteArrayList<>();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private final Pid<String> worker = testbed.start(new Worker());

  @AfterEach
  void close() {
    testbed.close();
  }

  @Test
  void itWaitsForCallbacksAndForWhatIsPostponedEvenAfterTheRequest() {
    worker.send("save");
    requestStop();
    worker.send("postpone");
    testbed.settle();
    saves.getFirst().complete("saved");
    testbed.advance(ofSeconds(5));
    assertThat(engine.isAlive(worker)).isTrue();

    worker.send("resume");
    testbed.settle();

    assertThat(events).containsExactly("saved", "postpone", "stopped");
  }

  @Test
  void aStreamOfMessagesWhoseCallbacksOverlapDoesNotKeepItAlive() {
    worker.send("save");
    requestStop();

    for (int step = 0; step < 20; step++) {
      worker.send("save");
      testbed.advance(ofMillis(100));
      if (step < saves.size()) {
        saves.get(step).complete("saved");
      }
    }
    testbed.settle();

    assertThat(events).hasSize(saves.size() + 1).endsWith("stopped");
  }

  @Test
  void aReplyDoesNotOvertakeAMessageThatIsHeldBack() {
    worker.send("ask");
    requestStop();
    testbed.advance(ofMillis(1500));

    worker.send("first");
    testbed.settle();
    assertThat(events).as("it is held back").isEmpty();
    server.expectMessage().send("second");
    testbed.settle();

    assertThat(events).containsExactly("first", "second", "stopped");
  }

  @Test
  void aCallbackThatDependsOnAMessageGetsItWithinASecond() {
    worker.send("save");
    requestStop();
    testbed.advance(ofMillis(1100));

    worker.send("complete");
    testbed.advance(ofSeconds(1));

    assertThat(events).containsExactly("saved", "stopped");
  }

  @Test
  void aRequestIsEitherWithdrawnOrCarriedOut() {
    worker.send("save");
    assertThat(requestStop().withdraw()).isTrue();
    saves.getFirst().complete("saved");
    testbed.settle();
    assertThat(engine.isAlive(worker)).isTrue();

    assertThat(requestStop().withdraw()).isFalse();
    assertThat(engine.isAlive(worker)).isFalse();
  }

  @Test
  void aStopThatIsCalledOffHoldsBackNoMoreMessages() {
    worker.send("save");
    StopRequest request = requestStop();
    testbed.advance(ofMillis(1500));
    worker.send("held back");
    testbed.settle();
    assertThat(events).isEmpty();

    assertThat(request.withdraw()).isTrue();
    request.callOff();
    worker.send("later");
    testbed.settle();

    assertThat(events).containsExactly("held back", "later");
    assertThat(engine.isFinishing(worker)).isFalse();
  }

  /** N98. */
  @Test
  void messagesThatAreHeldBackAtAWithdrawalAreAllHandledInOrder() {
    worker.send("save");
    StopRequest request = requestStop();
    testbed.advance(ofMillis(1500));
    worker.send("held back");
    testbed.settle();

    assertThat(request.withdraw()).isTrue();
    worker.send("let in");
    testbed.advance(ofMillis(600));
    worker.send("later");
    worker.send("echo"); // Only a message for a busy process is sure to go through its mailbox.
    testbed.settle();

    assertThat(events).containsExactly("held back", "let in", "later", "echoed");
  }

  private StopRequest requestStop() {
    StopRequest request = engine.stopWhenFinished(worker, Reason.SHUTDOWN, _ -> {});
    request.submit();
    testbed.settle();
    return request;
  }

  private final class Worker implements Behavior<String> {
    private boolean resumed;

    @Override
    public void onMessage(Context<String> self, String order) {
      switch (order) {
        case "save" -> {
          saves.add(new CompletableFuture<>());
          self.onComplete(saves.getLast(), events::add);
        }
        case "echo" -> self.pid().send("echoed");
        case "complete" -> saves.getFirst().complete("saved");
        case "ask" ->
            self.<Pid<String>, String>ask(
                server.pid(), reply -> reply, ofSeconds(60), _ -> events.add("second"));
        case "resume" -> {
          resumed = true;
          self.become(this);
        }
        case String text when text.equals("postpone") && !resumed -> self.postpone();
        default -> events.add(order);
      }
    }

    @Override
    public void onStop(Context<String> self, Reason reason) {
      events.add("stopped");
    }
  }
}
