package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import dev.troupe.process.supervision.Backoff;
import dev.troupe.process.supervision.ChildPolicy;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.RestartLimit;
import dev.troupe.process.supervision.Strategy;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The load for P5: the parent of a supervisor with two children. One fails exactly as often as the
 * limit allows, or once more, or a thousand times more. The other ignores every request to stop.
 */
final class CrashLoop implements Behavior<String> {
  /** No pause is this long, so no start times out and no restart leaves the limit's window. */
  private static final Duration AGES = Duration.ofHours(1);

  private static final Duration SHUTDOWN = Duration.ofMillis(50);
  private static final Duration WATCHING_THE_SURVIVOR = Duration.ofMillis(500);

  private final Recorder recorder;
  private final long trial;
  private final int limit = draw(6);
  private final int crashes = limit + new int[] {0, 1, 1_000}[draw(3)];
  private final boolean dynamic = draw(2) == 0;
  private final boolean duringStart = draw(2) == 0;
  private final AtomicInteger starts = new AtomicInteger();
  private final Queue<Pid<?>> children = new ConcurrentLinkedQueue<>();

  CrashLoop(Recorder recorder) {
    this.recorder = recorder;
    trial = recorder.newId();
  }

  @Override
  public void onStart(Context<String> self) {
    String style = (dynamic ? "dynamic" : "static") + (duringStart ? ", during start-up" : "");
    recorder.record(new Fact.Supervising(trial, style, limit, crashes));
    self.trapExits(true);
    Pid<String> parent = self.pid();
    if (dynamic) {
      superviseDynamically(self, () -> new Fragile(parent));
    } else {
      superviseStatically(self, () -> new Fragile(parent));
    }
  }

  /** The child has had its last crash, and the supervisor has not given up. */
  @Override
  public void onMessage(Context<String> self, String survived) {
    finish(self, false, 0);
  }

  @Override
  public void onExit(Context<String> self, Exit exit) {
    finish(self, true, (int) children.stream().filter(self.processes()::isAlive).count());
  }

  private void finish(Context<String> self, boolean escalated, int orphans) {
    recorder.record(new Fact.Supervised(trial, starts.get(), escalated, orphans));
    self.stop();
  }

  private void superviseStatically(Context<String> self, Supplier<Behavior<String>> fragile) {
    Strategy strategy = Strategy.values()[draw(Strategy.values().length)];
    var spec =
        SupervisorSpec.of("trial", strategy, child("deaf", Deaf::new), child("fragile", fragile));
    Supervisor.startLinked(self, spec.withLimit(new RestartLimit(limit, AGES)));
  }

  private void superviseDynamically(Context<String> self, Supplier<Behavior<String>> fragile) {
    ChildPolicy policy =
        ChildPolicy.DEFAULT
            .withLimit(new RestartLimit(10_000, AGES))
            .withBackoff(Backoff.NONE)
            .withStartTimeout(AGES)
            .withShutdown(SHUTDOWN);
    var spec =
        DynamicSupervisorSpec.<Boolean, String>of(
                "trial-" + trial, deaf -> deaf ? new Deaf() : fragile.get())
            .withPolicy(policy)
            .withLimit(new RestartLimit(limit, AGES));
    DynamicSupervisor.startLinked(self, spec);
    var supervisor = DynamicSupervisor.of(self.processes(), spec);
    supervisor.startChild(true).thenRun(() -> supervisor.startChild(false));
  }

  private static ChildSpec child(String id, Supplier<Behavior<String>> behavior) {
    return ChildSpec.of(id, parent -> parent.start(behavior.get(), SpawnOptions.LINKED, AGES))
        .withShutdown(SHUTDOWN);
  }

  private final class Fragile implements Behavior<String> {
    private final Pid<String> parent;

    Fragile(Pid<String> parent) {
      this.parent = parent;
    }

    @Override
    public void onStart(Context<String> self) {
      children.add(self.pid());
      int start = starts.incrementAndGet();
      if (start > crashes) {
        self.sendAfter(WATCHING_THE_SURVIVOR, "survived");
      } else if (duringStart && start > 1) {
        // A first start that fails would be an error for the caller, not a restart.
        self.stop(new Reason.Failed("during start-up, as planned"));
      } else {
        self.sendAfter(Duration.ofMillis(draw(20)), "crash");
      }
    }

    @Override
    public void onMessage(Context<String> self, String cue) {
      if (cue.equals("crash")) {
        throw new IllegalStateException("as planned");
      }
      parent.send(cue);
    }
  }

  private final class Deaf implements Behavior<String> {
    @Override
    public void onStart(Context<String> self) {
      children.add(self.pid());
      self.trapExits(true);
    }

    @Override
    public void onMessage(Context<String> self, String message) {}

    @Override
    public void onExit(Context<String> self, Exit exit) {}
  }
}
