package dev.troupe.process.conformance;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Exit;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.ChildSpec;
import dev.troupe.process.supervision.Restart;
import dev.troupe.process.testing.Probe;
import dev.troupe.process.testing.Testbed;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Children that log their starts as "+id" and their shutdowns as "-id", and die when told to. */
final class Workers {
  private final Testbed testbed;
  private final Probe<String> log;
  private final Map<String, Pid<Reason>> latest = new ConcurrentHashMap<>();
  private final Map<String, Reason> refusals = new ConcurrentHashMap<>();
  private final Map<String, Duration> startTimes = new ConcurrentHashMap<>();
  private final Map<String, Duration> stopTimes = new ConcurrentHashMap<>();

  Workers(Testbed testbed) {
    this.testbed = testbed;
    this.log = testbed.probe();
  }

  ChildSpec child(String id) {
    return ChildSpec.worker(id, () -> behavior(id));
  }

  ChildSpec child(String id, Restart restart) {
    return child(id).withRestart(restart);
  }

  Behavior<Reason> behavior(String id) {
    return new Behavior<>() {
      @Override
      public void onStart(Context<Reason> self) {
        self.trapExits(true);
        latest.put(id, self.pid());
        pause(self, startTimes.get(id));
        Reason refusal = refusals.get(id);
        log.pid().send((refusal == null ? "+" : "!") + id);
        if (refusal != null) {
          self.stop(refusal);
        }
      }

      @Override
      public void onMessage(Context<Reason> self, Reason reason) {
        self.stop(reason);
      }

      @Override
      public void onExit(Context<Reason> self, Exit exit) {
        pause(self, stopTimes.get(id));
        log.pid().send("-" + id);
        self.stop(exit.reason());
      }
    };
  }

  private static void pause(Context<?> self, @Nullable Duration time) {
    if (time != null) {
      self.processes().sleep(time);
    }
  }

  /** Makes the child's starts end with {@code reason}, logged as "!id". */
  void refuseStarts(String id, Reason reason) {
    refusals.put(id, reason);
  }

  void allowStarts(String id) {
    refusals.remove(id);
  }

  void startSlowly(String id, Duration time) {
    startTimes.put(id, time);
  }

  void stopSlowly(String id, Duration time) {
    stopTimes.put(id, time);
  }

  Pid<Reason> pid(String id) {
    return Objects.requireNonNull(latest.get(id));
  }

  void end(String id, Reason reason) {
    Fixtures.end(testbed, pid(id), reason);
  }

  void crash(String id) {
    end(id, Fixtures.BOOM);
  }

  /** All that was logged since the last call, separated by spaces. */
  String log() {
    return String.join(" ", log.drain().stream().map(String::valueOf).toList());
  }
}
