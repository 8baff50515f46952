package dev.troupe.process.runtime;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AfterOwnEnd;
import dev.troupe.process.spi.Attachment;
import dev.troupe.process.spi.IdleRequest;
import dev.troupe.process.testing.Testbed;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** N1133. A callback that no longer awaits its own process's end is work like any other. */
class FreedCallbackTest {
  @AutoClose private final Testbed testbed = Testbed.withVirtualTime();
  private final Engine engine = (Engine) testbed.processes();
  private final CompletableFuture<String> ended = new CompletableFuture<>();
  private volatile boolean isOpen = true;
  private volatile boolean isLetGo;

  @Test
  void passivationWaitsForIt() {
    Pid<String> pid = testbed.start((self, _) -> closeAndThenStop(self));
    pid.send("close");
    testbed.settle();

    assertThat(stopIfIdle(pid, Reason.SHUTDOWN).isAccepted()).isFalse();
  }

  @Test
  void control_itDoesNotWaitWhileTheFutureNeedsThatEnd() {
    Pid<String> pid =
        testbed.start((self, _) -> self.onComplete(AfterOwnEnd.of(self.pid(), ended), _ -> {}));
    pid.send("watch");
    testbed.settle();

    assertThat(stopIfIdle(pid, Reason.SHUTDOWN).isAccepted()).isTrue();
  }

  @Test
  void sendersAreHeldBackUntilItHasDecidedOnAStopForIdleness() {
    Pid<String> pid = testbed.start(new Idler());
    testbed.advance(ofSeconds(2));

    IdleRequest request = stopIfIdle(pid, null);
    assertThat(isLetGo).isFalse();
    ended.complete("");
    testbed.settle();

    assertThat(request.isAccepted()).isTrue();
  }

  private IdleRequest stopIfIdle(Pid<?> pid, @Nullable Reason ifUnused) {
    IdleRequest request = engine.stopIfIdle(pid, ifUnused, _ -> isLetGo = true);
    request.submit();
    testbed.settle();
    return request;
  }

  private void closeAndThenStop(Context<String> self) {
    self.onComplete(AfterOwnEnd.of(self.pid(), () -> isOpen, ended), _ -> self.stop());
    isOpen = false;
  }

  private final class Idler implements Behavior<String>, Attachment {
    @Override
    public void onStart(Context<String> self) {
      engine.attach(self.pid(), this);
      self.idleTimeout(ofSeconds(1));
    }

    @Override
    public void onMessage(Context<String> self, String message) {}

    @Override
    public void onIdle(Context<String> self) {
      closeAndThenStop(self);
    }

    @Override
    public boolean requestsStops() {
      return true;
    }

    @Override
    public boolean deferIdle() {
      return true;
    }

    @Override
    public void release(Pid<?> pid, Reason reason) {}
  }
}
