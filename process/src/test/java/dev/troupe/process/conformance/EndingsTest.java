package dev.troupe.process.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import dev.troupe.process.testing.TestbedExtension;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Processes and calls that end in an unusual way. */
@ExtendWith(TestbedExtension.class)
class EndingsTest {
  private final Testbed testbed;

  EndingsTest(Testbed testbed) {
    this.testbed = testbed;
  }

  @Test
  void s45_theLastReplyIsSentEvenIfOnStopThrows() {
    Probe<String> caller = testbed.probe();
    Pid<Pid<String>> server =
        testbed.start(
            new Behavior<>() {
              @Override
              public void onMessage(Context<Pid<String>> self, Pid<String> reply) {
                self.stopAndReply(Reason.NORMAL, reply, "bye");
              }

              @Override
              public void onStop(Context<Pid<String>> self, Reason reason) {
                throw new IllegalStateException("in onStop");
              }
            });
    caller.monitor(server);
    server.send(caller.pid());
    caller.expect("bye");
    assertThat(caller.expectDown(server)).isInstanceOf(Reason.Crashed.class);
  }

  @Test
  void aProcessThatIsKilledWhileIdleLetsGoOfItsPostponedMessages() {
    Pid<Bytes> pid = testbed.start((self, _) -> self.postpone());
    WeakReference<Bytes> payload = sendTo(pid);
    testbed.settle();
    testbed.processes().kill(pid);
    await()
        .until(
            () -> {
              System.gc();
              return payload.refersTo(null);
            });
    assertThat(testbed.processes().isAlive(pid)).isFalse();
  }

  private static WeakReference<Bytes> sendTo(Pid<Bytes> pid) {
    Bytes payload = Bytes.copyOf(new byte[1 << 20]);
    pid.send(payload);
    return new WeakReference<>(payload);
  }

  @Test
  void anInterruptGetsAPlainThreadOutOfACallAndIsKept() {
    Probe<String> mute = testbed.probe();
    var outcome = new CompletableFuture<String>();
    Thread caller =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    mute.pid().call(_ -> "hello?", Duration.ofHours(1));
                  } catch (CallFailedException failure) {
                    outcome.complete(failure.getMessage() + ", " + Thread.interrupted());
                  }
                });
    mute.expect("hello?");
    caller.interrupt();
    assertThat(testbed.await(outcome)).contains("interrupted").endsWith(", true");
  }
}
