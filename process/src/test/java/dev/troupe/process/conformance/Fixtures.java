package dev.troupe.process.conformance;

import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;

/** Small processes for the tests to arrange. */
final class Fixtures {
  static final Reason BOOM = new Reason.Failed("boom");
  static final Duration SECOND = Duration.ofSeconds(1);

  private Fixtures() {}

  /** Stops with the reason that it is sent. */
  static Behavior<Reason> mortal() {
    return Context::stop;
  }

  /** A probe that does not trap exits. */
  static <M> Probe<M> unguarded(Testbed testbed) {
    Probe<M> probe = testbed.probe();
    probe.run(self -> self.trapExits(false));
    return probe;
  }

  static Pid<Reason> dead(Testbed testbed) {
    Pid<Reason> pid = testbed.start(mortal());
    end(testbed, pid, Reason.NORMAL);
    return pid;
  }

  /** Ends a {@link #mortal}, and waits until all that follows from that has happened. */
  static void end(Testbed testbed, Pid<Reason> pid, Reason reason) {
    pid.send(reason);
    testbed.settle();
  }

  /** Why a call or start failed. */
  static Reason failure(Runnable call) {
    try {
      call.run();
    } catch (CallFailedException failed) {
      return failed.reason();
    }
    throw new AssertionError("It did not fail");
  }
}
