package dev.troupe.verify.faults.load;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.process.Down;
import dev.troupe.process.Pid;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Holder.Proof;
import java.time.Duration;
import java.util.Optional;

/**
 * Kept processes that never get a message, so that no check before one can end them. Every node
 * follows each of them with {@code reach} and a monitor, as the members of a quiet room do.
 */
final class Vigils {
  private record Retry() {}

  private static final int SLEEPERS = 200;
  private static final Duration BETWEEN_TRIES = Duration.ofMillis(100);

  private final Node node;
  private final Recorder recorder;
  private final KeepAlive<Proof> sleepers;

  Vigils(Node node, Recorder recorder) {
    this.node = node;
    this.recorder = recorder;
    sleepers = node.keepAlive("sleeper", id -> new Sleeper(recorder, id));
  }

  void start(Pulse pulse) {
    for (int id = 0; id < SLEEPERS / pulse.slowdown(); id++) {
      node.spawn(new Follower(recorder, sleepers.get(Integer.toString(id))));
    }
  }

  private static String text(Pid<?> pid) {
    return pid.node() + " " + pid;
  }

  /** It proves once, as a {@link Holder} does, that it holds the name. */
  private record Sleeper(Recorder recorder, String id) implements Behavior<Proof> {
    @Override
    public void onStart(Context<Proof> self) {
      self.pid().send(new Proof(recorder.now()));
    }

    @Override
    public void onMessage(Context<Proof> self, Proof proof) {
      recorder.record(new Fact.Sleeping(id, text(self.pid()), proof.since()));
    }
  }

  private record Follower(Recorder recorder, Kept<Proof> sleeper) implements Behavior<Retry> {
    @Override
    public void onStart(Context<Retry> self) {
      self.onComplete(
          sleeper.reach().handle((pid, _) -> Optional.ofNullable(pid)),
          found -> found.ifPresentOrElse(pid -> follow(self, pid), () -> retry(self)));
    }

    @Override
    public void onMessage(Context<Retry> self, Retry retry) {
      onStart(self);
    }

    @Override
    public void onDown(Context<Retry> self, Down down) {
      recorder.record(new Fact.Following(sleeper.id(), ""));
      retry(self);
    }

    private void follow(Context<Retry> self, Pid<Proof> pid) {
      recorder.record(new Fact.Following(sleeper.id(), text(pid)));
      self.monitor(pid);
    }

    private static void retry(Context<Retry> self) {
      self.sendAfter(BETWEEN_TRIES, new Retry());
    }
  }
}
