package dev.troupe.process.supervision;

import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Exit;
import dev.troupe.process.KilledError;
import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.Children.State;
import dev.troupe.process.time.ProcessTiming;
import java.time.Duration;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One child of a {@link SupervisorProcess}. Starting and stopping it block the supervisor. */
final class Child {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);

  final ChildSpec spec;
  final Failures failures = new Failures();

  /** Null unless it runs. */
  @Nullable Pid<?> pid;

  /** The restart that it waits for. A later restart, or a request to stop, replaces it. */
  SupervisorProcess.@Nullable Resume awaited;

  /** Whether its last start failed, and that was a {@linkplain CallFailedException#isLoss loss}. */
  boolean startWasLost;

  Child(ChildSpec spec) {
    this.spec = spec;
  }

  ChildResult start(Context<?> supervisor) {
    awaited = null;
    startWasLost = false;
    try {
      pid = spec.starter().start(supervisor);
      supervisor.link(pid); // In case the starter forgot, which would leave the child unwatched.
      failures.childStarted(supervisor.processes().nanoTime());
      return new ChildResult.Started(pid);
    } catch (CallFailedException refusal) {
      startWasLost = refusal.isLoss();
      return refusal.reason().equals(Reason.NORMAL)
          ? ChildResult.Plain.DECLINED
          : new ChildResult.Failed(refusal.reason());
    } catch (KilledError supervisorIsDead) {
      throw supervisorIsDead;
    } catch (Throwable thrown) {
      startWasLost = CallFailedException.isLoss(thrown);
      // No process crashed, so the runtime has reported nothing.
      LOG.error("Child '{}' of {} could not be started", spec.id(), supervisor.pid(), thrown);
      return new ChildResult.Failed(Reason.Crashed.by(thrown));
    }
  }

  /**
   * Returns when the process is gone, and no signal from it is left to be mistaken for news. But if
   * it is dead at once and {@code waitsForTheDead} gives up on its signal, another call must
   * follow.
   */
  void stop(Context<?> supervisor, Predicate<Monitor> waitsForTheDead) {
    awaited = null;
    Pid<?> stopping = pid;
    if (stopping == null) {
      return;
    }
    // A monitor, since the child may have unlinked. The link stays until the end, so that the child
    // does not outlive a supervisor that is killed meanwhile.
    Monitor monitor = supervisor.monitor(stopping);
    boolean isBrutal = spec.shutdown().isZero();
    if (isBrutal) {
      supervisor.kill(stopping);
    } else {
      supervisor.exit(stopping, Reason.SHUTDOWN);
    }
    if (stopping.node().equals(supervisor.pid().node())
        && !supervisor.processes().isAlive(stopping)) {
      if (!waitsForTheDead.test(monitor)) {
        monitor.cancel();
        return;
      }
    } else if (isBrutal) {
      awaitDown(supervisor, monitor, ProcessTiming.KILL);
    } else if (!obeysShutdown(supervisor, stopping, monitor)) {
      supervisor.kill(stopping);
      awaitDown(supervisor, monitor, ProcessTiming.KILL);
    }
    monitor.cancel();
    supervisor.unlink(stopping);
    supervisor.receiveSignal(
        signal -> signal instanceof Exit && signal.pid().equals(stopping), Duration.ZERO);
    pid = null;
  }

  private boolean obeysShutdown(Context<?> supervisor, Pid<?> stopping, Monitor monitor) {
    if (awaitDown(supervisor, monitor, spec.shutdown())) {
      return true;
    }
    LOG.warn(
        "Killing child '{}' {}, which did not stop within {} ms",
        spec.id(),
        stopping,
        spec.shutdown().toMillis());
    return false;
  }

  static boolean awaitDown(Context<?> supervisor, Monitor monitor, Duration timeout) {
    return supervisor
        .receiveSignal(
            signal -> signal instanceof Down down && down.monitor().equals(monitor), timeout)
        .isPresent();
  }

  State state() {
    if (pid != null) {
      return State.RUNNING;
    }
    return awaited == null ? State.STOPPED : State.RESTARTING;
  }

  Children.Entry describe() {
    return new Children.Entry(spec.id(), state(), pid, spec.supervisor(), failures.total());
  }
}
