package dev.troupe.verify.faults.load;

import static dev.troupe.verify.faults.load.Pulse.draw;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.Kept;
import dev.troupe.node.Node;
import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.verify.faults.history.Fact;
import dev.troupe.verify.faults.history.Recorder;
import dev.troupe.verify.faults.load.Holder.Message;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Starts kept processes and stops them, some of them again and again. Only one node ever uses an
 * id, and one call at a time, so its history says when the process may run and when it must.
 */
final class Dismissals {
  private static final String KIND = "temporary";
  private static final Duration BETWEEN_PROOFS = Duration.ofSeconds(1);

  private final Recorder recorder;
  private final KeepAlive<Message> kind;

  Dismissals(Node node, Recorder recorder) {
    this.recorder = recorder;
    kind = node.keepAlive(KIND, id -> new Witness(recorder, KIND + "/" + id, recorder.newId()));
  }

  void start(Pulse pulse) {
    pulse.every(200, "dismissals", () -> start(kind.get(Long.toString(recorder.newId()))));
  }

  private void start(Kept<Message> kept) {
    record(kept, "starting");
    kept.start()
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                record(kept, "started");
                soonOrLate().execute(() -> stop(kept));
              } else {
                // A start that failed may yet take effect, so nothing more is demanded of this id.
                stopUntilConfirmed(kept, () -> {});
              }
            });
  }

  private void stop(Kept<Message> kept) {
    record(kept, "stopping");
    kept.stop()
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                // So may a stop, which rules out another start.
                stopUntilConfirmed(kept, () -> record(kept, "stopped"));
                return;
              }
              record(kept, "stopped");
              if (draw(3) == 0) {
                soonOrLate().execute(() -> start(kept));
              }
            });
  }

  private static void stopUntilConfirmed(Kept<Message> kept, Runnable then) {
    Runnable attempt =
        () ->
            kept.stop()
                .thenRun(then)
                .exceptionally(
                    _ -> {
                      stopUntilConfirmed(kept, then);
                      return null;
                    });
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(attempt);
  }

  private static Executor soonOrLate() {
    return CompletableFuture.delayedExecutor(draw(draw(2) == 0 ? 5 : 8_000), TimeUnit.MILLISECONDS);
  }

  private void record(Kept<Message> kept, String step) {
    recorder.record(new Fact.Keeping(KIND + "/" + kept.id(), step));
  }

  /** Proves that it is alive as a {@link Holder} does, but seldom, since there are many. */
  private record Witness(Recorder recorder, String name, long tenure) implements Behavior<Message> {
    @Override
    public void onStart(Context<Message> self) {
      self.pid().send(new Holder.Proof(recorder.now()));
    }

    @Override
    public void onMessage(Context<Message> self, Message message) {
      switch (message) {
        case Holder.Tick _ -> onStart(self);
        case Holder.Proof(long since) -> {
          recorder.record(new Fact.Holding(name, tenure, since));
          self.sendAfter(BETWEEN_PROOFS, new Holder.Tick());
        }
      }
    }
  }
}
